package peers

import (
	"testing"
	"time"
)

const tick = 10 * time.Millisecond

// watched is a peer, and the time at its node.
type watched struct {
	*Peer
	now   time.Duration
	pings int
	own   Observer

	roundTrip time.Duration
}

func newWatched(neighbour bool) *watched {
	w := &watched{Peer: new(Table).Of(7), now: time.Second}
	w.Neighbour = neighbour
	return w
}

func (w *watched) wait(d time.Duration, eachTick func()) {
	for end := w.now + d; w.now < end; w.now += tick {
		eachTick()
		if w.Tick(w.now, &w.own) {
			w.pings++
		}
	}
}

func nothing() {}

func TestANeighbourThatStopsAnsweringFallsSilentAndThenAbsent(t *testing.T) {
	w := newWatched(true)
	w.Heard(w.now, Health{}, false)
	w.wait(PingEvery+answerWithin, nothing)
	if w.Status().Silent {
		t.Fatal("it is silent before its time")
	}
	w.wait(2*tick, nothing)
	if status := w.Status(); !status.Silent || status.Absent {
		t.Fatalf("after an unanswered ping it is %+v", status)
	}
	w.wait(absentAfter, nothing)
	if !w.Status().Absent {
		t.Fatal("it is not absent")
	}
	w.Heard(w.now, Health{Load: 5}, false)
	w.Answered(w.now)
	if got, want := *w.Status(), (Status{Health: Health{Load: 5}}); got != want {
		t.Fatalf("once heard it is %+v", got)
	}
}

func TestAPeerThatKeepsTalkingIsNotPinged(t *testing.T) {
	w := newWatched(true)
	w.wait(time.Second, func() { w.Heard(w.now, Health{}, false) })
	if w.pings != 0 {
		t.Fatalf("%d pings", w.pings)
	}
}

func TestANeighbourThatTalksButAnswersNoPingIsAbsent(t *testing.T) {
	w := newWatched(true)
	w.wait(askEvery+absentAfter, func() { w.Heard(w.now, Health{}, false) })
	if status := w.Status(); !status.Deaf || !status.Absent {
		t.Fatalf("it is %+v", status)
	}
}

func TestOthersAreWatchedOnlyAroundCalls(t *testing.T) {
	w := newWatched(false)
	w.wait(time.Second, nothing)
	if w.pings != 0 {
		t.Fatalf("%d pings with no call out", w.pings)
	}
	w.wait(time.Second, w.Use)
	if !w.Status().Silent {
		t.Fatal("it left a call and its pings unanswered, and is not silent")
	}
	w.wait(watchFor+tick, nothing)
	w.pings = 0
	w.wait(time.Second, nothing)
	if w.pings != 0 || w.Status().Silent {
		t.Fatalf("long after the call: %d pings, and it is %+v", w.pings, w.Status())
	}
}

func TestBusyLapsesAndEndsWithTheProcess(t *testing.T) {
	w := newWatched(true)
	w.Heard(w.now, Health{}, true)
	if !w.Status().Busy {
		t.Fatal("it said that it is busy")
	}
	w.wait(busyFor+tick, func() { w.Heard(w.now, Health{}, false) })
	if w.Status().Busy {
		t.Fatal("its word has not lapsed")
	}
	w.Heard(w.now, Health{}, true)
	if !w.Refused(w.now) || w.Refused(w.now) {
		t.Fatal("only the first refusal is news")
	}
	if status := w.Status(); status.Busy || !status.Silent {
		t.Fatalf("with its port closed it is %+v", status)
	}
}
