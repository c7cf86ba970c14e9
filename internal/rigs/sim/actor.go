package sim

import (
	"iter"
	"time"
)

// actor is a client's thread of control. It is a coroutine, so its code reads from top to
// bottom, and yet only one thing in the world runs at a time.
type actor struct {
	*world
	name   string
	yield  func(struct{}) bool
	resume func() (struct{}, bool)
	stop   func()
}

// dismissed unwinds an actor that is still waiting when the run ends.
type dismissed struct{}

func (w *world) spawn(name string, life func(*actor)) {
	a := &actor{world: w, name: name}
	a.resume, a.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if cause := recover(); cause != nil && cause != (dismissed{}) {
				panic(failureOf(cause))
			}
		}()
		a.yield = yield
		life(a)
	})
	w.actors = append(w.actors, a)
	w.after(0, a.wake)
}

// wait returns after an event has called wake, which must happen once for each wait.
func (a *actor) wait() {
	if !a.yield(struct{}{}) {
		panic(dismissed{})
	}
}

func (a *actor) wake() { a.resume() }

func (a *actor) sleep(d time.Duration) {
	a.after(d, a.wake)
	a.wait()
}

// demand waits until missing returns nothing, and fails the run if that takes too long.
func (a *actor) demand(within time.Duration, missing func() string) {
	for began := a.now; ; a.sleep(min(5*ms+(a.now-began)/16, within/50)) {
		what := missing()
		if what == "" {
			return
		}
		if a.now-began > within {
			a.fail(checkProgress, "after %v, %s\n%s", within, what, a.describeReplicas())
		}
	}
}
