package partition

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/clock"
)

// An outOfReachHost has all accounts in another partition, which never answers.
type outOfReachHost struct{ partitionHost }

func (outOfReachHost) Routes() []*v1.Route { return []*v1.Route{{Partition: 2}} }

func TestNoTimeIsServedWhileAClaimWaitsForASilentAccount(t *testing.T) {
	g := newGroup(t)
	p := g.leader().partition
	p.host = outOfReachHost{partitionHost{member: g.leader()}}
	from := g.leader().UnixMs()
	servedAfter := func(d time.Duration) time.Duration {
		g.run(d)
		return time.Duration(clock.PassedMs(p.lead.timeServed(), from)) * time.Millisecond
	}
	g.send(&v1.ClaimRequest{
		Attempt: g.begin("trip", "pay", time.Hour), ClaimId: g.unique(), Provider: "bank", Intent: &v1.Intent{Kind: "payment"}, Amount: 300,
		Terms: &v1.Terms{Purpose: v1.Purpose_PURPOSE_CHARGE, Currency: "usd"}, Accounts: []string{"card"}, WaitMs: 20_000,
	})
	if served := servedAfter(20 * time.Second); served > 2*time.Second {
		t.Errorf("%v of the wait count", served)
	}
	if served := servedAfter(20 * time.Second); served < 8*time.Second {
		t.Errorf("only %v of the next 20 s count", served)
	}
}
