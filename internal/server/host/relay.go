package host

import (
	"fmt"
	"iter"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"
)

// relieveAfter is far longer than a call takes that does not wait.
const relieveAfter = 2 * time.Millisecond

// A relay lets a loop make a system call that almost never waits, and go on if it does.
//
// The loop is a coroutine. The goroutine that carries it makes the call, so no thread is woken. If
// that goroutine is held up, a new one carries the loop on.
type relay struct {
	yield    func(call func()) bool // Nil unless the loop is running.
	resume   func() (call func(), ok bool)
	carriers sync.WaitGroup
	calling  atomic.Pointer[time.Time] // Since when the loop has been waiting for a call, or nil.
}

// run returns once the loop and all its calls have.
func (r *relay) run(loop func()) {
	r.resume, _ = iter.Pull(func(yield func(func()) bool) { // It is resumed until it ends.
		r.yield = yield
		defer func() {
			r.yield = nil
			if cause := recover(); cause != nil { // Pull would pass it on without its stack.
				panic(fmt.Sprintf("%v\n\n%s", cause, debug.Stack()))
			}
		}()
		loop()
	})
	r.carriers.Add(1)
	r.carry()
	r.carriers.Wait()
}

// carry must have been counted among the carriers.
func (r *relay) carry() {
	defer r.carriers.Done()
	for call, ok := r.resume(); ok; call, ok = r.resume() {
		since := new(time.Now())
		r.carriers.Add(1) // For a successor.
		r.calling.Store(since)
		call()
		if !r.calling.CompareAndSwap(since, nil) {
			return
		}
		r.carriers.Done()
	}
}

// running is for the loop's own code.
func (r *relay) running() bool { return r.yield != nil }

// call is for the loop. It may return before f has, so f must touch none of the loop's state.
func (r *relay) call(f func()) { r.yield(f) }

// relieve has the loop go on if a call holds it up. Another goroutine must call it regularly.
func (r *relay) relieve() {
	if since := r.calling.Load(); since != nil && time.Since(*since) > relieveAfter && r.calling.CompareAndSwap(since, nil) {
		go r.carry()
	}
}
