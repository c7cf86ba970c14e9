package partition

import (
	"fmt"
	"testing"
	"time"
	"unsafe"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/call"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

func (g *group) claiming(a *v1.Attempt, subject string) *v1.ClaimRequest {
	return &v1.ClaimRequest{Attempt: a, ClaimId: g.unique(), Provider: "hotel", Intent: &v1.Intent{Kind: "room", Subject: subject}}
}

// bookTrip finishes a step of n effects, and returns their tokens.
func (g *group) bookTrip(n int) (tokens []string) {
	a := g.begin("trip", g.unique(), time.Minute)
	claims := g.sendMany(n, func(int) any { return g.claiming(a, g.unique()) })
	g.await(claims...)
	for _, c := range claims {
		tokens = append(tokens, c.result.GetClaim().Claim.Token)
	}
	g.await(g.sendMany(n, func(i int) any { return &v1.CommitRequest{Attempt: a, Token: tokens[i]} })...)
	g.do(&v1.FinishRequest{Attempt: a})
	return tokens
}

func TestANewLeaderReplaysAWideTaskInSteps(t *testing.T) {
	g := newGroup(t)
	const attempts = 10 * replayedPerStep
	g.await(g.sendMany(attempts, func(i int) any { return g.beginning("wide", fmt.Sprint(i), time.Minute) })...)
	p := g.leader().partition
	p.Follow()
	p.Lead(1, nil)
	for before := 0; !p.lead.replayStep(); before = p.lead.leases.Live() {
		if began := p.lead.leases.Live() - before; began > replayedPerStep {
			t.Fatalf("one step began %d leases", began)
		}
	}
	if p.lead.leases.Live() != attempts {
		t.Errorf("%d attempts have leases", p.lead.leases.Live())
	}
}

func TestAWideTaskIsSavedBeforeItsChangesPileUp(t *testing.T) {
	g := newGroup(t)
	g.await(g.sendMany(15_000, func(i int) any { return g.beginning("wide", fmt.Sprint(i), time.Minute) })...)
	for _, m := range g.members {
		if saves := m.partition.tasks.Saves(); saves < 3 {
			t.Errorf("member %d saved %d times", m.id, saves)
		}
	}
}

func TestTheCancellationsOfACloseWaitForNoTick(t *testing.T) {
	g := newGroup(t)
	const effects = 50
	tokens, leader := g.bookTrip(effects), g.leader()
	closing := &wire.Review_Close{Close: &v1.CloseTaskRequest{Task: "trip", Cancel: true}}
	leader.replica.Serve(call.For(wire.ForReview(namespace, &wire.Review{Kind: closing})))
	began := g.now
	for i := range effects {
		g.until("a cancellation is offered", func() bool { return len(leader.offers) > i })
		token := leader.offers[i].Token
		if len(leader.offers) > i+1 || token != tokens[effects-1-i] {
			t.Fatalf("cancellation %d is out of turn", i)
		}
		settlement := chores.Settlement(&v1.Finding{Task: "trip", Token: token, Outcome: v1.Outcome_OUTCOME_CANCELLED})
		leader.replica.Serve(call.For(&wire.Command{Namespace: namespace, Kind: &wire.Command_Settlement{Settlement: settlement}}))
	}
	if each := (g.now - began) / effects; each > 5*time.Millisecond {
		t.Errorf("each cancellation took %v", each)
	}
}

func TestAFreedSlotReachesItsWaiterInTheSameRound(t *testing.T) {
	g := newGroup(t)
	holder := g.begin("trip", "holder", time.Minute)
	token := g.do(g.claiming(holder, "suite")).GetClaim().Claim.Token
	claim := g.claiming(g.begin("trip", "waiter", time.Minute), "suite")
	claim.WaitMs = 60_000
	waiter := g.send(claim)
	g.until("it is parked", func() bool { return waiter.Unpark != nil })
	g.do(&v1.FailRequest{Attempt: holder, Token: token, Declined: true})
	if !waiter.result.GetClaim().GetGranted() {
		t.Errorf("when the slot's release is answered, its waiter has %v", waiter.result)
	}
}

func TestACrowdThatListsOneTaskGetsCopiesOfOnePageUntilTheTaskChanges(t *testing.T) {
	g := newGroup(t)
	g.bookTrip(leastKeptEffects)
	crowd := g.sendMany(2000, func(int) any { return &v1.ListEffectsRequest{Task: "trip"} })
	later := g.send(&v1.ListEffectsRequest{Task: "trip", AfterSeq: 1})
	g.await(crowd[:3]...)
	first, second := crowd[1].result.GetListEffects().Effects[0].Claim, crowd[2].result.GetListEffects().Effects[0].Claim
	if unsafe.StringData(first.Token) != unsafe.StringData(second.Token) {
		t.Error("the page was made twice")
	}
	if first.Reset(); second.Token == "" {
		t.Error("a change to one answer shows in others")
	}
	g.bookTrip(1)
	last := crowd[len(crowd)-1]
	if last.answered() {
		t.Fatal("the crowd was answered without a rest")
	}
	g.await(last, later)
	whole, rest := len(last.result.GetListEffects().Effects), len(later.result.GetListEffects().Effects)
	if whole != leastKeptEffects+1 || rest != leastKeptEffects {
		t.Errorf("after one more effect, the list has %d, and %d after the first", whole, rest)
	}
	g.run(20 * time.Millisecond)
	if g.leader().partition.lead.lastPage.page != nil {
		t.Error("a page is kept that nobody waits for")
	}
}

func TestTheOffersOfAWideTasksDoubtsShareTheirReads(t *testing.T) {
	g := newGroup(t)
	const doubts = 1000
	g.do(&v1.SetTaskRequest{Task: "trip", Gate: v1.Gate_GATE_STEP})
	a, leader := g.begin("trip", "s", time.Minute), g.leader()
	g.await(g.sendMany(doubts, func(int) any { return g.claiming(a, g.unique()) })...)
	g.do(&v1.ReleaseRequest{Attempt: a})
	g.bookTrip(2 * doubts)
	g.emptyCaches()
	for _, offer := range leader.offers {
		leader.partition.lead.Claim(ledger.Key{Namespace: namespace, Name: "trip"}, offer.Token)
	}
	if reads := leader.readsOnLoop; len(leader.offers) != doubts || reads == 0 || reads > doubts/20 {
		t.Errorf("%d offers took %d reads", len(leader.offers), reads)
	}
}

func TestAReportWithOnlyATokenHasItsTaskLoadedBesideTheLoop(t *testing.T) {
	g := newGroup(t)
	token := g.bookTrip(1)[0]
	g.emptyCaches()
	claim := g.do(&v1.ReportRequest{Token: token, Outcome: v1.Report_REPORT_ENDED}).GetReport().Claim
	if claim.Task != "trip" || !claim.Ended || g.leader().readsOnLoop > 0 {
		t.Errorf("%d reads on the loop found %v", g.leader().readsOnLoop, claim)
	}
}

func TestALeaderHasRoomForMoreFindingsOnlyWhileItsWritesLandPromptly(t *testing.T) {
	g := newGroup(t)
	leader := g.leader()
	g.begin("first", "s", time.Minute)
	if !leader.replica.CommitsPromptly() {
		t.Error("a calm leader has no room")
	}
	leader.cutOff = true
	late := g.send(g.beginning("second", "s", time.Minute))
	g.run(20 * time.Millisecond)
	if leader.replica.CommitsPromptly() {
		t.Error("it has room while a write waits")
	}
	leader.cutOff = false
	g.await(late)
	if leader.replica.CommitsPromptly() {
		t.Error("it has room just after a slow write")
	}
}
