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
		w.Suspect(w.now, &w.own)
	})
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

func TestHowSoonAQuietNeighbourIsSuspected(t *testing.T) {
	const ms, never = time.Millisecond, 0
	for name, c := range map[string]struct {
		want   time.Duration
		before func(w *watched)
	}{
		"calm":            {40 * ms, func(w *watched) { w.talk(historySpan, loaded) }},
		"a short history": {never, func(w *watched) { w.talk(historySpan/2, loaded) }},
		"idle":            {never, func(w *watched) { w.talk(historySpan, Health{}) }},
		"resting":         {never, func(w *watched) { w.talk(historySpan, Health{Load: RestingLoad}) }},
		"overloaded":      {never, func(w *watched) { w.talk(historySpan, Health{Load: 1000, Strained: true}) }},
		"its judge is overloaded": {never, func(w *watched) {
			w.talk(historySpan, loaded)
			w.own.Strained = true
		}},
		"its judge has run a little late": {70 * ms, func(w *watched) {
			w.talk(historySpan, loaded)
			w.own.RanLate(w.now, 20*ms)
		}},
		"its judge has run very late": {never, func(w *watched) {
			w.talk(historySpan, loaded)
			w.own.RanLate(w.now, 60*ms)
		}},
		"a long round trip": {130 * ms, func(w *watched) {
			w.roundTrip = 40 * ms
			w.talk(historySpan, loaded)
		}},
		"it has been late": {never, func(w *watched) {
			w.talk(historySpan/2, loaded)
			w.hush(100 * ms)
			w.talk(historySpan, loaded)
		}},
		"it was late long ago": {40 * ms, func(w *watched) {
			w.talk(historySpan/2, loaded)
			w.hush(100 * ms)
			w.talk(2*historySpan, loaded)
		}},
		"just back from an outage": {never, func(w *watched) {
			w.talk(historySpan, loaded)
			w.hush(2 * longestStutter)
			w.talk(historySpan/2, loaded)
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
	w.talk(historySpan, loaded)
	for _, probation := range []time.Duration{leastProbation, 2 * leastProbation, 4 * leastProbation} {
		if w.hush(300*time.Millisecond) == 0 {
			t.Fatalf("it is not suspected before its probation of %v", probation)
		}
		w.talk(probation/2, loaded)
		if w.hush(300*time.Millisecond) != 0 {
			t.Fatalf("it is suspected during its probation of %v", probation)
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

func TestAnEarlyPingDoesNotBringSilenceSooner(t *testing.T) {
	w := newWatched(true)
	w.talk(historySpan, loaded)
	w.hush(PingEvery + answerWithin)
	if status := w.Status(); status.Silent || !status.Suspected {
		t.Fatalf("it is %+v", status)
	}
}
