package host

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestALoopGoesOnWhileOneOfItsCallsHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r relay
		thaw, passes, returned := make(chan struct{}), make(chan int, 3), make(chan struct{})
		go func() {
			defer close(returned)
			r.run(func() {
				for i, call := range []func(){func() {}, func() { <-thaw }, func() {}} {
					r.call(call)
					passes <- i
				}
			})
		}()
		for _, step := range []struct {
			after  time.Duration
			passes int
		}{{relieveAfter, 1}, {time.Millisecond, 3}} {
			time.Sleep(step.after)
			r.relieve()
			if synctest.Wait(); len(passes) != step.passes {
				t.Fatalf("the loop has made %d passes, and should have made %d", len(passes), step.passes)
			}
		}
		select {
		case <-returned:
			t.Fatal("the disk could have been closed during the call")
		default:
		}
		close(thaw)
		<-returned
	})
}

func crashInALoop() { panic("a bug") }

func TestAPanicOfARelayedLoopSaysWhereItWas(t *testing.T) {
	defer func() {
		if cause := fmt.Sprint(recover()); !strings.Contains(cause, "a bug") || !strings.Contains(cause, "crashInALoop") {
			t.Errorf("the panic was %q", cause)
		}
	}()
	new(relay).run(crashInALoop)
}
