package sim

import (
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	us = time.Microsecond
	ms = time.Millisecond
)

// world is all the state of one run.
type world struct {
	Options
	shape
	dice
	*agenda

	machines []*machine
	network
	nemesis
	history *history
	model   *model

	actors    []*actor
	providers []*provider
	promises  *promises
	firm
	tourism
	till   *till           // nil unless the run has bills
	hostel *hostel         // nil unless it has stays
	books  *bookkeeper     // nil unless it has a feed
	period time.Duration   // The namespace's retention, once it has been asked for.
	pair   *pair           // nil unless it has a standby
	relays []*workersRelay // empty unless it has those
	office
	restoration
	witnesses
	clocks

	result Result
	ended  bool

	// turningOff names an index that the help desk has asked to turn off, unless that was answered before any move.
	turningOff string
}

func newWorld(seed uint64, o Options) *world {
	w := &world{Options: o, agenda: &agenda{}, dice: dice{rand.New(rand.NewPCG(seed, 0x51b))}, result: Result{Seed: seed, Counts: map[string]int{}}}
	w.shape = drawShape(w.dice)
	w.closes = seed%3 == 0 || hasRetention(seed) // A closed task stops early, so most runs leave theirs open.
	w.rejoins = seed%2 == 1
	w.touring = seed%4 >= 2 && !hasRetention(seed) // The audits of tours, bills and outings read their whole tasks.
	w.crowded = hasCrowds(seed)
	if hasStays(seed) {
		w.shapeForStays()
	}
	if hasStandby(seed) {
		w.shapeForStandby()
	}
	if hasSites(seed) {
		w.sites = 3
	}
	if hasLateAnswers(seed) {
		w.shapeForLateAnswers()
	}
	if hasSickness(seed) {
		w.shapeForSickness()
	}
	if hasFullDisks(seed) {
		w.shapeForFullDisks(seed)
	}
	if hasWitnesses(seed) {
		w.shapeForWitnesses()
	}
	if hasRelays(seed) {
		w.shapeForRelays()
	}
	if o.Length != 0 {
		w.length = o.Length
	}
	w.network = newNetwork()
	w.history, w.model, w.promises = newHistory(w), newModel(w), newPromises(w)
	w.providers = newProviders(w)
	w.orders = map[string]*order{}
	return w
}

// play runs a story, and then the healing and the audit that end every run.
func (w *world) play(story func(*actor)) (result Result) {
	defer func() {
		if cause := recover(); cause != nil {
			w.result.Failure = failureOf(cause)
			w.tracef("FAILED", "%v", w.result.Failure)
		}
		for _, a := range w.actors {
			a.stop()
		}
		w.result.Elapsed = w.now
		result = w.result
	}()
	w.tracef("shape", "%v", &w.shape)
	w.spawn("auditor", func(a *actor) {
		story(a)
		a.heal()
		a.audit()
		if a.copies != nil {
			a.restoreAllDisks()
			a.auditBooksAfterRestore()
		}
		if a.epilogue != nil {
			a.epilogue(a)
		}
		w.ended = true
	})
	for !w.ended {
		w.step()
	}
	return
}

// failureOf must be called while the panic's stack still stands.
func failureOf(cause any) *Failure {
	if f, ok := cause.(*Failure); ok {
		return f
	}
	return &Failure{checkPanic, fmt.Sprintf("%v\n%s", cause, debug.Stack())}
}

// fail ends the run.
func (w *world) fail(check, format string, args ...any) {
	panic(&Failure{check, sprintf(format, args...)})
}

func (w *world) count(what string) { w.result.Counts[what]++ }

func (w *world) fingerprint(data []byte) {
	w.result.Fingerprint = (w.result.Fingerprint^xxhash.Sum64(data))*0x9e3779b97f4a7c15 + uint64(w.now)
}

// dice is the run's only source of chance.
type dice struct{ *rand.Rand }

func (d dice) chance(p float64) bool { return p > 0 && d.Float64() < p }

func (d dice) between(lo, hi time.Duration) time.Duration {
	return lo + time.Duration(d.Int64N(int64(hi-lo)+1))
}

// around draws from half of t to one and a half times t.
func (d dice) around(t time.Duration) time.Duration { return d.between(t/2, t*3/2) }

func pick[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }
