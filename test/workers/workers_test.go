// Package workers tests the whole product with real worker processes that are killed and
// paused, judging by the providers' own records.
package workers

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"intentledger/client"
	"intentledger/internal/rigs/wayfarer/provider"
	"intentledger/internal/tools/localcluster/clustertest"
)

const patience = time.Minute

func TestOneEffectStands(t *testing.T) {
	t.Setenv("INTENTLEDGER_CA", "")
	base := job{Addrs: clustertest.Start(t, 3).Addrs()}
	base.Providers = start(t, nil, clustertest.Binary(t, "wayfarer"), "providers").line()
	for _, base.Provider = range []string{"fencing", "idempotent", "lookup"} {
		startWorker(t, base).expect("serving")
	}
	ledger, err := client.New(client.Options{Addrs: base.Addrs})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(ledger.Close)

	for _, c := range []struct {
		name, stopAt  string
		signal        syscall.Signal
		first, second string // The providers that the two attempts choose.
		stands        string
		everMade      int
	}{
		{"killed after its call", afterCall, syscall.SIGKILL, "fencing", "lookup", "fencing", 1},
		{"killed after its call", afterCall, syscall.SIGKILL, "idempotent", "fencing", "idempotent", 1},
		{"killed after its call", afterCall, syscall.SIGKILL, "lookup", "fencing", "lookup", 1},
		// The check bars the token, so the zombie's call is refused.
		{"paused before its call", beforeCall, syscall.SIGCONT, "fencing", "lookup", "lookup", 1},
		// The check makes the call, so the zombie's is a repeat.
		{"paused before its call", beforeCall, syscall.SIGCONT, "idempotent", "fencing", "idempotent", 1},
		// The zombie's call acts, and is cancelled.
		{"paused before its call", beforeCall, syscall.SIGCONT, "lookup", "fencing", "fencing", 2},
		// The SDK finds its lease gone, so there is no call.
		{"paused before the lease check", afterGrant, syscall.SIGCONT, "lookup", "fencing", "fencing", 1},
	} {
		t.Run(c.name+" to "+c.first, func(t *testing.T) {
			t.Parallel()
			j := base
			j.Task, j.Provider, j.StopAt = t.Name(), c.first, c.stopAt
			first := startWorker(t, j)
			first.expect("stopping")
			if c.signal == syscall.SIGKILL {
				first.signal(c.signal)
			}
			// The retry takes nothing over: it gets in only when the lease has run out.
			j.Provider, j.StopAt = c.second, ""
			startWorker(t, j).expect("booked at " + c.stands)
			if c.signal == syscall.SIGCONT {
				first.signal(c.signal)
				first.expect("fenced")
			}

			made, standing := records(t, j)
			for deadline := time.Now().Add(patience); c.everMade > 1 && len(standing) > 1 && time.Now().Before(deadline); {
				time.Sleep(20 * time.Millisecond)
				made, standing = records(t, j)
			}
			if len(made) != c.everMade || len(standing) != 1 || standing[0].Provider != c.stands {
				t.Fatalf("the providers made %+v; want %d effects, of which one stands, at %s", made, c.everMade, c.stands)
			}
			effects, err := ledger.Effects(t.Context(), j.Task, 0)
			if err != nil || len(effects) != 1 || effects[0].Claim.Token != standing[0].Token || effects[0].Claim.CommitEpoch != 2 {
				t.Fatalf("the ledger lists %v (%v); want only %s, committed by the retry", effects, err, standing[0].Token)
			}
		})
	}
}

// records returns the effects that the providers have made for the job's task.
func records(t *testing.T, j job) (made, standing []provider.Record) {
	res, err := http.Get(j.Providers + "/records")
	if err != nil {
		t.Fatal(err)
	}
	defer res.Body.Close()
	var all provider.Records
	if err := json.NewDecoder(res.Body).Decode(&all); err != nil {
		t.Fatal(err)
	}
	made = slices.DeleteFunc(all.Effects, func(r provider.Record) bool { return string(r.Request) != strconv.Quote(j.Task) })
	return made, slices.DeleteFunc(slices.Clone(made), func(r provider.Record) bool { return !r.Standing })
}

// process is a child that is killed when its test ends.
type process struct {
	t   *testing.T
	cmd *exec.Cmd
	out *bufio.Reader
}

func start(t *testing.T, env []string, argv ...string) *process {
	ctx, kill := context.WithTimeout(context.Background(), 3*patience)
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Env, cmd.Stderr = env, t.Output()
	out, err := cmd.StdoutPipe()
	if err == nil {
		_, err = cmd.StdinPipe()
	}
	if err == nil {
		err = cmd.Start()
	}
	t.Cleanup(func() {
		kill()
		_ = cmd.Wait()
	})
	if err != nil {
		t.Fatal(err)
	}
	return &process{t, cmd, bufio.NewReader(out)}
}

func startWorker(t *testing.T, j job) *process {
	text, _ := json.Marshal(j)
	return start(t, []string{fmt.Sprintf("%s=%s", jobEnv, text)}, os.Args[0])
}

func (p *process) line() string {
	p.t.Helper()
	line, err := p.out.ReadString('\n')
	if err != nil {
		p.t.Fatalf("%s ended early: %v", p.cmd.Path, err)
	}
	return strings.TrimSpace(line)
}

func (p *process) expect(want string) {
	p.t.Helper()
	if got := p.line(); got != want {
		p.t.Fatalf("the worker said %q, want %q", got, want)
	}
}

func (p *process) signal(s syscall.Signal) {
	p.t.Helper()
	if err := p.cmd.Process.Signal(s); err != nil {
		p.t.Fatal(err)
	}
}
