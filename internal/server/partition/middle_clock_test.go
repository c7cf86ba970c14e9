package partition

import (
	"testing"
	"time"

	"intentledger/internal/server/clock"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

func TestAccountsGoByTheMiddleClockOnlyOnceAllAreHeard(t *testing.T) {
	const nowMs = 1 << 40
	g := newGroup(t)
	for _, c := range []struct {
		heard      []uint64
		neighbours int
		refused    bool
	}{{[]uint64{2}, 1, true}, {[]uint64{2}, 2, true}, {[]uint64{2, 3}, 4, true}, {[]uint64{2, 3}, 2, false}} {
		k := clock.NewKeeper(clock.Reading{WallMs: nowMs, Uptime: time.Second}, nil)
		for _, peer := range c.heard {
			k.Hear(&wire.Envelope{From: peer, WallMs: nowMs + int64(peer)*tenDays.Milliseconds(), Ping: true})
		}
		k.Vote(c.heard, c.neighbours)
		g.doubt = k.Doubt
		desk := accountDesk{p: g.leader().partition}
		if refused := desk.cannotDate(ledger.Ask{Place: ledger.Place{Account: "card"}, Amount: 300}); refused != c.refused {
			t.Errorf("with %d of %d neighbours heard, refused is %v", len(c.heard), c.neighbours, refused)
		}
	}
}
