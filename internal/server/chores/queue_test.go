package chores_test

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/wire"
)

func (w *world) working(chores ...*v1.Chore) {
	w.Helper()
	r, answered := &v1.PollChoresRequest{WaitMs: 1000}, false
	for _, chore := range chores {
		r.Working = append(r.Working, chore.Id)
	}
	w.queue.Poll(w.now, 0, r, func(r *v1.PollChoresResponse) { answered = len(r.Chores) == 0 })
	if !answered {
		w.Fatal("a working poll must be answered at once, with no batch")
	}
}

func TestALiveWorkerKeepsAChoreAndADeadOneLosesIt(t *testing.T) {
	w := small(t, &v1.SetProviderRequest{ChoreTimeoutMs: 1000})
	c := w.grant(0, inDoubt)
	first := w.one()
	for range 10 {
		w.run(900 * ms)
		w.none("its worker is alive")
		w.working(first)
	}
	w.run(time.Second)
	if second := w.one(); second.Id == first.Id {
		t.Error("two workers share an id")
	}
	w.run(900 * ms)
	w.working(first)
	w.run(100 * ms)
	w.one() // the first worker cannot keep it alive for the second
	if w.settle(first, exists); c.State != found {
		t.Error("a finding for a timed-out chore did not count")
	}
}

func TestABatchIsOutUntilAllOfItIsSettledOrTimedOut(t *testing.T) {
	w := small(t, &v1.SetProviderRequest{MaxChecks: 1, BatchSize: 3, ChoreTimeoutMs: 1000})
	w.doubt(5)
	w.run(50 * ms)
	batch := w.take()
	if len(batch) != 3 {
		t.Fatalf("a batch of %d", len(batch))
	}
	w.settle(batch[0], exists)
	w.run(900 * ms)
	w.working(batch[1])
	w.run(900 * ms)
	w.none("one chore of the only batch is still out")
	w.settle(batch[1], exists)
	w.run(20 * ms)
	if next := w.take(); len(next) != 3 || next[0].Claim.Token != batch[2].Claim.Token {
		t.Errorf("got %v, want the timed-out chore and the other two", next)
	}
}

func TestACancellationGoesAlone(t *testing.T) {
	w := small(t, &v1.SetProviderRequest{BatchSize: 10})
	w.grant(0, committed, cancelling)
	w.grant(0, committed, cancelling)
	w.doubt(1)
	for range 3 {
		w.one()
	}
}

func TestMaxChecksIsACapAndMayChange(t *testing.T) {
	for _, off := range []bool{false, true} {
		w := newWorld(t, 1, 5, &v1.SetProviderRequest{MaxChecks: 20, StormControlOff: off})
		out, most := 0, 0
		w.workers(8, func(batch []*v1.Chore) {
			out++
			most = max(most, out)
			w.after(100*ms, func() { out--; w.settle(batch[0], exists) })
		})
		w.doubt(2000)
		for _, limit := range []uint32{20, 3, 50} {
			w.settings = &v1.SetProviderRequest{MaxChecks: limit, StormControlOff: off}
			w.run(200 * ms)
			most = 0
			if w.run(2 * time.Second); most != int(limit) {
				t.Errorf("%d batches out, with max_checks %d", most, limit)
			}
		}
	}
}

func TestMaxChecksPerSecond(t *testing.T) {
	for _, rate := range []int{1, 7, 300} {
		w := small(t, &v1.SetProviderRequest{MaxChecksPerS: uint32(rate)})
		times := w.answering(always(exists))
		w.run(time.Minute) // earns no burst
		w.doubt(20 * rate)
		w.run(10 * time.Second)
		if len(*times) < rate*9 {
			t.Errorf("%d batches in 10 s at %d a second", len(*times), rate)
		}
		for i, span := 0, rate+rate/100+1; i+span < len(*times); i++ {
			if (*times)[i+span]-(*times)[i] < time.Second {
				t.Fatalf("over %d batches in a second, at %d a second", span, rate)
			}
		}
	}
}

func TestAwaitedChecksGoFirst(t *testing.T) {
	w := small(t, &v1.SetProviderRequest{})
	early := w.grant(0)
	w.await(early)
	claims := w.doubt(50)
	w.move(early, inDoubt)
	w.run(100 * ms)
	w.await(claims[40])
	for _, want := range []*claim{early, claims[40], claims[0]} {
		if got := w.one().Claim.Token; got != want.Token {
			t.Errorf("got %s, want %s", got, want.Token)
		}
	}
}

func TestCancellationsAndRechecksKeepAShare(t *testing.T) {
	w := small(t, &v1.SetProviderRequest{MaxChecks: 1})
	for range 100 {
		w.await(w.grant(0, inDoubt))
		w.grant(0, committed, cancelling)
		c := w.grant(0)
		c.watched = true
		w.move(c, void)
	}
	w.run(2 * time.Second)
	got := map[v1.ClaimState]int{}
	for range 80 {
		chore := w.one()
		got[chore.Claim.State]++
		w.settle(chore, map[v1.ClaimState]v1.Outcome{inDoubt: exists, cancelling: cancelled, void: absent}[chore.Claim.State])
	}
	if got[inDoubt] != 50 || got[cancelling] != 20 || got[void] != 10 {
		t.Errorf("of 80 batches: %v", got)
	}
}

func TestANewQueueStartsSlowly(t *testing.T) {
	for capacity, atLeast := range map[uint32]int{0: 8, 500: 500} {
		w := small(t, &v1.SetProviderRequest{Capacity: capacity})
		out := 0
		w.workers(8, func([]*v1.Chore) { out++ })
		w.doubt(1000)
		if w.run(90 * ms); out != 8 {
			t.Errorf("capacity %d: %d batches at first", capacity, out)
		}
		if w.run(time.Second); out != atLeast {
			t.Errorf("capacity %d: %d batches before any answer", capacity, out)
		}
	}
}

func TestChoresGetWhatCallsLeaveOfAStatedCapacity(t *testing.T) {
	w := newWorld(t, 1, 4, &v1.SetProviderRequest{Capacity: 100})
	for _, step := range []struct{ calls, limit int }{{70, 30}, {60, 2}} {
		for i := range step.calls {
			w.grant(i % 4)
		}
		w.run(1100 * ms)
		if _, _, limit := w.queue.Status(); limit != step.limit {
			t.Errorf("limit %d, want %d", limit, step.limit)
		}
	}
}

func TestANewCapacityAppliesInTheMiddleOfAStorm(t *testing.T) {
	w := small(t, &v1.SetProviderRequest{})
	w.workers(8, func(batch []*v1.Chore) { w.after(time.Second, func() { w.settle(batch[0], exists) }) })
	w.doubt(5000)
	for _, capacity := range []uint32{20, 600, 50} {
		w.settings = &v1.SetProviderRequest{Capacity: capacity}
		w.run(2500 * ms)
		if _, out, limit := w.queue.Status(); limit != int(capacity) || out > limit || out < limit*9/10 {
			t.Errorf("capacity %d: %d out, and a limit of %d", capacity, out, limit)
		}
	}
}

func TestAProviderThatIsDownIsOnlyProbed(t *testing.T) {
	for _, answer := range []v1.Outcome{unknown, throttled} {
		w := newWorld(t, 1, 5, &v1.SetProviderRequest{})
		times := w.answering(func(*v1.Chore) v1.Outcome { return answer })
		claims := w.doubt(2000)
		w.run(30 * time.Second)
		if limit := map[v1.Outcome]int{unknown: 200, throttled: 30}[answer]; len(*times) > limit {
			t.Errorf("%d batches in 30 s of %v", len(*times), answer)
		}
		answer = exists
		w.run(15 * time.Second)
		for _, c := range claims {
			if c.State != found {
				t.Fatal("the backlog did not clear once the provider was back")
			}
		}
	}
}

func TestAProviderThatIsBackGetsItsChecksInNoWave(t *testing.T) {
	w, answer := newWorld(t, 1, 5, &v1.SetProviderRequest{Capacity: 2000}), unknown
	times := w.answering(func(*v1.Chore) v1.Outcome { return answer })
	w.doubt(2400)
	w.run(30 * time.Second)
	w.queue.SetLedgerHasRoom(true)
	answer, *times = exists, nil
	w.run(15 * time.Second)
	if len(*times) < 2400 {
		t.Fatalf("only %d were checked", len(*times))
	}
	for i, at := range (*times)[400:] {
		if took := at - (*times)[i]; took < 200*ms {
			t.Fatalf("400 checks went out in %v", took)
		}
	}
}

func TestAPollIsAnsweredOnce(t *testing.T) {
	w := small(t, &v1.SetProviderRequest{})
	var answers [3][]int
	var abandon [3]func()
	for i := range answers {
		abandon[i] = w.queue.Poll(w.now, 0, &v1.PollChoresRequest{WaitMs: 1000}, func(r *v1.PollChoresResponse) {
			answers[i] = append(answers[i], len(r.Chores))
		})
	}
	abandon[2]()
	w.doubt(1)
	if w.run(990 * ms); len(answers[0]) != 0 {
		t.Error("a poll came back early")
	}
	w.run(10 * ms)
	abandon[0]()
	abandon[1]()
	if len(answers[0]) != 1 || answers[0][0] != 0 || len(answers[1]) != 1 || answers[1][0] != 1 || len(answers[2]) != 0 {
		t.Errorf("batch sizes by poll: %v", answers)
	}
}

func TestNoPollSendsAnotherHome(t *testing.T) {
	w := small(t, &v1.SetProviderRequest{})
	parked := 0
	for range 20_000 {
		parked++
		w.queue.Poll(w.now, 0, &v1.PollChoresRequest{WaitMs: 1000}, func(*v1.PollChoresResponse) { parked-- })
	}
	if parked != 20_000 {
		t.Errorf("%d polls are parked", parked)
	}
}

func TestLargePayloadsAreBoundedEverywhereAndAllGetThrough(t *testing.T) {
	w := newWorld(t, 1, 50, &v1.SetProviderRequest{BatchSize: 100, StormControlOff: true})
	payload := make([]byte, 1<<20)
	for i, c := range w.doubt(400) {
		c.Request = payload[:len(payload)>>(i%3*4)]
	}
	w.run(5 * time.Second)
	held := 0
	for batch := w.take(); len(batch) > 0; batch = w.take() {
		held += (&v1.PollChoresResponse{Chores: batch}).SizeVT()
	}
	if queued, _, _ := w.queue.Status(); queued > 0 || held < 7<<20 || held > 9<<20+50*16<<10 {
		t.Errorf("the owner held %d bytes and %d more chores", held, queued)
	}
	w.workers(2, func(batch []*v1.Chore) {
		if size := (&v1.PollChoresResponse{Chores: batch}).SizeVT(); size > 2<<20 {
			t.Errorf("a reply of %d bytes", size)
		}
		for _, chore := range batch {
			w.settle(chore, exists)
		}
	})
	w.run(20 * time.Second)
	for _, c := range w.all {
		if c.State != found {
			t.Fatalf("a claim of %d bytes is still %v", len(c.Request), c.State)
		}
	}
	if w.largest > 2<<20+1<<10 {
		t.Errorf("an announcement of %d bytes", w.largest)
	}
}

func TestChoresSurviveAChangeOfOwnerOrLeader(t *testing.T) {
	for name, change := range map[string]func(*world){"owner": (*world).newOwner, "leader": func(w *world) { w.newLeader(0) }} {
		w := small(t, &v1.SetProviderRequest{})
		w.doubt(2)
		held := w.one()
		w.run(300 * ms)
		change(w)
		w.run(300 * ms)
		if w.one().Claim.Token == held.Claim.Token {
			t.Errorf("new %s: a chore went to a second worker", name)
		}
		w.none("both are out")
		w.settle(held, unknown)
		w.run(500 * ms)
		if w.one().Claim.Token != held.Claim.Token {
			t.Errorf("new %s: the chore did not come again", name)
		}
	}
}

func TestTheChoresOfALeaderThatIsGoneAreForgotten(t *testing.T) {
	w := small(t, &v1.SetProviderRequest{})
	w.doubt(3)
	w.run(time.Minute)
	w.one()
	w.trackers[0] = nil
	w.run(10 * time.Second)
	if queued, out, _ := w.queue.Status(); queued+out != 0 {
		t.Errorf("%d queued, %d out", queued, out)
	}
}

func TestALateAnnouncementCannotPassForTheWholeState(t *testing.T) {
	q := chores.NewQueue(2, 0, func() *v1.SetProviderRequest { return &v1.SetProviderRequest{} }, func() int64 { return 0 })
	// An earlier owner acknowledged the first, so its sender builds on it.
	q.Announce(0, &wire.Announcement{Term: 1, Seq: 5, AfterSeq: 4})
	if !q.Announce(0, &wire.Announcement{Term: 1, Seq: 6, AfterSeq: 5}).StartAfresh {
		t.Error("the owner accepted a change to offers that it never had")
	}
}

func TestAQueuedCheckRepeatsNoItemOnceItsProviderHasNoKeyForEach(t *testing.T) {
	settings := &v1.SetProviderRequest{KeysPerItem: true, ChoreTimeoutMs: 1000}
	w := small(t, settings)
	w.grant(0, inDoubt).Grouped = true
	if w.one().Claim.SearchOnly {
		t.Error("an item with a key of its own may not be repeated")
	}
	settings.KeysPerItem = false
	if w.run(2 * time.Second); !w.one().Claim.SearchOnly {
		t.Error("the item may still be repeated alone")
	}
}
