package ledger_test

import (
	"fmt"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/wire"
)

// changeShapes are tasks in which many effects have been cancelled, replaced or amended.
var changeShapes = []shape{
	{"old steps after many cancels", []int{10_000, 100_000}, func(m *meter, n int) func(int) {
		attempts, tokens := m.subAgents(n / 2)
		for i, a := range attempts {
			m.expect(&v1.CommitRequest{Attempt: a, Token: tokens[i]}, "ok")
		}
		churn := m.start("churn", 0)
		for i := range n {
			m.cancel(churn, m.book(guestClaim(churn, "table", i)), i)
		}
		return func(i int) {
			m.book(guestClaim(attempts[i], "car", i))
			m.expect(&wire.Expiry{Attempt: attempts[i]}, "ok")
			m.start("agent", i)
		}
	}},
	{"the retry of a step with many cancels", []int{10_000, 100_000}, func(m *meter, n int) func(int) {
		first := m.start("churn", 0)
		for i := range n {
			m.cancel(first, m.book(nightClaim(first, i)), i)
		}
		retry := m.begin(first.Step, "retry").Attempt
		return func(i int) { m.book(nightClaim(retry, n+i)) }
	}},
	{"the retry of a long step in a task with needs", []int{10_000, 100_000}, func(m *meter, n int) func(int) {
		const claimsPerPage = 1024
		first := m.longStep(n - n%claimsPerPage) // A save writes the last, partial page again.
		charge := guestClaim(first, "charge", 0)
		charge.Needs = []*v1.Need{{Intent: guestClaim(first, "room", 0).Intent}}
		m.book(charge)
		retry := m.begin(first.Step, "retry").Attempt
		return func(i int) {
			m.expect(guestClaim(retry, "room", i), "exists")
			m.expect(&v1.FinishRequest{Attempt: retry}, "DRIFT")
		}
	}},
	{"needs on a calendar with many cancels", []int{10_000, 100_000}, func(m *meter, n int) func(int) {
		stay := nightClaim(m.start("stay", 0), n)
		m.book(stay)
		payer, churn := m.start("payer", 0), m.start("churn", 0)
		for i := range n {
			m.cancel(churn, m.book(nightClaim(churn, i)), i)
		}
		return func(i int) {
			charge := guestClaim(payer, "charge", i)
			charge.Needs = []*v1.Need{{Intent: stay.Intent}}
			m.book(charge)
		}
	}},
	{"a budget with replacements under way", []int{10_000, 100_000}, func(m *meter, n int) func(int) {
		m.expect(&v1.SetTaskRequest{Task: key.Name, Gate: v1.Gate_GATE_STEP, Budgets: map[string]int64{"usd": int64(2 * n)}}, "ok")
		priced := func(r *v1.ClaimRequest, amount int) *v1.ClaimRequest {
			r.Budget, r.Amount = "usd", int64(amount)
			return r
		}
		for i := range n {
			old := m.book(priced(guestClaim(m.start("agent", i), "room", i), 1))
			replacement := priced(guestClaim(m.start("change", i), "room", i), 1)
			replacement.Follows = &v1.Follows{Token: old, How: v1.Succession_SUCCESSION_REPLACE}
			m.expect(replacement, "UNRESOLVED")
			m.expect(settlement(old, v1.Outcome_OUTCOME_CANCELLED), "ok")
		}
		return func(i int) {
			other := m.start("other", i)
			m.expect(priced(guestClaim(other, "table", i), n-i+1), "OVER_BUDGET")
			m.book(priced(guestClaim(other, "table", i), 1))
		}
	}},
}

// nightClaim is for one night of a calendar with no subject, so that all its changes have one topic.
func nightClaim(a *v1.Attempt, night int) *v1.ClaimRequest {
	intent := &v1.Intent{Kind: "night", Span: &v1.Span{From: int64(night), To: int64(night) + 1}}
	return &v1.ClaimRequest{Attempt: a, ClaimId: fmt.Sprint("night ", night), Provider: "p", Intent: intent}
}

// cancel is for a step's nth booking. Once these have filled its call book, only a rollback may undo one.
func (m *meter) cancel(a *v1.Attempt, token string, nth int) {
	m.expect(&v1.ResolveRequest{Attempt: a, Token: token, Resolution: v1.Resolution_RESOLUTION_CANCEL, Rollback: 2*nth >= ledger.MaxBookedCalls}, "UNRESOLVED")
	m.expect(settlement(token, v1.Outcome_OUTCOME_CANCELLED), "ok")
}

// amendAll amends each of some rooms so many times, in turn, and each time in a step of its own.
func (m *meter) amendAll(rooms, times int, receipt []byte) {
	tokens := make([]string, rooms)
	for turn := range times + 1 {
		for room := range rooms {
			claim := guestClaim(m.start("change", turn*rooms+room), "room", room)
			claim.Amount = int64(1 + turn)
			if turn > 0 {
				claim.Follows = &v1.Follows{Token: tokens[room], How: v1.Succession_SUCCESSION_AMEND}
			} else {
				claim.Terms = &v1.Terms{Purpose: v1.Purpose_PURPOSE_BOOK, Currency: "usd"}
			}
			granted := m.expect(claim, "granted").GetClaim().Claim
			if len(granted.Amended) != turn {
				m.tb.Fatalf("amendment %d shows %d parts", turn, len(granted.Amended))
			}
			tokens[room] = granted.Token
			m.expect(&v1.CommitRequest{Attempt: claim.Attempt, Token: granted.Token, Receipt: receipt, Finish: true}, "ok")
		}
	}
}

// needAll books as many rooms as one claim may need, and returns a round in which another claim needs them all.
func (m *meter) needAll() func(i int) {
	var needs []*v1.Need
	for i := range limits.MaxNeeds {
		room := guestClaim(m.start("agent", i), "room", i)
		room.Request = make([]byte, payloadBytes)
		needs = append(needs, &v1.Need{Token: m.book(room)})
		m.expect(&v1.FinishRequest{Attempt: room.Attempt}, "ok")
	}
	return func(i int) {
		charge := guestClaim(m.start("payer", i), "charge", i)
		charge.Needs = needs
		m.book(charge)
	}
}

func TestAnAmendmentDoesNotReadItsWholeChainAgain(t *testing.T) {
	t.Parallel()
	const rooms = 20
	m := &meter{replica: newReplica(t, nil)}
	m.amendAll(rooms, limits.MaxAmendments, make([]byte, payloadBytes))
	if each := m.store.reads / (rooms * limits.MaxAmendments); each > 5 {
		t.Errorf("an amendment takes %d reads", each)
	}
}

func TestReceiptsThatAnAnswerLeavesOutAreNotRead(t *testing.T) {
	t.Parallel()
	const times = 40
	m := &meter{replica: newReplica(t, nil)}
	m.amendAll(1, times, make([]byte, limits.MaxPayloadBytes/4))
	if each := m.store.readBytes / times; each > 4*limits.MaxPayloadBytes {
		t.Errorf("an amendment reads %d bytes", each)
	}
}

func TestClaimsWithTheSameNeedsReadThemOnce(t *testing.T) {
	t.Parallel()
	m, round := readyShape(t, shape{build: func(m *meter, _ int) func(int) { return m.needAll() }}, 0)
	round(0)
	reads, puts := m.store.reads, m.store.puts
	m.save()
	const rounds = 20
	for i := range rounds {
		round(1 + i)
	}
	if reads, puts = m.store.reads-reads, m.store.puts-puts; reads > 10*rounds || puts > 2*limits.MaxNeeds {
		t.Errorf("%d more claims take %d reads and %d writes", rounds, reads, puts)
	}
}
