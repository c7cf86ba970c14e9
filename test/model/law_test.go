package model

import v1 "intentledger/api/intentledger/v1"

// checkLaw looks at the real task alone, so it holds even where the model and the ledger share a mistake.
func (t *trip) checkLaw(request any, got answer) {
	var standing []*v1.Claim
	for _, token := range t.model.tokens {
		c := t.leader.Claim(token)
		if c.State != committed {
			continue
		}
		for _, other := range standing {
			t.require(!overlap(c.Intent, other.Intent), "a slot is booked twice", "%v and %v", c, other)
		}
		standing = append(standing, c)
	}
	if r, isBegin := request.(*v1.BeginRequest); isBegin && got.text == "done" {
		t.checkDone(t.model.steps[r.Step])
	}
}

// checkDone requires that all that a step had standing when it finished still stands as it was.
func (t *trip) checkDone(s *step) {
	for _, c := range s.finishedWith {
		real := t.leader.Claim(t.model.token(t.model.carrier(c)))
		t.require(real.State == committed && !real.Disputed, "done, of what is not so", "%v is %v", c, real)
		t.model.saw("done, with an effect")
	}
}
