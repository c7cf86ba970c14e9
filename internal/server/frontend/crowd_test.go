package frontend

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
	"intentledger/internal/common/apikey"
	"intentledger/internal/server/budget"
	"intentledger/internal/server/wire"
)

// get uses a connection of its own, and leaves it open until the test ends.
func (f *fixture) get(path string) (status int) {
	transport := &http.Transport{}
	f.t.Cleanup(transport.CloseIdleConnections)
	res, err := transport.RoundTrip(must(http.NewRequest(http.MethodGet, "http://"+f.addr+path, nil)))
	if err != nil {
		f.t.Fatalf("%s: %v", path, err)
	}
	defer res.Body.Close()
	must(io.ReadAll(res.Body))
	return res.StatusCode
}

func TestEveryKeepAliveClientIsServedPastTheLimitOfConnections(t *testing.T) {
	const limit = 8
	f := start(t, setup{answer: answerAll, limits: func(l *limits) { l.connections = limit }})
	stream, _ := f.upgrade()
	for i := range int64(5 * limit) {
		f.awaitConnections(min(1+i, limit), 1)
		if status := f.get("/healthz"); status != http.StatusOK {
			t.Fatalf("client %d got %d", i, status)
		}
	}
	if err := stream.Send(frameOf(read(1))); err != nil {
		t.Fatal(err)
	}
	if _, err := stream.Receive(); err != nil {
		t.Errorf("the oldest connection was closed, though it carried a stream: %v", err)
	}
}

func TestHealthMetricsAndStatusAnswerWhateverIsFull(t *testing.T) {
	for name, c := range map[string]struct {
		lower func(*limits)
		fits  int
	}{
		"connections": {func(l *limits) { l.connections = 16 }, 16 - 1},
		"requests":    {func(l *limits) { l.requests = 8 }, 8},
		"operations":  {func(l *limits) { l.node[budget.Plain] = roomFor(8) }, 8},
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, setup{limits: c.lower, answer: func(c *wire.Command) *wire.Reply {
				if c.GetStatus() == nil {
					return nil
				}
				return &wire.Reply{Status: &v1.StatusResponse{}}
			}})
			for i := range c.fits {
				go f.post(t.Context(), ledgerv1connect.LedgerRenewProcedure, "", `{}`)
				f.awaitHeld(i + 1)
			}
			if code, text := f.post(t.Context(), ledgerv1connect.LedgerRenewProcedure, "", `{}`); code != http.StatusTooManyRequests {
				t.Fatalf("one more renewal got %d %s", code, text)
			}
			f.awaitConnections(int64(c.fits), int64(c.fits))
			if code, text := f.post(t.Context(), ledgerv1connect.AdminStatusProcedure, "", `{}`); code != http.StatusOK {
				t.Errorf("status got %d %s", code, text)
			}
			for _, path := range []string{"/healthz", "/metrics"} {
				f.awaitBusy(int64(c.fits))
				if code := f.get(path); code != http.StatusOK {
					t.Errorf("%s got %d", path, code)
				}
			}
		})
	}
}

func TestRequestsForStatusLeaveRoomForHealthChecks(t *testing.T) {
	const limit = 32
	f := start(t, setup{answer: holdAll, limits: func(l *limits) { l.connections = limit }})
	for i := range limit - 1 {
		go f.post(t.Context(), ledgerv1connect.AdminStatusProcedure, "", `{}`)
		f.awaitHeld(i + 1)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if code, text := f.post(ctx, ledgerv1connect.AdminStatusProcedure, "", `{}`); code != http.StatusTooManyRequests {
		t.Fatalf("a request for the last place got %d %s", code, text)
	}
	if code := f.get("/healthz"); code != http.StatusOK {
		t.Errorf("/healthz got %d", code)
	}
}

func TestANamespaceThatFillsTheNodeLeavesAnotherItsPart(t *testing.T) {
	f := start(t, setup{secure: true, answer: holdAll, limits: func(l *limits) { l.node[budget.Plain] = roomFor(160) }})
	secret := apikey.New()
	f.fake.directory.Store(directoryWith(secret, &v1.Key{Name: "quiet", Namespace: "quiet", Role: v1.Role_ROLE_AGENT}))
	wantOneRefused(t, f, f.open(f.firstKey), "node", series(1, 160+1, func(id uint64) *v1.Op { return commit(id, 0) }))
	wantOneRefused(t, f, f.open(secret), "node", series(1, 160/budget.AssuredPart+1, read))
}

func TestLargeOperationsLeaveRoomForSmallOnes(t *testing.T) {
	f := start(t, setup{answer: holdAll, limits: func(l *limits) { l.node[budget.Large] = 3 * mib }})
	s := f.open("")
	wantOneRefused(t, f, s, "large operations", series(1, 4, func(id uint64) *v1.Op { return commit(id, mib) }))
	s.send(read(10), commit(11, kib))
	f.awaitHeld(5)
}

// idleStreams opens upgraded streams, and has each carry one operation.
func (f *fixture) idleStreams(n int) {
	for range n {
		s, _ := f.upgradeWith(f.firstKey)
		if err := s.Send(frameOf(read(1))); err != nil {
			f.t.Fatal(err)
		}
		must(s.Receive())
	}
}

func goroutinesIn(function string) int {
	return goroutinesThatCall(fmt.Sprintf("frontend.(*exchange).%s(", function))
}

func goroutinesThatCall(function string) int {
	stacks := make([]byte, 16*mib)
	return strings.Count(string(stacks[:runtime.Stack(stacks, true)]), function)
}

func TestAnIdleStreamKeepsOnlyItsReaderAndWakesAgain(t *testing.T) {
	f := start(t, setup{answer: answerAll})
	s := f.open("")
	for id := range uint64(3) {
		s.send(read(id))
		s.results(1)
		f.eventually("only the reader is left", func() bool { return goroutinesIn("read") == 1 && goroutinesIn("write") == 0 })
	}
}

// BenchmarkIdleStream reports the memory of an idle stream with TLS, and of its client's bare socket.
func BenchmarkIdleStream(b *testing.B) {
	const streams = 2000
	inUse := func() float64 {
		var m runtime.MemStats
		for range 3 { // Pools are emptied, and stacks shrink, by steps.
			runtime.GC()
		}
		runtime.ReadMemStats(&m)
		return float64(m.HeapAlloc + m.StackInuse)
	}
	f := start(b, setup{secure: true, answer: answerAll})
	before := inUse()
	for b.Loop() {
		f.idleStreams(streams)
	}
	b.ReportMetric((inUse()-before)/float64(b.N*streams), "B/stream")
}

func TestStreamsThatReadNothingLeaveOthersTheirResults(t *testing.T) {
	for _, c := range []struct{ stalled, resultBytes int }{{1, mib}, {8, 2 * kib}} {
		t.Run(fmt.Sprint(c.stalled, " stalled"), func(t *testing.T) {
			large, wanted := bigResult(1500*kib), bigResult(c.resultBytes)
			f := start(t, setup{limits: func(l *limits) { *l = limitsFor(768*mib, 1<<20) }, answer: func(c *wire.Command) *wire.Reply {
				if c.GetOp().GetCommit() != nil {
					return wanted(c)
				}
				return large(c)
			}})
			for i := range c.stalled {
				f.open("").send(series(1, 60, read)...)
				f.eventually("its operations arrived", func() bool { return f.fake.submits.Load() > int64(i) })
			}
			bystander := f.open("")
			for id := range uint64(20) {
				bystander.send(commit(id, 0))
				if r := bystander.results(1)[id]; len(r.GetBegin().GetResult()) != c.resultBytes {
					t.Fatalf("a client that reads got %v", r.GetError())
				}
			}
		})
	}
}

func TestAnUpgradedStreamKeepsNoGoroutine(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("elsewhere each has a reader")
	}
	const streams = 200
	f := start(t, setup{secure: true, answer: answerAll})
	before := runtime.NumGoroutine()
	f.idleStreams(streams)
	f.eventually("their goroutines have ended", func() bool { return runtime.NumGoroutine() < before+streams/4 })
}
