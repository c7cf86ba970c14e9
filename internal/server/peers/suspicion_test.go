package peers

import (
	"testing"
	"time"
)

var loaded = Health{Load: 1000}

// talk has the peer send five envelopes in each tick, and answer each timed ping after its round trip.
func (w *watched) talk(d time.Duration, health Health) {
	w.wait(d, func() {
		for range 5 {
			w.Heard(w.now, health, false)
		}
		if w.now-w.timedAt >= w.roundTrip {
			w.Answered(w.now)
		}
		w.own.RanLate(w.now, 0)
		w.Suspect(w.now, &w.own)
	})
}

// slowEvery has a round trip take 50 ms a number of times, each followed by some calm.
func (w *watched) slowEvery(calm time.Duration, times int) {
	w.talk(shortestHistory, loaded)
	for range times {
		w.roundTrip = 50 * time.Millisecond
		w.talk(time.Second, loaded)
		w.roundTrip = 0
		w.talk(calm, loaded)
	}
}

// hush has the peer say nothing for a while. It returns how soon it was suspected, or 0.
func (w *watched) hush(d time.Duration) (after time.Duration) {
	began := w.now
	w.wait(d, func() {
		if w.Suspect(w.now, &w.own) {
			after = w.now - began
		}
	})
	return after
}

func TestAPeerThatFallsSilentIsAnnouncedOnceWhetherOrNotItWasSuspected(t *testing.T) {
	for _, health := range []Health{loaded, {}} {
		w := newWatched(true)
		w.talk(shortestHistory, health)
		announced := 0
		w.wait(time.Second, func() {
			w.Suspect(w.now, &w.own)
			if w.Announce() {
				announced++
			}
		})
		if announced != 1 {
			t.Errorf("at a load of %d, it was announced %d times", health.Load, announced)
		}
	}
}

func TestHowSoonAQuietNeighbourIsSuspected(t *testing.T) {
	const ms, never = time.Millisecond, 0
	for name, c := range map[string]struct {
		want   time.Duration
		before func(w *watched)
	}{
		"calm":            {40 * ms, func(w *watched) { w.talk(shortestHistory, loaded) }},
		"a short history": {130 * ms, func(w *watched) { w.talk(3*time.Second, loaded) }},
		"idle":            {never, func(w *watched) { w.talk(shortestHistory, Health{}) }},
		"resting":         {never, func(w *watched) { w.talk(shortestHistory, Health{Load: RestingLoad}) }},
		"overloaded":      {130 * ms, func(w *watched) { w.talk(shortestHistory, Health{Load: 1000, Strained: true}) }},
		"its judge is overloaded": {130 * ms, func(w *watched) {
			w.talk(shortestHistory, loaded)
			w.own.Strained = true
		}},
		"its judge has run a little late": {70 * ms, func(w *watched) {
			w.talk(shortestHistory, loaded)
			w.own.RanLate(w.now, 20*ms)
		}},
		"its judge has run very late": {190 * ms, func(w *watched) {
			w.talk(shortestHistory, loaded)
			w.own.RanLate(w.now, 60*ms)
		}},
		"it was slow once, 7 s ago": {40 * ms, func(w *watched) { w.slowEvery(7*time.Second, 1) }},
		"it is slow every 7 s":      {160 * ms, func(w *watched) { w.slowEvery(7*time.Second, 3) }},
		"it has lost that habit": {40 * ms, func(w *watched) {
			w.slowEvery(7*time.Second, 3)
			w.talk(shortestHistory, loaded)
		}},
		"a long round trip": {130 * ms, func(w *watched) {
			w.roundTrip = 40 * ms
			w.talk(shortestHistory, loaded)
		}},
		"it was late 3 s ago": {180 * ms, func(w *watched) {
			w.talk(2*time.Second, loaded)
			w.hush(110 * ms)
			w.talk(3*time.Second, loaded)
		}},
		"it was late 10 s ago": {40 * ms, func(w *watched) {
			w.talk(2*time.Second, loaded)
			w.hush(110 * ms)
			w.talk(shortestHistory, loaded)
		}},
		"it was cut off for a second, 3 s ago": {40 * ms, func(w *watched) {
			w.talk(shortestHistory, loaded)
			w.hush(time.Second)
			w.talk(3*time.Second, loaded)
		}},
		"idle, but its judge's leaders need it": {40 * ms, func(w *watched) {
			w.own.Load = leastLoad
			w.talk(shortestHistory, Health{})
		}},
		"just restarted": {130 * ms, func(w *watched) {
			w.talk(shortestHistory, loaded)
			w.Refused(w.now)
			w.talk(3*time.Second, loaded)
		}},
		"just back from an outage": {40 * ms, func(w *watched) {
			w.talk(shortestHistory, loaded)
			w.hush(2 * longestStutter)
			w.talk(3*time.Second, loaded)
		}},
	} {
		w := newWatched(true)
		c.before(w)
		if got := w.hush(time.Second); got != c.want {
			t.Errorf("%s: suspected after %v, want %v", name, got, c.want)
		}
	}
}

func TestEachFalseAlarmDoublesTheProbation(t *testing.T) {
	w := newWatched(true)
	w.talk(shortestHistory, loaded)
	for _, probation := range []time.Duration{leastProbation, 2 * leastProbation, 4 * leastProbation} {
		if w.hush(300*time.Millisecond) == 0 {
			t.Fatalf("it is not suspected before its probation of %v", probation)
		}
		w.Announce()
		w.talk(probation/2, loaded)
		if w.hush(300*time.Millisecond) == 0 {
			t.Fatalf("it is not suspected during its probation of %v", probation)
		}
		w.talk(probation-tick, loaded)
		if !w.Status().Unsteady {
			t.Fatalf("a stutter did not renew its probation of %v", probation)
		}
		w.talk(2*tick, loaded)
		if w.Status().Unsteady {
			t.Fatalf("its probation outlasts %v", probation)
		}
	}
}

func TestASuspicionThatReplacedNobodyOnlyRaisesThePatienceForAWhile(t *testing.T) {
	w := newWatched(true)
	w.talk(shortestHistory, loaded)
	first := w.hush(60 * time.Millisecond)
	w.talk(time.Second, loaded)
	second := w.hush(60 * time.Millisecond)
	w.talk(8*time.Second, loaded)
	if first == 0 || second != 0 || w.Status().Unsteady {
		t.Fatalf("it was suspected after %v and then after %v, and is %+v", first, second, w.Status())
	}
	if got := w.hush(time.Second); got != first {
		t.Fatalf("in the end it is suspected after %v, want %v", got, first)
	}
}

func TestAnEarlyPingDoesNotBringSilenceSooner(t *testing.T) {
	w := newWatched(true)
	w.talk(shortestHistory, loaded)
	w.hush(PingEvery + answerWithin)
	if status := w.Status(); status.Silent || !status.Suspected {
		t.Fatalf("it is %+v", status)
	}
}
