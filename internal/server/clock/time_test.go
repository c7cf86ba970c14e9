package clock

import (
	"testing"
	"time"

	"intentledger/internal/server/wire"
)

func TestAStartWithASlowClockThatIsOutvotedAtOnceRestartsNoRetention(t *testing.T) {
	const closedMs, nowMs, behindMs = 1 << 40, 1<<40 + 60_000, 8 * 24 * 3_600_000
	k := NewKeeper(Reading{WallMs: nowMs - behindMs, Uptime: time.Second}, &wire.SeenTime{FromMs: closedMs, NowMs: nowMs})
	for pass := range 3 {
		var heard []uint64
		if pass > 0 {
			heard = []uint64{2, 3}
		}
		for _, peer := range heard {
			k.Hear(&wire.Envelope{From: peer, WallMs: nowMs, Ping: true, Clock: &wire.ClockWord{AgreedMs: nowMs, Confirmed: true, SeenFromMs: closedMs}})
		}
		k.Vote(heard, 2)
		k.Count(time.Second)
	}
	if passed := PassedMs(k.Seen, closedMs); passed != nowMs-closedMs {
		t.Errorf("of %d ms that its peers saw pass, %d count", nowMs-closedMs, passed)
	}
}
