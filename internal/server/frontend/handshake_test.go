package frontend

import (
	"slices"
	"testing"
	"time"
)

func TestHandshakesGoInOrderUntilTheLineIsLong(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		passedAt        time.Duration
		served, refused []int
	}{
		"a short line":      {900 * ms, []int{0, 1, 2}, nil},
		"a long line":       {1050 * ms, []int{2, 1, 0}, nil},
		"a hopeless waiter": {longestTurnWait + 50*ms, []int{2, 1}, []int{0}},
	} {
		var line turns
		began := time.Now()
		line.take()
		waiters := []<-chan bool{line.ask(began), line.ask(began.Add(100 * ms)), line.ask(began.Add(200 * ms))}
		var served, refused []int
		for range len(c.served) + 1 {
			line.pass(began.Add(c.passedAt))
			for i, waiter := range waiters {
				if len(waiter) == 0 {
					continue
				}
				if <-waiter {
					served = append(served, i)
				} else {
					refused = append(refused, i)
				}
			}
		}
		if !slices.Equal(served, c.served) || !slices.Equal(refused, c.refused) || line.taken {
			t.Errorf("%s: %v were served and %v refused, and the turn is still taken: %v", name, served, refused, line.taken)
		}
	}
}
