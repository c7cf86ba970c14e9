package clock

import (
	"testing"
	"time"
)

// clockBench is a node of which only the clock runs.
type clockBench struct {
	t          *testing.T
	neighbours int
	agreed     Offset
	now        time.Duration
	unixMs     int64
}

const benchEpoch = 1_800_000_000 * time.Second

func newClockBench(t *testing.T, neighbours int, ownError time.Duration) *clockBench {
	return &clockBench{t: t, neighbours: neighbours, agreed: OffsetOf((benchEpoch + ownError).Milliseconds(), 0)}
}

func (b *clockBench) readClock(wallMs int64) { b.unixMs = b.agreed.UnixMs(wallMs, b.now) }

// pass lets a while go by, and hears the first neighbours, whose clocks are off by so much.
func (b *clockBench) pass(ownError time.Duration, heard ...time.Duration) {
	b.now += 4 * time.Second
	var offsets []Offset
	for _, off := range heard {
		offsets = append(offsets, OffsetOf((benchEpoch+b.now+off).Milliseconds(), b.now))
	}
	wallMs := (benchEpoch + b.now + ownError).Milliseconds()
	b.agreed = b.agreed.Vote(OffsetOf(wallMs, b.now), offsets, b.neighbours)
	b.readClock(wallMs)
}

func (b *clockBench) isOffBy(want time.Duration, when string) {
	b.t.Helper()
	if got := time.Duration(b.unixMs)*time.Millisecond - benchEpoch - b.now; got != want {
		b.t.Errorf("%s, the node's time is off by %v, not %v", when, got, want)
	}
}

func TestOneWrongClockIsOutvoted(t *testing.T) {
	for _, wrong := range []time.Duration{30 * time.Hour, -30 * time.Hour} {
		b := newClockBench(t, 2, 0)
		b.readClock((benchEpoch + wrong).Milliseconds())
		b.isOffBy(0, "in the very pass in which its clock jumps")
		b.pass(wrong, 0, 0)
		b.isOffBy(0, "beside two right clocks")
		b.pass(wrong, 0)
		b.isOffBy(0, "beside one")
		b.pass(wrong)
		b.pass(wrong, 0)
		b.isOffBy(0, "after it was cut off, and hears one again")
		b.pass(0, wrong)
		b.isOffBy(0, "beside one wrong clock")

		b = newClockBench(t, 2, wrong)
		b.pass(wrong, 0, 0)
		b.isOffBy(0, "when it has started with a wrong clock")
	}
}

func TestAClockThatMostAgreeWithIsFollowed(t *testing.T) {
	b := newClockBench(t, 2, 0)
	b.pass(time.Second, 0, 0)
	b.isOffBy(time.Second, "within the tolerance")
	b.pass(time.Hour, time.Hour, 0)
	b.isOffBy(time.Hour, "once a majority has been set forward")

	b = newClockBench(t, 0, 0)
	b.pass(time.Hour)
	b.isOffBy(time.Hour, "in a cluster of one")
}
