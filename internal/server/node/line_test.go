package node

import (
	"testing"
	"time"
)

// run offers the line a task every 50 µs for some seconds, and returns how many passed in the last.
// Writes queue for 30 ms while more than room tasks a second pass, and otherwise for usualMs.
// The node does 1,000 writes in each gauge, and could do able.
func (l *line) run(now *time.Duration, seconds, room, usualMs, able int) (passed int) {
	for gauge, lately := 0, 0; gauge < 10*seconds; gauge++ {
		backlog := 10 * usualMs
		if 10*lately > room {
			backlog = 300
		}
		lately = 0
		for end := *now + gaugeEvery; *now < end; *now += 50 * time.Microsecond {
			if l.weigh(*now, backlog); l.admit(*now) {
				lately++
			}
		}
		l.gauge(1000, able, calmDelay)
		if gauge >= 10*(seconds-1) {
			passed += lately
		}
	}
	return passed
}

func TestLineFollowsTheRoomThatIsLeft(t *testing.T) {
	var l line
	var now time.Duration
	for _, room := range []int{5000, 1000, 8000} {
		if got, want := l.run(&now, 8, room, 1, 1000), room; got < want*3/4 || got > want*5/4 {
			t.Errorf("with room for %d a second, %d passed", room, got)
		}
	}
}

func TestLineMovesOnANodeThatIsNeverCalm(t *testing.T) {
	for usualMs, want := range map[int][2]int{8: {crawlRate, 5000}, 30: {leastLineRate, leastLineRate + 1}} {
		var l line
		var now time.Duration
		if got := l.run(&now, 8, 5000, usualMs, 1000); got < want[0] || got > want[1] {
			t.Errorf("with writes taking %d ms, %d passed", usualMs, got)
		}
	}
}

func TestLineTakesTheRoomOfANodeThatIsHalfIdleThoughNotCalm(t *testing.T) {
	var l line
	var now time.Duration
	if got := l.run(&now, 12, 8000, 8, 5000); got < 6000 || got > 10000 {
		t.Errorf("with room for 8000 a second, %d passed", got)
	}
}
