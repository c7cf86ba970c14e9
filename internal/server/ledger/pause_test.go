package ledger_test

import (
	"strings"
	"testing"

	"intentledger/internal/server/ledger"
)

func TestATurnIsNotLeftHalfDoneByAnOutage(t *testing.T) {
	for _, downAtFirst := range []bool{true, false} {
		g, down := &randomTrip{script: newScript(newReplica(t, nil))}, downAtFirst
		g.env.Pause = func(_, provider string) ledger.Pause {
			return ledger.Pause{Ms: uint32(5000 * count(down && provider == "bank"))}
		}
		g.say("begin s a")
		opened := g.say("open s/1 T + R room amount=300 + P payment provider=bank amount=300 needs=@room")
		if downAtFirst {
			if !strings.HasPrefix(opened, "fails") || !strings.Contains(opened, "PROVIDER_DOWN") {
				t.Errorf("in an outage the turn %s", opened)
			}
			continue
		}
		g.say("claim s/1 R room amount=300 in=T")
		g.say("commit s/1 R")
		down = true
		if got := g.say("claim s/1 P payment provider=bank amount=300 needs=@room in=T"); !strings.HasPrefix(got, "granted") {
			t.Errorf("once the room is booked, its payment is %s", got)
		}
	}
}
