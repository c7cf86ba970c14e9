package ledger_test

import (
	"fmt"
	"testing"

	v1 "intentledger/api/intentledger/v1"
)

// Each turn is checked, and its calls are then made one by one.
func TestATurnPassesJustIfAllItsCallsCanBeMade(t *testing.T) {
	t.Parallel()
	call := func(kind, subject string, purpose v1.Purpose, amount int64, needs ...*v1.Need) *v1.ClaimRequest {
		r := &v1.ClaimRequest{Provider: "p", Intent: &v1.Intent{Kind: kind, Subject: subject}, Amount: amount, Terms: &v1.Terms{Purpose: purpose, Currency: "usd"}, Needs: needs}
		if purpose == v1.Purpose_PURPOSE_BOOK {
			r.Budget = "card"
		} else if purpose != v1.Purpose_PURPOSE_CHARGE {
			r.Terms.Key = fmt.Sprint(amount)
		}
		return r
	}
	book := func(who string, amount int64) *v1.ClaimRequest {
		return call("room", who, v1.Purpose_PURPOSE_BOOK, amount)
	}
	add := func(who string, amount int64) *v1.ClaimRequest {
		return call("room", who, v1.Purpose_PURPOSE_ADD, amount)
	}
	pay := func(need *v1.Need) *v1.ClaimRequest { return call("payment", "", v1.Purpose_PURPOSE_CHARGE, 400, need) }
	allRooms := &v1.Need{Intent: &v1.Intent{Kind: "room"}}
	type calls = []*v1.ClaimRequest
	for name, c := range map[string]struct {
		meanwhile *v1.ClaimRequest // By another step, after the turn's has begun.
		turn      calls
		passes    bool
	}{
		"a room, and a charge for all":     {nil, calls{book("bob", 300), pay(allRooms)}, true},
		"the same, after an unseen change": {add("ann", 50), calls{book("bob", 300), pay(allRooms)}, false},
		"the same, after an unseen room":   {book("cy", 50), calls{book("bob", 300), pay(allRooms)}, false},
		"an addition that fits":            {nil, calls{book("bob", 300), add("bob", 200)}, true},
		"one that does not":                {nil, calls{book("bob", 300), add("bob", 201)}, false},
		"one that leaves no room":          {nil, calls{book("bob", 300), add("bob", 150), book("cy", 51)}, false},
		"a second that does not fit":       {nil, calls{add("ann", 300), add("ann", 201)}, false},
		"an addition, and a charge":        {nil, calls{add("ann", 300), pay(allRooms)}, true},
		"the same, by the room's token":    {nil, calls{add("ann", 300), pay(&v1.Need{})}, false},
	} {
		h := &heavyTrip{replica: newReplica(t, nil)}
		h.must(&v1.SetTaskRequest{Task: key.Name, Budgets: map[string]int64{"card": 600}})
		other := h.begin("other", "a").Attempt
		ann := h.book(other, book("ann", 100), nil)
		turn := &v1.CheckTurnRequest{Attempt: h.begin("turn", "a").Attempt}
		if c.meanwhile != nil {
			h.book(other, c.meanwhile, nil)
		}
		h.must(&v1.FinishRequest{Attempt: other})
		for _, r := range c.turn {
			if len(r.Needs) > 0 && r.Needs[0].Intent == nil {
				r.Needs[0].Token = ann
			}
			turn.Calls = append(turn.Calls, &v1.TurnCall{Claim: r})
		}
		passes, made := h.must(turn).GetCheckTurn().Passes, true
		for i, r := range c.turn {
			r.Attempt, r.ClaimId, r.Seq = turn.Attempt, fmt.Sprint(i), uint64(i+1)
			answer := h.run(r).GetClaim()
			if made = made && answer.GetGranted(); made {
				h.must(&v1.CommitRequest{Attempt: turn.Attempt, Token: answer.Claim.Token})
			}
		}
		if passes != c.passes || made != c.passes {
			t.Errorf("%s: the turn passes: %v, and its calls are made: %v", name, passes, made)
		}
	}
}
