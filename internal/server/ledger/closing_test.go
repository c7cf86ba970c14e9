package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/wire"
)

var upkeep = &wire.Review_Upkeep{Upkeep: key.Name}

// events reads the whole history in pages, and returns it oldest first. A tombstone has none.
func (r *replica) events(limit uint32, newestFirst bool) (events []*v1.Event) {
	for request := (&v1.GetHistoryRequest{Limit: limit, NewestFirst: newestFirst}); ; {
		page, _ := r.History(request)
		events = append(events, page.GetEvents()...)
		if request.Cursor = page.GetNextCursor(); request.Cursor == 0 {
			break
		}
	}
	if newestFirst {
		slices.Reverse(events)
	}
	return events
}

// hearOfClosed judges a move in a closed task.
func (w *witness) hearOfClosed(was, c *v1.Claim) {
	w.require(was != nil, "a closed task granted %v", c)
	switch {
	case c.CommitSeq != was.CommitSeq:
		w.seen[map[bool]string{false: "close keeps", true: "close gives up"}[w.closed.Cancel]]++
		w.require(in(was, "FOUND") && c.CommitEpoch == 0 && int(c.CommitSeq) == len(w.effects)+1 && (!w.closed.Cancel || w.kept[c.Token]),
			"a bad commit by the close: %v", c)
	case in(c, "CANCELLING"):
		w.seen["close cancels "+stateName(was.State)]++
		w.require(w.closed.Cancel && !w.kept[c.Token], "the close must not cancel %v", c)
		w.require(!w.any(func(o *v1.Claim) bool {
			return o != c && (in(o, "CANCELLING") ||
				in(o, "IN_DOUBT", "FOUND") && (c.CommitSeq != 0 || o.Fence > c.Fence) ||
				in(o, "COMMITTED") && !w.kept[o.Token] && c.CommitSeq != 0 && o.CommitSeq > c.CommitSeq)
		}), "%v is cancelled out of turn", c)
	}
}

func (w *witness) checkClosed() {
	cl := w.Describe().Closure
	w.require(len(w.live) == 0, "an attempt outlived the close")
	if !w.closed.Cancel || !w.Stalled() && !w.any(func(c *v1.Claim) bool { return in(c, "IN_DOUBT", "CANCELLING") }) {
		w.require(!w.any(func(c *v1.Claim) bool {
			return in(c, "FOUND") || w.closed.Cancel && in(c, "COMMITTED") && !w.kept[c.Token]
		}), "the close has work left, and nothing holds it up")
	}
	w.require(cl.Settled == (len(w.getTask().Open) == 0 && !w.Stalled()), "settled is wrong in %v", cl)
	if cl.Settled && cl.Cancel {
		w.seen["settled"]++
		standing := slices.DeleteFunc(slices.Clone(w.claims), func(c *v1.Claim) bool { return !in(c, "COMMITTED") })
		w.require(int(cl.Kept) == len(standing), "%d effects stand, but %v", len(standing), cl)
	}
}

// checkHistory rebuilds every claim and the live attempts from the events alone.
func (w *witness) checkHistory() {
	last, live := map[string]*v1.Claim{}, 0
	for _, e := range w.events(50, true) {
		switch e.Kind {
		case v1.EventKind_EVENT_KIND_BEGAN:
			live++
		case v1.EventKind_EVENT_KIND_ENDED:
			live--
		case v1.EventKind_EVENT_KIND_ACCOUNTED:
			then := last[e.Claim.Token]
			w.require(asInHistory(e.Claim).EqualVT(asInHistory(then)), "%v, but the claim was %v", e, then)
			continue
		}
		if e.Claim != nil {
			last[e.Claim.Token] = e.Claim
		}
	}
	w.require(live == len(w.live) && len(last) == len(w.claims), "the history has %d live attempts and %d claims", live, len(last))
	for _, c := range w.claims {
		w.require(asInHistory(c).EqualVT(asInHistory(last[c.Token])), "the history ends with %v, not %v", last[c.Token], c)
	}
}

// asInHistory leaves out the payloads, and what changes with no event.
func asInHistory(c *v1.Claim) *v1.Claim {
	bare := c.CloneVT()
	bare.Request, bare.Receipt, bare.WorkerLagMs, bare.SearchOnly, bare.LooseEnds = nil, nil, 0, false, nil
	return bare
}

// bigTask commits effects in steps of their own, and returns their tokens.
func bigTask(t *testing.T, effects int) (r *replica, tokens []string) {
	r = newReplica(t, nil)
	for i := range effects {
		a := r.begin(fmt.Sprint("s", i), "a").Attempt
		claim := &v1.ClaimRequest{Attempt: a, ClaimId: "c", Provider: "p", Intent: &v1.Intent{Kind: a.Step}, Request: make([]byte, 200)}
		tokens = append(tokens, r.must(claim).GetClaim().Claim.Token)
		r.must(&v1.CommitRequest{Attempt: a, Token: tokens[i], Finish: true})
		if i%500 == 0 {
			r.flush()
		}
	}
	r.reopen()
	return r, tokens
}

func (r *replica) due() []ledger.Key {
	tasks, _ := taskstore.DueForUpkeep(r.store, r.nowMs, nil, 10)
	return tasks
}

func TestCancellationPassesSettledEffectsAFewAtATime(t *testing.T) {
	t.Parallel()
	r, tokens := bigTask(t, 2000)
	a := r.begin("undo", "a").Attempt
	for _, token := range tokens[1:] {
		r.run(&v1.ResolveRequest{Attempt: a, Token: token, Resolution: v1.Resolution_RESOLUTION_CANCEL})
		r.must(settlement(token, v1.Outcome_OUTCOME_CANCELLED))
	}
	r.must(&v1.CloseTaskRequest{Task: key.Name, Cancel: true})
	rounds := 0
	for r.reopen(); len(r.due()) > 0 && rounds < 100; r.reopen() {
		reads := r.store.reads
		if r.must(upkeep); r.store.reads-reads > 500 {
			t.Fatalf("one upkeep made %d reads", r.store.reads-reads)
		}
		rounds++
	}
	if first := r.Claim(tokens[0]); rounds < 10 || !in(first, "CANCELLING") {
		t.Fatalf("after %d rounds the oldest effect is %v", rounds, first.State)
	}
}

func TestBigTaskShrinksToOneRecordInOneSave(t *testing.T) {
	t.Parallel()
	r, _ := bigTask(t, 6000)
	other := ledger.New(r.env, ledger.Key{Namespace: key.Namespace, Name: key.Name + "2"})
	other.Apply(command(t, &v1.BeginRequest{Task: "x", Step: "s", AttemptId: "a"}), r.nowMs, false)
	other.Save(r.store)
	r.must(&v1.CloseTaskRequest{Task: key.Name, RetentionMs: 1000})
	r.nowMs += 999
	if r.reopen(); len(r.due()) > 0 {
		t.Fatal("due early")
	}
	r.nowMs++
	rounds := 0
	for ; len(r.due()) > 0 && rounds < 100; rounds++ {
		r.must(upkeep)
		r.reopen()
		if got := verdict(r.run(&v1.BeginRequest{Task: key.Name, Step: "s1", AttemptId: "late"})); got != "CLOSED" {
			t.Fatalf("in round %d a late retry got %s", rounds, got)
		}
	}
	if n := r.store.records.Len(); rounds != 1 || n != 2 || r.Footprint() > 1500 || ledger.Open(r.env, other.Key()).Digest() != other.Digest() {
		t.Fatalf("after %d rounds there are %d records and %d bytes in memory, or the neighbour is hurt", rounds, n, r.Footprint())
	}
}

func TestHistoryOfABigTaskReadsOnlyItsPage(t *testing.T) {
	t.Parallel()
	r, _ := bigTask(t, 6000)
	all := r.events(1000, false)
	if len(all) != 4*6000 {
		t.Fatalf("%d events", len(all))
	}
	for _, request := range []*v1.GetHistoryRequest{{}, {NewestFirst: true}, {Cursor: all[9000].Id}, {Cursor: all[9000].Id, NewestFirst: true}} {
		r.reopen()
		before := r.store.readBytes
		request.Limit = 200
		if page, _ := r.History(request); len(page.Events) != 200 || r.store.readBytes-before > 100<<10 {
			t.Errorf("%v: %d events for %d bytes", request, len(page.Events), r.store.readBytes-before)
		}
	}
	for _, cursor := range []uint64{all[9000].Id + 1, 1, 1 << 63} {
		if _, refusal := r.History(&v1.GetHistoryRequest{Cursor: cursor, Limit: 1}); refusal.GetError().GetCode() != uint32(connect.CodeInvalidArgument) {
			t.Errorf("the cursor %d got %v", cursor, refusal)
		}
	}
}
