package ledger

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// A step mails five of ten people and dies. One of the five leaves the list. Her mail cannot be undone, so by its provider's
// setting the retry need not account for it. But a retry that has only spelled her name anew looks the same, and mails her
// twice. So the mail is listed if another attempt has sent one of its kind. See journal/plain-effects.md.

// flagLeftOut is stored from level 7 on.
const flagLeftOut flags = 1 << 48

// mayLeaveOut is for an effect that a step owes.
func (t rulebook) mayLeaveOut(s *step, c *claim) bool {
	settings := t.settingsOf(c.provider)
	return settings.GetIfLeftOut() == v1.IfLeftOut_IF_LEFT_OUT_KEEP && t.env.Level >= wire.StatedLevel &&
		s.entry(c.at) != nil && t.isPlain(c) && !c.flags.has(flagPending)
}

// withoutLeftOut takes those out of some owed effects.
func (t rulebook) withoutLeftOut(s *step, owed []*claim) []*claim {
	return slices.DeleteFunc(owed, func(c *claim) bool { return t.mayLeaveOut(s, c) })
}

// stillOwed returns the first effects without which an attempt cannot finish.
func (t rulebook) stillOwed(s *step) []*claim {
	return t.firstOwed(s, "", func(c *claim) bool { return !t.mayLeaveOut(s, c) })
}

// listLeftOut is for an attempt that is about to finish.
func (x *call) listLeftOut(s *step) {
	if s.owed == 0 {
		return
	}
	first, last := map[uint32]offset{}, map[uint32]offset{}
	for _, e := range s.claims {
		if e.state == committed {
			if last[e.kind] = e.at; first[e.kind] == 0 {
				first[e.kind] = e.at
			}
		}
	}
	listed := 0
	for _, e := range s.claims {
		if e.owed() && listed < listedAtDeath && x.attemptOf(first[e.kind]) != x.attemptOf(last[e.kind]) {
			x.listAsLeftOut(x.claimAt(e.at))
			listed++
		}
	}
}

// listIfKeptLate is for an effect that an attempt is about to keep. An adapter does that at its end, for all that its model has left out.
func (x *call) listIfKeptLate(s *step, c *claim) {
	e := s.entry(c.at)
	if e == nil || !e.owed() {
		return
	}
	if !x.mayLeaveOut(s, c) {
		x.listIfPassedByLoop(s, e, c)
		return
	}
	isAlike := func(other stepClaim) bool { return other.state == committed && other.kind == e.kind }
	last := len(s.claims) - 1
	for !isAlike(s.claims[last]) {
		last--
	}
	first := slices.IndexFunc(s.claims, isAlike)
	if x.attemptOf(s.claims[first].at) != x.attemptOf(s.claims[last].at) && !x.onlyPausedAfter(c, s) {
		x.listAsLeftOut(c)
	}
}

// onlyPausedAfter reports whether a claim's attempt asked or answered a question, and every later one of its kind was sent by a run
// that knew of it. A run knows if it has accounted for the claim, or is making the calls that such a run asked about.
// To resume is not enough, since the model that follows an answer may be a new one.
func (t rulebook) onlyPausedAfter(c *claim, s *step) bool {
	if s.turns == nil {
		return false
	}
	own := t.attemptOf(c.at)
	knows, asked, answered := map[offset]bool{own: true}, map[uint64]bool{}, false
	for at := range t.factsBeyond(own, false) {
		if at > c.at+attemptSearchBytes {
			break
		}
		var f fact
		t.read(at, &f)
		switch isAware, isOfStep := knows[f.attempt]; {
		case f.kind == factBegan && f.name == s.name:
			knows[at] = at == own
		case !isOfStep:
		case f.kind == factAccounted && f.claim == c.at:
			knows[f.attempt] = true
		case f.kind == factGranted && !isAware && f.terms.kind == c.heldSlot().kind:
			return false
		case f.kind == factTurn:
			turn := t.turnsOf(s).TurnFact(uint64(at))
			if isAware && turn.GetPaused() != nil {
				asked[uint64(at)] = true
			}
			question := turn.GetOpened().GetQuestion()
			knows[f.attempt] = isAware || asked[question]
			answered = answered || f.attempt == own && question != 0
		}
	}
	return answered || len(asked) > 0
}

func (x *call) listAsLeftOut(c *claim) {
	x.listWithCause(c, flagLeftOut, []byte("a retry has left it out, and the step has sent another of its kind"))
}
