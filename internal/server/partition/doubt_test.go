package partition

import (
	"strings"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/clock"
	"intentledger/internal/server/ledger"
)

const tenDays = 240 * time.Hour

func TestNoLimitIsAskedWhileTheClocksDisagreeOnThePeriod(t *testing.T) {
	g := newGroup(t)
	for _, g.doubt = range []clock.Doubt{{Ahead: tenDays}, {Behind: tenDays}} {
		claim := g.send(&v1.ClaimRequest{
			Attempt: g.begin(g.unique(), "pay", testLease), ClaimId: "c", Provider: "bank",
			Intent: &v1.Intent{Kind: "room"}, Amount: 300, Accounts: []string{"card"},
		})
		g.until("it is answered", func() bool { return claim.replied })
		if !strings.Contains(claim.result.GetError().GetMessage(), "clocks disagree") {
			t.Errorf("it is answered %v", claim.result)
		}
	}
}

func TestADeadlineWaitsForTheEarlierOfTwoClocks(t *testing.T) {
	g := newGroup(t)
	g.doubt.Ahead = tenDays
	inAnHour := g.leader().UnixMs() - (tenDays - time.Hour).Milliseconds()
	g.do(&v1.SetTaskRequest{Task: "trip", Deadline: &v1.Deadline{AtMs: inAnHour, Requires: []*v1.Intent{{Kind: "payment"}}}})
	g.emptyCaches()
	overdue := func() bool {
		g.leader().partition.lead.proposeUpkeep(ledger.Key{Namespace: namespace, Name: "trip"}, nil, nil)
		g.run(2 * sweepEvery)
		return len(g.do(&v1.GetTaskRequest{Task: "trip"}).GetGetTask().Overdue) > 0
	}
	if overdue() {
		t.Error("it is overdue by the later clock")
	}
	if g.doubt.Ahead = 0; !overdue() {
		t.Error("it is not overdue, though that clock has proved right")
	}
}
