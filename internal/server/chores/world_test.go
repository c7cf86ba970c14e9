package chores_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/google/btree"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

const (
	ms = time.Millisecond

	claimed     = v1.ClaimState_CLAIM_STATE_CLAIMED
	inDoubt     = v1.ClaimState_CLAIM_STATE_IN_DOUBT
	found       = v1.ClaimState_CLAIM_STATE_FOUND
	committed   = v1.ClaimState_CLAIM_STATE_COMMITTED
	cancelling  = v1.ClaimState_CLAIM_STATE_CANCELLING
	compensated = v1.ClaimState_CLAIM_STATE_COMPENSATED
	void        = v1.ClaimState_CLAIM_STATE_VOID
	stray       = v1.ClaimState_CLAIM_STATE_STRAY

	exists    = v1.Outcome_OUTCOME_EXISTS
	barred    = v1.Outcome_OUTCOME_BARRED
	absent    = v1.Outcome_OUTCOME_ABSENT
	cancelled = v1.Outcome_OUTCOME_CANCELLED
	unknown   = v1.Outcome_OUTCOME_UNKNOWN
	throttled = v1.Outcome_OUTCOME_THROTTLED

	check  = v1.ChoreKind_CHORE_KIND_CHECK
	cancel = v1.ChoreKind_CHORE_KIND_CANCEL
)

// A world runs real Trackers and a real Queue for one provider in virtual time, around a
// ledger that knows only the moves of a claim. Each claim has a task of its own.
type world struct {
	testing.TB
	rng      *rand.Rand
	now      time.Duration
	skew     time.Duration // of the wall clock
	tick     time.Duration
	events   *btree.BTreeG[event]
	serial   int
	term     uint64
	settings *v1.SetProviderRequest
	cached   *v1.SetProviderRequest // the Trackers' copy, if it differs

	claims   map[string]*claim
	all      []*claim
	trackers []*chores.Tracker // nil while the partition has no leader
	queue    *chores.Queue     // nil while there is no owner
	parked   []func()          // polls the next owner
	flaky    float64           // the chance of each fault of an announcement

	stalledUntil map[int]time.Duration // by partition: its leader commits nothing

	announcements, largest int
}

type event struct {
	at     time.Duration
	serial int
	do     func()
}

type claim struct {
	*v1.Claim
	partition int
	watched   bool
	movedAtMs int64
	onMove    func()
}

func (c *claim) task() ledger.Key { return ledger.Key{Namespace: "ns", Name: c.Task} }

func newWorld(tb testing.TB, seed uint64, partitions int, settings *v1.SetProviderRequest) *world {
	w := &world{
		TB: tb, rng: rand.New(rand.NewPCG(seed, 1)), tick: 10 * ms, settings: settings,
		stalledUntil: map[int]time.Duration{}, claims: map[string]*claim{}, trackers: make([]*chores.Tracker, partitions),
		events: btree.NewG(16, func(a, b event) bool { return a.at < b.at || a.at == b.at && a.serial < b.serial }),
	}
	for p := range partitions {
		w.newLeader(p)
	}
	w.newOwner()
	w.after(w.tick, w.onTick)
	return w
}

func (w *world) Settings(chores.Provider) *v1.SetProviderRequest {
	if w.cached != nil {
		return w.cached
	}
	return w.settings
}

func (w *world) Claim(task ledger.Key, token string) (*v1.Claim, bool) {
	if c := w.claims[token]; c != nil && c.task() == task {
		return &v1.Claim{Token: c.Token, Task: c.Task, State: c.State, Provider: c.Provider, Request: c.Request, Grouped: c.Grouped}, false
	}
	return nil, false
}

func (w *world) Watched(task ledger.Key, token string) bool {
	c := w.claims[token]
	return c != nil && c.task() == task && c.State == void && c.watched
}

func (w *world) HasReadEnough() bool { return false }

func (w *world) Partitions() int { return 1 }

func (w *world) Moving(ledger.Key, string) bool { return false }

func (w *world) Cancels(chores.Provider) wire.Cancels { return wire.Cancels_CANCELS_YES }
func (w *world) UnixMs() int64                        { return w.now.Milliseconds() }

func (w *world) after(d time.Duration, do func()) {
	w.serial++
	w.events.ReplaceOrInsert(event{w.now + d, w.serial, do})
}

func (w *world) run(d time.Duration) {
	end := w.now + d
	for e, _ := w.events.Min(); e.at <= end; e, _ = w.events.Min() {
		w.events.DeleteMin()
		w.now = e.at
		e.do()
	}
	w.now = end
}

func (w *world) between(lo, hi time.Duration) time.Duration {
	return lo + time.Duration(w.rng.Int64N(int64(hi-lo)+1))
}

func (w *world) chance(p float64) bool { return w.rng.Float64() < p }

func (w *world) unixMs() int64 { return 1_800_000_000_000 + (w.now + w.skew).Milliseconds() }

func (w *world) onTick() {
	for _, t := range w.trackers {
		if t != nil {
			for _, cmd := range t.Flush(w.now) {
				w.send(t, cmd)
			}
		}
	}
	if w.queue != nil {
		w.queue.Tick(w.now)
	}
	w.after(w.tick, w.onTick)
}

func (w *world) send(from *chores.Tracker, cmd *wire.Command) {
	w.announcements++
	w.largest = max(w.largest, cmd.SizeVT())
	deliver := func() *wire.AnnouncementAck {
		if w.queue == nil {
			return nil
		}
		return w.queue.Announce(w.now, cmd.GetAnnouncement())
	}
	if w.chance(w.flaky) {
		w.after(w.between(0, 3*time.Second), func() { deliver() })
	}
	w.after(ms, func() {
		var ack *wire.AnnouncementAck
		if !w.chance(w.flaky) {
			ack = deliver()
		}
		if w.chance(w.flaky) {
			ack = nil
		}
		w.after(ms, func() { from.Answered(w.now, cmd, ack) })
	})
}

func (w *world) newLeader(partition int) {
	w.term++
	w.trackers[partition] = chores.NewTracker(uint32(partition), w.term, w)
	for _, c := range w.all {
		if c.partition == partition && (c.watched || c.State != committed && c.State != void && c.State != compensated) {
			w.tell(c)
		}
	}
}

func (w *world) newOwner() {
	w.term++
	w.queue = chores.NewQueue(w.term, w.now, func() *v1.SetProviderRequest { return w.settings }, w.UnixMs)
	for _, poll := range w.parked {
		poll()
	}
}

func (w *world) tell(c *claim) {
	if t := w.trackers[c.partition]; t != nil {
		t.Moved(w.now, w.unixMs(), c.task(), ledger.ClaimView{
			Token: c.Token, Provider: c.Provider, State: c.State, Watched: c.watched, Pending: c.Pending,
			ClaimedAtMs: c.ClaimedAtMs, MovedAtMs: c.movedAtMs,
		})
	}
}

func (w *world) move(c *claim, to v1.ClaimState) {
	c.State, c.movedAtMs = to, w.unixMs()
	w.tell(c)
	if c.onMove != nil {
		w.after(ms, c.onMove)
	}
}

func (w *world) record(partition int) *claim {
	token := fmt.Sprintf("T%019d", len(w.all))
	c := &claim{Claim: &v1.Claim{Token: token, Task: "trip-" + token, Provider: "air", ClaimedAtMs: w.unixMs()}, partition: partition}
	w.claims[token] = c
	w.all = append(w.all, c)
	return c
}

// grant makes a claim, and takes it through the given states.
func (w *world) grant(partition int, states ...v1.ClaimState) *claim {
	c := w.record(partition)
	w.move(c, claimed)
	for _, state := range states {
		w.move(c, state)
	}
	return c
}

// doubt puts n new claims in doubt, spread over the partitions.
func (w *world) doubt(n int) (claims []*claim) {
	for i := range n {
		claims = append(claims, w.grant(i%len(w.trackers), inDoubt))
	}
	return claims
}

func (w *world) await(c *claim) { w.trackers[c.partition].Awaited(w.now, c.task()) }

// write does something once the partition has a leader that can commit.
func (w *world) write(partition int, do func()) {
	if w.trackers[partition] == nil || w.now < w.stalledUntil[partition] {
		w.after(10*ms, func() { w.write(partition, do) })
		return
	}
	do()
}

func (w *world) settle(chore *v1.Chore, outcome v1.Outcome) {
	c := w.claims[chore.Claim.Token]
	w.write(c.partition, func() {
		s := chores.Settlement(&v1.Finding{Task: c.Task, Token: c.Token, ChoreId: chore.Id, Outcome: outcome})
		switch {
		case c.State == inDoubt && outcome == exists:
			w.move(c, found)
		case c.State == inDoubt && (outcome == barred || outcome == absent && s.PastBound):
			c.watched = outcome == absent
			w.move(c, void)
		case c.State == void && outcome == exists:
			c.watched = false
			w.move(c, stray)
		case c.watched && outcome == absent && s.LastRecheck:
			c.watched = false
			w.tell(c)
		case (c.State == cancelling || c.State == stray) && outcome == cancelled:
			w.move(c, compensated)
		}
		w.trackers[c.partition].Found(w.now, c.task(), s.Finding)
	})
}

// take polls without waiting.
func (w *world) take() (batch []*v1.Chore) {
	w.queue.Poll(w.now, 0, &v1.PollChoresRequest{}, func(r *v1.PollChoresResponse) { batch = r.Chores })
	return batch
}

// one lets a new chore reach the Queue, and takes it.
func (w *world) one() *v1.Chore {
	w.Helper()
	w.run(3 * w.tick)
	batch := w.take()
	if len(batch) != 1 {
		w.Fatalf("at %v: got %d chores, want 1", w.now, len(batch))
	}
	return batch[0]
}

func (w *world) none(why string) {
	w.Helper()
	if batch := w.take(); len(batch) > 0 {
		w.Fatalf("at %v: got %v, but %s", w.now, batch[0].Id, why)
	}
}

// workers keeps n polls parked, at whichever Queue is the owner's.
func (w *world) workers(n int, work func([]*v1.Chore)) {
	var poll func()
	poll = func() {
		if q := w.queue; q != nil {
			q.Poll(w.now, 0, &v1.PollChoresRequest{WaitMs: 30_000}, func(r *v1.PollChoresResponse) {
				w.after(ms, func() {
					if len(r.Chores) > 0 {
						work(r.Chores)
					}
					if w.queue == q {
						poll()
					}
				})
			})
		}
	}
	for range n {
		w.parked = append(w.parked, poll)
		poll()
	}
}

// answering starts workers that give each chore an outcome at once, and returns the times
// at which they got one.
func (w *world) answering(outcome func(*v1.Chore) v1.Outcome) *[]time.Duration {
	var times []time.Duration
	w.workers(4, func(batch []*v1.Chore) {
		for _, chore := range batch {
			times = append(times, w.now)
			w.settle(chore, outcome(chore))
		}
	})
	return &times
}

func always(o v1.Outcome) func(*v1.Chore) v1.Outcome {
	return func(*v1.Chore) v1.Outcome { return o }
}

func marks(chore *v1.Chore) *wire.Settlement {
	return chores.Settlement(&v1.Finding{Token: chore.Claim.Token, ChoreId: chore.Id, Outcome: absent})
}
