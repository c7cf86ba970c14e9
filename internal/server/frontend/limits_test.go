package frontend

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
	"intentledger/internal/server/budget"
	"intentledger/internal/server/wire"
)

const (
	getTask     = ledgerv1connect.LedgerGetTaskProcedure
	getTaskBody = `{"task":"trip"}`
)

// wantOneRefused sends ops, of which only the last must be refused for want of room.
func wantOneRefused(t *testing.T, f *fixture, s *clientStream, naming string, ops []*v1.Op) {
	t.Helper()
	held := f.fake.holding()
	s.send(ops...)
	refused := s.results(1)[ops[len(ops)-1].Id].GetError()
	if connect.Code(refused.GetCode()) != connect.CodeResourceExhausted || !strings.Contains(refused.Message, naming) || refused.Refusal.GetRetryAfterMs() == 0 {
		t.Fatalf("the last operation got %v; want a refusal that names %q", refused, naming)
	}
	f.awaitHeld(held + len(ops) - 1)
}

func TestCommitsAreTheLastToBeRefused(t *testing.T) {
	for owner, lower := range map[string]func(*limits){
		"node":   func(l *limits) { l.node[budget.Plain] = roomFor(80) },
		"stream": func(l *limits) { l.stream[budget.Plain] = roomFor(80) },
	} {
		t.Run(owner, func(t *testing.T) {
			f := start(t, setup{answer: holdAll, limits: lower})
			s := f.open("")
			wantOneRefused(t, f, s, owner, series(100, 61, read))
			wantOneRefused(t, f, s, owner, series(200, 11, func(id uint64) *v1.Op { return claim(id, 0) }))
			wantOneRefused(t, f, s, owner, series(300, 11, func(id uint64) *v1.Op { return commit(id, 0) }))
			f.fake.release()
			s.results(80)
			wantOneRefused(t, f, s, owner, series(100, 61, read))
		})
	}
}

func TestWaitersAreBoundedButPollsGetThrough(t *testing.T) {
	f := start(t, setup{answer: holdAll, limits: func(l *limits) { l.node[budget.Waiting] = roomFor(8) }})
	s := f.open("")
	wantOneRefused(t, f, s, "may wait", series(1, 8, func(id uint64) *v1.Op { return claim(id, 1000) }))
	s.send(claim(20, 0), &v1.Op{Id: 21, Request: &v1.Op_PollChores{PollChores: &v1.PollChoresRequest{Provider: "p", WaitMs: 1000, HeedsSearchOnly: true}}})
	f.awaitHeld(9)
}

func TestPollsPastTheirRoomAreNotParkedAndLeaveRoomForNewWork(t *testing.T) {
	f := start(t, setup{
		limits: func(l *limits) { l.node[budget.Plain], l.node[budget.Polling] = roomFor(160), roomFor(80) },
		answer: func(c *wire.Command) *wire.Reply {
			if c.GetOp().GetPollChores() != nil && !c.Unparked {
				return nil
			}
			return emptyTask()
		},
	})
	s := f.open("")
	for id := range uint64(200) {
		s.send(&v1.Op{Id: 1 + id, Request: &v1.Op_PollChores{PollChores: &v1.PollChoresRequest{Provider: "p", WaitMs: 1000, HeedsSearchOnly: true}}})
		if id < 80 {
			f.awaitHeld(1 + int(id))
		} else if refused := s.results(1)[1+id].GetError(); refused != nil {
			t.Fatalf("poll %d got %v", id, refused)
		}
	}
	s.send(read(300))
	if refused := s.results(1)[300].GetError(); refused != nil {
		t.Errorf("a read got %v", refused)
	}
}

func TestOutstandingBytesAreBounded(t *testing.T) {
	f := start(t, setup{answer: holdAll, limits: func(l *limits) { l.node[budget.Large] = 3 * mib }})
	wantOneRefused(t, f, f.open(""), "bytes of outstanding", series(1, 4, func(id uint64) *v1.Op { return commit(id, mib) }))
}

func TestResultsThatAreNotReadAreDropped(t *testing.T) {
	f := start(t, setup{answer: bigResult(mib), limits: func(l *limits) { l.stream[budget.Unread] = 4 * mib }})
	s := f.open("")
	s.send(series(1, 200, read)...)
	f.eventually("the operations arrived", func() bool { return f.fake.submits.Load() == 1 })
	time.Sleep(100 * time.Millisecond)
	if held := f.room.Used(budget.Unread); held > 6*mib {
		t.Fatalf("%d bytes are held for a client that reads nothing", held)
	}
	whole := 0
	for id, r := range s.results(200) {
		if r.GetBegin() != nil {
			whole++
		} else if codeOf(r) != connect.CodeUnavailable {
			t.Fatalf("id %d: %v", id, r)
		}
	}
	if whole == 0 || whole > 100 {
		t.Fatalf("%d of 200 results were kept", whole)
	}
}

func TestStreamThatIsBehindGetsNoNewWork(t *testing.T) {
	var answered atomic.Int64
	big := bigResult(mib)
	f := start(t, setup{limits: func(l *limits) { l.stream[budget.Unread] = 4 * mib }, answer: func(c *wire.Command) *wire.Reply {
		answered.Add(1)
		return big(c)
	}})
	s := f.open("")
	s.send(series(1, 20, read)...)
	s.send(append(series(100, 20, read), commit(200, 0))...)
	f.eventually("both messages arrived", func() bool { return f.fake.submits.Load() == 2 })
	if got := s.results(41); answered.Load() != 21 || codeOf(got[100]) != connect.CodeResourceExhausted {
		t.Fatalf("the host answered %d operations, and a late read got %v", answered.Load(), got[100].GetError())
	}
	f.eventually("a client that has caught up is served", func() bool {
		s.send(read(1))
		return s.results(1)[1].GetBegin() != nil
	})
}

func TestStreamThatStopsReadingIsEnded(t *testing.T) {
	f := start(t, setup{answer: bigResult(mib), limits: func(l *limits) { l.transfer = 300 * time.Millisecond }})
	f.open("").send(series(1, 8, read)...)
	f.eventually("the operations arrived", func() bool { return f.fake.submits.Load() == 1 })
	f.eventually("the stream has ended", func() bool { return f.streams.Used(budget.Plain) == 0 })
}

func TestUnreadRefusalsEndTheStream(t *testing.T) {
	f := start(t, setup{answer: answerAll, limits: func(l *limits) { l.stream[budget.Plain] = 100 * kib }})
	s := f.open("")
	flood := &v1.ExchangeRequest{Ops: series(1, 1000, func(id uint64) *v1.Op { return &v1.Op{Id: id} })}
	for s.SendMsg(flood) == nil {
	}
	if err := s.end(); status.Code(err) == codes.DeadlineExceeded {
		t.Fatalf("the node never ended the stream: %v", err)
	}
}

func TestOversizedBatchEndsTheStreamAndRunsNothing(t *testing.T) {
	f := start(t, setup{answer: answerAll})
	s := f.open("")
	s.send(series(1, maxBatchOps+1, read)...)
	if err := s.end(); status.Code(err) != codes.InvalidArgument || f.fake.submits.Load() != 0 {
		t.Fatalf("ended with %v after %d submits", err, f.fake.submits.Load())
	}
}

func TestStreamsAreBounded(t *testing.T) {
	f := start(t, setup{answer: answerAll, limits: func(l *limits) { l.streams = 1 }})
	first := f.open("")
	first.send(read(1))
	first.results(1)
	if err := f.open("").end(); status.Code(err) != codes.ResourceExhausted {
		t.Fatalf("a second stream ended with %v", err)
	}
}

func TestUnaryCallerThatGoesAwayAbandonsItsCall(t *testing.T) {
	f := start(t, setup{answer: holdAll})
	ctx, cancel := context.WithCancel(t.Context())
	go f.post(ctx, getTask, "", getTaskBody)
	f.awaitHeld(1)
	cancel()
	f.awaitHeld(0)
}

func TestOpenRequestsKeepRoomForRenewals(t *testing.T) {
	f := start(t, setup{answer: holdAll, limits: func(l *limits) { l.requests = 8 }})
	for range 6 {
		go f.post(t.Context(), getTask, "", getTaskBody)
	}
	f.awaitHeld(6)
	if code, text := f.post(t.Context(), getTask, "", getTaskBody); code != http.StatusTooManyRequests {
		t.Fatalf("got %d %s", code, text)
	}
	go f.post(t.Context(), ledgerv1connect.LedgerRenewProcedure, "", `{}`)
	f.awaitHeld(7)
}

func TestUnaryCallOutlivesTheTimeAllowedForItsBody(t *testing.T) {
	f := start(t, setup{answer: holdAll, limits: func(l *limits) { l.transfer = time.Second }})
	time.AfterFunc(1500*time.Millisecond, func() {
		f.awaitHeld(1)
		f.fake.release()
	})
	if code, text := f.post(t.Context(), getTask, "", getTaskBody); code != http.StatusOK {
		t.Fatalf("got %d %s", code, text)
	}
}

// beginBody sends a request that promises more of its body than it delivers.
func (f *fixture) beginBody(promised, delivered int) net.Conn {
	conn := must(net.Dial("tcp", f.addr))
	f.t.Cleanup(func() { conn.Close() })
	must(fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s",
		getTask, promised, strings.Repeat(" ", delivered)))
	return conn
}

// readToClose returns all that the server sends before it closes the connection.
func readToClose(t *testing.T, conn net.Conn) string {
	t.Helper()
	_ = conn.SetReadDeadline(time.Now().Add(20 * time.Second))
	data, err := io.ReadAll(conn)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the connection stayed open, after %q", data)
	}
	return string(data)
}

func TestOversizedBodyIsRefusedBeforeItArrives(t *testing.T) {
	f := start(t, setup{answer: answerAll})
	if got := readToClose(t, f.beginBody(1<<30, 0)); !strings.Contains(got, "resource_exhausted") {
		t.Fatalf("got %q", got)
	}
}

func TestSlowBodyIsCutOff(t *testing.T) {
	f := start(t, setup{answer: answerAll, limits: func(l *limits) { l.transfer = 200 * time.Millisecond }})
	if got := readToClose(t, f.beginBody(100, 10)); strings.Contains(got, "200 OK") {
		t.Fatalf("got %q", got)
	}
}

func TestSlowStreamMessageIsCutOff(t *testing.T) {
	f := start(t, setup{answer: answerAll, limits: func(l *limits) { l.transfer = 200 * time.Millisecond }})
	feed, responses := f.openRaw()
	time.Sleep(2 * superviseEvery) // An idle stream is no slow one.
	must(feed.Write([]byte{0, 0, 0, 0, 100, 1}))
	if got := string(must(io.ReadAll(responses))); !strings.Contains(got, "took longer") {
		t.Fatalf("got %q", got)
	}
}

func TestHalfSentMessagesCannotCrowdOutSmallOnes(t *testing.T) {
	f := start(t, setup{answer: answerAll, limits: func(l *limits) { l.arrivingBytes = 100 * kib }})
	f.beginBody(mib, 100*kib+smallMessageBytes)
	f.eventually("the quota is full", func() bool { return f.arriving.Used(budget.Plain) == 100*kib })
	if code, text := f.post(t.Context(), getTask, "", getTaskBody+strings.Repeat(" ", 2*smallMessageBytes)); code != http.StatusTooManyRequests {
		t.Errorf("a large message got %d %s", code, text)
	}
	if code, text := f.post(t.Context(), getTask, "", getTaskBody); code != http.StatusOK {
		t.Errorf("a small message got %d %s", code, text)
	}
}

func TestConnectionsPastTheLimitAreClosed(t *testing.T) {
	f := start(t, setup{answer: answerAll, limits: func(l *limits) { l.connections = 1 }})
	first := f.beginBody(100, 0)
	f.awaitConnections(1, 1)
	if code, text := f.post(t.Context(), getTask, "", getTaskBody); code != 0 {
		t.Fatalf("a second connection got %d %s", code, text)
	}
	first.Close()
	f.eventually("there is room again", func() bool {
		code, _ := f.post(t.Context(), getTask, "", getTaskBody)
		return code == http.StatusOK
	})
}

func TestForwardedOperationsShareTheNodesLimits(t *testing.T) {
	f := start(t, setup{answer: holdAll, limits: func(l *limits) { l.node[budget.Large] = 3 * mib }})
	forward := wire.ForOp(DefaultNamespace, commit(0, mib))
	for range 2 {
		release, refused := f.fake.admitForward(forward)
		if refused != nil {
			t.Fatal(refused)
		}
		defer release()
	}
	wantOneRefused(t, f, f.open(""), "bytes of outstanding", series(1, 2, func(id uint64) *v1.Op { return commit(id, mib) }))
	if _, refused := f.fake.admitForward(forward); connect.Code(refused.GetCode()) != connect.CodeResourceExhausted {
		t.Errorf("one more got %v", refused)
	}
}

func TestARenewalIsChargedForItsAttemptsAndPartitions(t *testing.T) {
	const attempts, partitions = 512, 128
	f := start(t, setup{answer: holdAll, limits: func(l *limits) { l.node[budget.Plain] = 4 * (attempts*256 + roomFor(partitions)) }})
	f.fake.directory.Store(&wire.Directory{Placements: make([]*wire.Placement, partitions)})
	wantOneRefused(t, f, f.open(""), "bytes of outstanding", series(1, 5, func(id uint64) *v1.Op {
		return &v1.Op{Id: id, Request: &v1.Op_Renew{Renew: &v1.RenewRequest{Attempts: slices.Repeat([]*v1.Attempt{attempt}, attempts)}}}
	}))
}

func TestASettleIsChargedForEachFinding(t *testing.T) {
	const findings = 100
	f := start(t, setup{answer: holdAll, limits: func(l *limits) { l.node[budget.Plain] = 4 * roomFor(findings) }})
	finding := &v1.Finding{Task: "trip", Token: "T", ChoreId: "c", Outcome: v1.Outcome_OUTCOME_BARRED}
	wantOneRefused(t, f, f.open(""), "bytes of outstanding", series(1, 5, func(id uint64) *v1.Op {
		return &v1.Op{Id: id, Request: &v1.Op_Settle{Settle: &v1.SettleRequest{Findings: slices.Repeat([]*v1.Finding{finding}, findings)}}}
	}))
}
