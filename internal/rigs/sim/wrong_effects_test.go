package sim

import (
	"fmt"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

// The moments of a claim's life at which a clock may go wrong, or come right again.
const (
	beforeTheGrant = iota
	beforeTheDoubt
	beforeTheFailover
	beforeTheCheck
	never
)

// The provider cannot be reached until it has forgotten the key, and its worker then fails the run
// if it repeats the call.
func TestOneWrongClockRepeatsNothingAndHidesNoAge(t *testing.T) {
	t.Parallel()
	clocks := map[string]func(s scene, by time.Duration){
		"the first leader":    func(s scene, by time.Duration) { s.holders(1)[0].wallMs = by.Milliseconds() },
		"the second replica":  func(s scene, by time.Duration) { s.holders(1)[1].wallMs = by.Milliseconds() },
		"the third replica":   func(s scene, by time.Duration) { s.holders(1)[2].wallMs = by.Milliseconds() },
		"the claiming worker": func(s scene, by time.Duration) { s.workerClocks[0] = by },
		"the checking worker": func(s scene, by time.Duration) { s.workerClocks[1] = by },
	}
	for whose, setClock := range clocks {
		for _, by := range []time.Duration{wrongBy, -wrongBy} {
			t.Run(fmt.Sprint(whose, " by ", by), func(t *testing.T) {
				t.Parallel()
				for from := range never {
					for to := from + 1; to <= never; to++ {
						take(t, uint64(from*never+to), set(3, 3, 1), func(s scene) {
							s.abandonACall(func(moment int) {
								switch moment {
								case from:
									setClock(s, by)
								case to:
									setClock(s, 0)
								}
							})
						})
					}
				}
			})
		}
	}
}

func (s scene) abandonACall(at func(moment int)) {
	p, trip, first := s.provider("idempotent"), s.tripIn(1), s.holders(1)[0]
	at(beforeTheGrant)
	g := s.begin(trip, "pay", time.Minute)
	o := s.newOrder(trip, "pay", slot{kind: "payment"}, p)
	token := s.do(g.claimRequest(o)).GetClaim().GetClaim().GetToken()
	p.book(token, o)
	at(beforeTheDoubt)
	s.do(&v1.ReleaseRequest{Attempt: g.attempt})
	doubtedAt := s.now
	listsTheRealAge := func() {
		waiters := s.listWaiting()
		s.expect(len(waiters) == 1, "the list is %v", waiters)
		listed := time.Duration(waiters[0].Claim.AgeMs) * ms
		s.expect((listed-(s.now-doubtedAt)).Abs() < 500*ms, "after %v the claim is listed with %v", s.now-doubtedAt, listed)
	}
	s.sleep(keyLife / 2)
	at(beforeTheFailover)
	listsTheRealAge()
	first.kill()
	s.recovers(3*time.Second, 1, s.others(first)...)
	first.start()
	s.settle() // It leads again, with the clock that it started with.
	s.sleep(keyLife / 2)
	at(beforeTheCheck)
	s.sleep(100 * ms)
	listsTheRealAge()

	s.expect(p.forgot(token), "the provider still has the key")
	k := &worker{actor: s.actor, provider: p, clock: 1, passedOn: map[string]bool{}}
	chores := k.poll(5000).GetPollChores().GetChores()
	s.expect(len(chores) == 1, "the chores are %v", chores)
	k.doChores(chores)
	s.expect(s.counted("worker: did not repeat a call") == 1, "the worker repeated the call")
	s.openOffice()
	s.deliverUntilDone(g.stepRun)
}

// Without the logged part, leaders that each last for less than the bound would never void the claim.
func TestFailoversKeepThePartOfABoundThatHasPassed(t *testing.T) {
	const bound = 20 * time.Second
	play(t, set(3, 3, 1), func(s scene) {
		p := s.provider("lookup")
		p.settings.LateCallBoundMs = new(uint32(bound.Milliseconds()))
		s.do(p.settings)
		s.spawn("worker", func(a *actor) { a.work(p) })
		g := s.begin(s.tripIn(1), "stay", time.Minute)
		life := s.model.claims[s.claim(g, "lookup", night(1)).token]
		s.do(&v1.ReleaseRequest{Attempt: g.attempt})
		for life.state == v1.ClaimState_CLAIM_STATE_IN_DOUBT {
			s.expect(s.now-life.doubtedAt < 3*bound, "the claim is still in doubt")
			s.sleep(bound / 3)
			leader := s.history.leader(1)
			leader.kill()
			s.after(time.Second, leader.start)
		}
		s.expect(life.movedAt-life.doubtedAt >= bound, "it was voided after %v", life.movedAt-life.doubtedAt)
	})
}

func TestACloseGetsPastAProviderWithNoCancel(t *testing.T) {
	play(t, set(3, 3, 2), func(s scene) {
		trip := s.tripIn(1)
		older := s.book(trip)
		g := s.begin(trip, "ticket", time.Minute)
		ticket := s.claim(g, "final", slot{kind: "flight"})
		s.do(ticket.send())
		// No worker has polled yet, so the close begins with the cancellation that nobody can make.
		s.close(trip, true, 0)
		s.openOffice()
		s.within(10*time.Second, "only the ticket is left, for a person", func() bool {
			closure := s.describe(trip)
			return closure.EffectsLeft == 0 && closure.Waiting == 1 && closure.ForPerson == 1
		})
		s.lists(trip, older, ticket.token, older)
		s.do(&v1.SettleRequest{Findings: []*v1.Finding{{
			Task: g.attempt.Task, Token: ticket.token, Outcome: v1.Outcome_OUTCOME_KEPT, Manual: true, Note: "no refund",
		}}})
		s.expect(s.describe(trip).Settled, "the close has not settled once the ticket is written off")

		g = s.begin(s.tripIn(1), "ticket", time.Minute)
		ticket = s.claim(g, "final", slot{kind: "flight"})
		s.do(ticket.send())
		result := s.do(&v1.ResolveRequest{Attempt: g.attempt, Token: ticket.token, Resolution: v1.Resolution_RESOLUTION_CANCEL})
		s.expect(reasonOf(result) == v1.Reason_REASON_KEPT, "a cancel is answered %v", result)
		g.finish()
	})
}

// A close never comes back to an effect that it has taken for kept.
func TestWorkersThatCannotCancelAreBelievedOnlyOnceTheOthersHaveLeft(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		g := s.begin(s.tripIn(1), "stay", time.Hour)
		booked := s.claim(g, "fencing", night(1))
		s.do(booked.send())
		countsAsKept := func() bool {
			s.do(&v1.PollChoresRequest{Provider: "fencing", CannotCancel: true})
			s.sleep(time.Second)
			dry := s.claimFor(g.attempt, booked.order)
			dry.Dry = &v1.DryRun{Cancelled: []string{booked.token}}
			return reasonOf(s.do(dry)) == v1.Reason_REASON_KEPT
		}
		s.do(&v1.PollChoresRequest{Provider: "fencing"})
		s.expect(!countsAsKept(), "one worker without a cancel function speaks for all")
		s.sleep(9 * time.Minute)
		s.expect(!countsAsKept(), "workers that are away for a while count as gone")
		s.sleep(time.Minute)
		s.expect(countsAsKept(), "the provider is still taken to cancel")
		s.do(&v1.PollChoresRequest{Provider: "fencing"})
		s.expect(!countsAsKept(), "a worker that can cancel has come back in vain")
		g.finish()
	})
}
