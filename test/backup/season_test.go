package backup

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/tools/localcluster"
)

// A season is a hotel's books, and the agents that call it. The hotel acts once for each token, and has no check.
type season struct {
	longestCall time.Duration
	trips       atomic.Int64 // That have begun.
	stalls      atomic.Int64 // So many more calls hang before they are sent.
	stop        func()

	mu      sync.Mutex
	ids     map[string]string   // By token.
	byStep  map[string][]string // Likewise ids, by task and step.
	lines   []string
	takings int64
}

func (s *site) startSeason(agents int, longestCall time.Duration) *season {
	ctx, cancel := context.WithCancel(s.t.Context())
	var running sync.WaitGroup
	h := &season{longestCall: longestCall, ids: map[string]string{}, byStep: map[string][]string{}}
	h.stop = func() {
		cancel()
		s.ledger.Close() // Or it would go on trying to record the calls that were made.
		running.Wait()
	}
	s.t.Cleanup(h.stop)
	for range agents {
		running.Go(func() {
			for ctx.Err() == nil {
				if err := h.travel(ctx, s.ledger, h.trips.Add(1)-1); err != nil && ctx.Err() == nil {
					s.t.Error(err)
				}
			}
		})
	}
	return h
}

// travel pays for a room. Every third trip then gets a refund.
func (h *season) travel(ctx context.Context, ledger *client.Client, trip int64) error {
	task := fmt.Sprint("trip-", trip)
	if err := h.step(ctx, ledger, task, "charge", client.Effect{Purpose: client.Charge, Amount: 100 + trip%900, Currency: "usd"}); err != nil || trip%3 != 0 {
		return err
	}
	return h.step(ctx, ledger, task, "refund", client.Effect{Purpose: client.Refund, Amount: 1 + trip%90, Key: "noise"})
}

func (h *season) step(ctx context.Context, ledger *client.Client, task, step string, e client.Effect) error {
	e.Intent, e.Provider, e.Request = &client.Intent{Kind: "payment"}, "hotel", []byte(task+step)
	e.Call = func(_ context.Context, g *client.Grant) ([]byte, error) {
		token, err := g.ReadToken()
		if h.stalls.Add(-1) >= 0 {
			<-ctx.Done()
		}
		time.Sleep(rand.N(h.longestCall / 2))
		if err = errors.Join(err, ctx.Err()); err != nil {
			return nil, err
		}
		id := h.take(token, task, step, e.Key, g.Amount)
		time.Sleep(rand.N(h.longestCall / 2))
		return []byte(strconv.Quote(id)), nil
	}
	c, err := ledger.Perform(ctx, client.Step{Task: task, Name: step, Lease: time.Minute}, e)
	h.mu.Lock()
	defer h.mu.Unlock()
	if made := h.byStep[task+step]; err == nil && (len(made) != 1 || string(c) != strconv.Quote(made[0])) {
		err = fmt.Errorf("it is told %s, and the hotel has made %v", c, made)
	}
	if err != nil {
		return fmt.Errorf("%s/%s: %w", task, step, err)
	}
	return nil
}

func (h *season) take(token, task, step, key string, amount int64) (id string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if id = h.ids[token]; id != "" {
		return id
	}
	id, of := fmt.Sprint("H-", len(h.ids)), ""
	if step == "refund" {
		amount, of = -amount, h.byStep[task+"charge"][0]
	}
	h.ids[token], h.byStep[task+step], h.takings = id, append(h.byStep[task+step], id), h.takings+amount
	h.lines = append(h.lines, fmt.Sprintf("%s,%s,%d,%s,%s,%s,%s,%s,payment,%s\n", token, id, amount, step, of, key, task, step, task+step))
	return id
}

func (h *season) statement() string {
	return "token,id,amount,purpose,of,key,task,step,kind,request\n" + strings.Join(h.lines, "")
}

func (h *season) calls() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.lines)
}

func (h *season) await(t *testing.T, more int) {
	t.Helper()
	goal := h.calls() + more
	until(t, "the hotel has had more calls", func() bool { return h.calls() >= goal })
}

var (
	seasonAgents = flag.Int("agents", 400, "the calls under way in TestTwoCommandsPutTheBooksRightAfterALossUnderLoad")
	seasonCalls  = flag.Int("calls", 1000, "how many it makes before the loss")
)

func TestTwoCommandsPutTheBooksRightAfterALossUnderLoad(t *testing.T) {
	t.Parallel()
	old, dir, began := newSite(t, localcluster.Options{Nodes: 3}), t.TempDir(), time.Now()
	follow := old.start("backup", "--to", dir, "--follow")
	hotel := old.startSeason(*seasonAgents, 2*time.Second)
	hotel.stalls.Store(int64(*seasonAgents / 10))
	hotel.await(t, *seasonCalls)
	busy := time.Now()
	until(t, "the backup has caught up", func() bool { return timeOf(t, dir).After(busy) })
	follow.kill()
	hotel.await(t, *seasonAgents)
	for _, node := range old.Nodes {
		must(t, node.Kill())
	}
	hotel.stop()

	s := restore(t, dir, localcluster.Options{Nodes: 3})
	fixes := s.reconcile(hotel.statement(), "--apply", "--since", began.Format(time.RFC3339), "--bar-before", time.Now().Format(time.RFC3339Nano))
	fixes.want(0, "[confirm: done]", "[bar: done]", "[import: done]", "[record: done]")
	s.start("release-hold", "--accept-data-loss").want(0)

	for _, fix := range []string{"confirm", "bar", "import", "record"} {
		t.Logf("%s: %d, for %d lines", fix, strings.Count(fixes.output.String(), "["+fix), hotel.calls())
	}
	wantEqualBooks := func() {
		t.Helper()
		s.reconcile(hotel.statement()).want(0, fmt.Sprint(hotel.calls(), " match"))
		if paid := s.paidSince(began); paid != hotel.takings {
			t.Fatalf("the hotel has taken %d, and the ledger has paid %d", hotel.takings, paid)
		}
	}
	wantEqualBooks()
	var retries errgroup.Group
	retries.SetLimit(*seasonAgents)
	for trip := range hotel.trips.Load() {
		retries.Go(func() error { return hotel.travel(t.Context(), s.ledger, trip) })
	}
	must(t, retries.Wait())
	wantEqualBooks()
	if waiting := read(t, s.api.Review.ListWaiting, &v1.ListWaitingRequest{}).Claims; len(waiting) > 0 {
		t.Errorf("after the retries, these wait: %.2000v", waiting)
	}
}
