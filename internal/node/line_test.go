package node

import (
	"testing"
	"time"
)

// run offers the line a task every 50 µs for some seconds, and returns how many passed in the last.
// Writes queue for 30 ms while more than room tasks a second pass, and otherwise for usualMs.
func (l *line) run(now *time.Duration, seconds, room, usualMs int) (passed int) {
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
		l.gauge(1000, calmDelay)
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
		if got, want := l.run(&now, 8, room, 1), room; got < want*3/4 || got > want*5/4 {
			t.Errorf("with room for %d a second, %d passed", room, got)
		}
	}
}

func TestLineMovesOnANodeThatIsNeverCalm(t *testing.T) {
	for usualMs, want := range map[int][2]int{8: {crawlRate, 5000}, 30: {leastLineRate, leastLineRate + 1}} {
		var l line
		var now time.Duration
		if got := l.run(&now, 8, 5000, usualMs); got < want[0] || got > want[1] {
			t.Errorf("with writes taking %d ms, %d passed", usualMs, got)
		}
	}
}
