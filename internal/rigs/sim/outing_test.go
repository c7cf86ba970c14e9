package sim

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

func TestSeedsWithOutings(t *testing.T) {
	t.Parallel()
	counts := map[string]int{}
	for r := range Sweep(firstSeedWithOutings, *seeds/4, Options{}) {
		if r.Failure != nil {
			t.Fatal(Explain(r.Seed, Options{}, 40))
		}
		for what, n := range r.Counts {
			counts[what] += n
		}
	}
	for _, what := range []string{
		"a call of a turn is granted", "a call waits for its wave", "a call of a turn is WITHHELD",
		"a charge is approved", "an approval is STALE", "a yes after a no", "no finish without the paused charge", "audited",
	} {
		if counts["outing: "+what] == 0 {
			t.Errorf("this never happened: %s", what)
		}
	}
}

// Only one random outing in 40 comes to this, so it is staged.
func TestAnApprovedCallIsStaleOnceItsRoomHasChanged(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		o := &outing{kiosk: &kiosk{world: s.world, tickets: map[string]*ticket{}}, task: s.unique("outing")}
		s.ask(&v1.SetProviderRequest{Name: kioskName, ChoreTimeoutMs: 600})
		s.spawn("worker "+kioskName, o.work)
		o.runStep(s.actor, "plan", nil, guide.plan)
		o.runStep(s.actor, "pay", o.lastQuestion, func(g guide) bool {
			const stale = "outing: a call of a turn is STALE"
			switch {
			case s.result.Counts[stale] > 0:
				g.done = true
			case g.question == nil:
				g.askPerson()
			default:
				calls := []*v1.TurnCall{{Id: payForOuting.id(), Claim: g.claimFor(payForOuting)}}
				opened := g.send(&v1.OpenTurnRequest{Attempt: g.attempt, RequestId: g.unique("turn"), Seen: g.seen, Approval: g.question.id, Calls: calls}).GetOpenTurn()
				if opened.GetPasses() {
					o.runStep(g.actor, "change", nil, guide.changeRoom)
					s.expect(!g.makeCall(g.actor, &sentTurn{id: opened.Turn, question: g.question}, payForOuting), "the old room's charge was made")
				}
			}
			s.expect(s.now < 2*time.Minute, "no call of a turn is STALE")
			return false
		})
	})
}

func (o *outing) lastQuestion() *question {
	if len(o.questions) == 0 {
		return nil
	}
	return o.questions[len(o.questions)-1]
}
