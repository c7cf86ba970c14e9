// The race detector's own memory is several times the node's.
//go:build linux && !race

package requests

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/server/wire"
)

func peakMiB(pid int) int {
	status := must(os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)))
	return must(strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))) >> 10
}

var atOnce = flag.Int("at-once", 16, "how many copies of a request with a large answer are sent together")

func crowd(send func()) {
	var copies sync.WaitGroup
	for range *atOnce {
		copies.Go(send)
	}
	copies.Wait()
}

func TestSmallRequestsWithLargeAnswersKeepANodeWithinItsMemory(t *testing.T) {
	const limitMiB = 512
	c := start(t, 1, "--memory", fmt.Sprint(limitMiB, "MiB"))
	full, limited := c.keys("travel")
	sdk := c.connect(limited, client.Stream)
	must(0, c.connect(full, client.Stream).SetProvider(t.Context(), client.Provider{Name: "air"}))
	do := func(request any) *v1.Result { return must(sdk.Do(t.Context(), wire.OpOf(request))) }
	beginning := func(step, id string) *v1.BeginRequest {
		return &v1.BeginRequest{Task: strings.Repeat("\x01", 256), Step: step, AttemptId: id, LeaseMs: 3_600_000, Takeover: true}
	}
	for kind, shape := range map[string]struct{ count, receiptBytes int }{"seat": {1000, 1}, "scan": {16, 1 << 20}} {
		a := do(beginning(kind, "first")).GetBegin().Attempt
		for i := range shape.count {
			intent := &v1.Intent{Kind: kind, Subject: fmt.Sprintf("%0250d", i)}
			token := do(&v1.ClaimRequest{Attempt: a, ClaimId: intent.Subject, Provider: "air", Intent: intent}).GetClaim().Claim.Token
			do(&v1.CommitRequest{Attempt: a, Token: token, Receipt: make([]byte, shape.receiptBytes)})
		}
	}
	turn := &v1.CheckTurnRequest{Attempt: do(beginning("pay", "first")).GetBegin().Attempt}
	for i := range 10 {
		needs := []*v1.Need{{Intent: &v1.Intent{Kind: "seat"}}}
		turn.Calls = append(turn.Calls, &v1.TurnCall{Claim: &v1.ClaimRequest{Provider: "air", Intent: &v1.Intent{Kind: fmt.Sprint(i)}, Needs: needs}})
	}
	for method, request := range map[string]proto.Message{
		"CheckTurn": turn, "Begin": beginning("scan", "second"), "ListEffects": &v1.ListEffectsRequest{Task: turn.Attempt.Task, Limit: 10_000},
	} {
		crowd(func() { // These share a few messages of one stream.
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, _ = sdk.Do(ctx, wire.OpOf(request))
		})
		for encoding, encode := range map[string]func(proto.Message) ([]byte, error){"proto": proto.Marshal, "json": protojson.Marshal} {
			send := func() (int, []byte) {
				return c.post(t.Context(), c.Nodes[0], limited, "Ledger/"+method, encoding, must(encode(request)))
			}
			status, answer := send()
			if status != http.StatusOK {
				t.Fatalf("one %s alone is answered %d %s", method, status, answer)
			}
			crowd(func() { send() })
			t.Logf("%s in %s, with answers of %d KiB: the peak is %d MiB", method, encoding, len(answer)>>10, peakMiB(c.Nodes[0].Pid()))
		}
	}
	if peakMiB(c.Nodes[0].Pid()) > limitMiB {
		t.Errorf("that is past the limit of %d MiB", limitMiB)
	}
}

var scans = flag.Int("scans", 0, "how many effects of 2 MiB one claim needs, up to 1000. Each takes 4 MiB of disk")

func TestAClaimThatNeedsManyLargeEffectsIsQuickAndKeepsANodeWithinItsMemory(t *testing.T) {
	const limitMiB, mostTime = 512, time.Second
	if *scans == 0 {
		t.Skip("it needs -scans 1000; package ledger has the short forms")
	}
	c := start(t, 1, "--memory", fmt.Sprint(limitMiB, "MiB"))
	full, _ := c.keys("travel")
	sdk, scan := c.connect(full, client.Stream), make([]byte, 1<<20)
	must(0, sdk.SetProvider(t.Context(), client.Provider{Name: "air"}))
	do := func(request any) *v1.Result { return must(sdk.Do(t.Context(), wire.OpOf(request))) }
	beginning := func(step, id string) *v1.BeginRequest {
		return &v1.BeginRequest{Task: "trip", Step: step, AttemptId: id, LeaseMs: 3_600_000, Takeover: true}
	}
	a, tokens := do(beginning("scans", "first")).GetBegin().Attempt, make([]string, *scans)
	for i := range tokens {
		intent := &v1.Intent{Kind: "scan", Subject: fmt.Sprint(i)}
		tokens[i] = do(&v1.ClaimRequest{Attempt: a, ClaimId: intent.Subject, Provider: "air", Intent: intent, Request: scan}).GetClaim().Claim.Token
	}
	for _, token := range tokens {
		do(&v1.CommitRequest{Attempt: a, Token: token, Receipt: scan})
	}
	charge := &v1.ClaimRequest{
		Attempt: do(beginning("pay", "first")).GetBegin().Attempt, ClaimId: "charge", Provider: "air",
		Intent: &v1.Intent{Kind: "receipt"}, Needs: []*v1.Need{{Intent: &v1.Intent{Kind: "scan"}}},
	}
	for _, request := range []any{
		charge, beginning("scans", "second"), &v1.GetTaskRequest{Task: "trip"}, &v1.GetStandingRequest{Task: "trip"},
		&v1.ListEffectsRequest{Task: "trip"}, &v1.ListEntriesRequest{Task: "trip"},
	} {
		began := time.Now()
		do(request)
		took := time.Since(began)
		if t.Logf("%T took %v", request, took); took > mostTime {
			t.Error("that is too long")
		}
	}
	peak := peakMiB(c.Nodes[0].Pid())
	if t.Logf("the peak is %d MiB", peak); peak > limitMiB {
		t.Errorf("that is past the limit of %d MiB", limitMiB)
	}
}
