package host

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestReopeningEndsUnlessItHelps(t *testing.T) {
	for name, c := range map[string]struct {
		gap       time.Duration
		findsMore bool
		want      int
	}{
		"nothing is found":        {time.Second, false, maxFruitlessOpenings},
		"there is no end of it":   {time.Second, true, maxOpenings},
		"it is now and then only": {2 * healthyAfter, false, 1000},
	} {
		var r reopenings
		allowed := 0
		for now := time.Now(); allowed < 1000 && r.count(now) == nil; now = now.Add(c.gap) {
			allowed++
			if c.findsMore {
				r.fruitless = 0
			}
		}
		if allowed != c.want {
			t.Errorf("%s: %d openings, want %d", name, allowed, c.want)
		}
	}
}

func TestAFailedReadIsAnErrorButABugStillPanics(t *testing.T) {
	err := catchFailure(func() error { panic(fmt.Errorf("read: %w", syscall.EIO)) })
	if !errors.Is(err, syscall.EIO) || strings.Contains(err.Error(), "goroutine") {
		t.Errorf("got %v", err)
	}
	defer func() {
		if recover() == nil {
			t.Error("a bug was hidden")
		}
	}()
	_ = catchFailure(func() error { return []error{}[len(t.Name())] })
}

func breakAnInvariant() error { panic(errors.New("two effects in one slot")) }

func TestABrokenInvariantKeepsItsStack(t *testing.T) {
	if err := catchFailure(breakAnInvariant); !strings.Contains(fmt.Sprint(err), "host.breakAnInvariant") {
		t.Errorf("got %v", err)
	}
}
