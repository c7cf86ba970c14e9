package core

import (
	"fmt"
	"testing"
)

// The search stands for rules that may propose anything. From each state of a small task it tries every change, makes those
// that pass their Check, and holds the result to the promises. Those are worked out here from the history, not by the core.

// Each rule is about one claim, or a pair.
const steps, epochs, claims = 2, 3, 2

// A night of Ann's, a stay that overlaps it, and a night for everybody that overlaps only the stay.
var slots = [...]Slot{{"room", "ann", 1, 2}, {"room", "ann", 1, 3}, {"room", "", 2, 3}}

func clash(a, b uint8) bool { return a == b || a == 1 || b == 1 }

type world struct {
	stepOnly bool
	steps    [steps]struct {
		epoch uint8
		live  bool
	}
	claims [claims]modelClaim // Those with a state have been granted.
}

type modelClaim struct {
	state       State
	step, slot  uint8
	attemptRuns bool // The attempt that was granted it is live.
}

func attemptID(step, epoch uint8) ID { return ID(10*step + epoch) }

func (w *world) step(i uint8) Step {
	s := Step{Epoch: uint64(w.steps[i].epoch)}
	if w.steps[i].live {
		s.Live = attemptID(i, w.steps[i].epoch)
	}
	for _, c := range w.claims {
		if c.step == i && c.state.Pending() {
			s.Pending++
		}
		if c.step == i && c.state.Unresolved() {
			s.Unresolved++
		}
	}
	return s
}

func (w *world) granted() (all []Claim) {
	for i, c := range w.claims {
		if c.state != 0 {
			all = append(all, Claim{ID: ID(i + 1), Slot: slots[c.slot], State: c.state})
		}
	}
	return all
}

func (w *world) some(test func(i int, c modelClaim) bool) bool {
	for i, c := range w.claims {
		if c.state != 0 && test(i, c) {
			return true
		}
	}
	return false
}

func unknown(s State) bool { return s == InDoubt || s == Found || s == Cancelling || s == Stray }
func gone(s State) bool    { return s == Void || s == Compensated || s == Amended }

type search struct {
	*testing.T
	seen  map[world]bool
	queue []world
	made  map[string]bool // The kinds of change that have passed.
	moved [Amended + 1][Amended + 1]Mover
}

func (s *search) reach(w world) {
	if !s.seen[w] {
		s.seen[w], s.queue = true, append(s.queue, w)
	}
}

func (s *search) forbid(broken bool, what string, w *world, change any) {
	if broken {
		s.Fatalf("%s: %+v passes in %+v", what, change, *w)
	}
}

func (s *search) tryAttempts(w world, i, epoch uint8) {
	was := w.steps[i]
	if b := (Begin{w.step(i), uint64(epoch)}); b.Check() == nil {
		s.forbid(was.live || epoch <= was.epoch, "two attempts share a step or an epoch", &w, b)
		next := w
		next.steps[i].epoch, next.steps[i].live = epoch, true
		s.reach(next)
	}
	for _, finishes := range []bool{false, true} {
		if e := (End{w.step(i), attemptID(i, epoch), finishes}); e.Check() == nil {
			s.forbid(!was.live || epoch != was.epoch, "a superseded epoch ends its successor", &w, e)
			s.forbid(w.some(func(_ int, c modelClaim) bool {
				return c.step == i && (c.state == Claimed || finishes && unknown(c.state))
			}), "a call is left behind", &w, e)
			next := w
			next.steps[i].live = false
			for k := range next.claims {
				next.claims[k].attemptRuns = next.claims[k].attemptRuns && next.claims[k].step != i
			}
			s.made[fmt.Sprint("finishes: ", finishes)] = true
			s.reach(next)
		}
	}
}

func (s *search) tryGrants(w world, holders []Claim, i, epoch uint8) {
	gate := Gate{OfStep: w.step(i).Unresolved, OfTask: w.step(0).Unresolved + w.step(1).Unresolved, StepOnly: w.stepOnly}
	g := Grant{Step: w.step(i), Attempt: attemptID(i, epoch), Gate: gate, Holders: holders}
	for slot := range uint8(len(slots)) {
		for base := range len(holders) + 1 {
			for _, g.Recorded = range []bool{false, true} {
				if g.Claim = (Claim{Slot: slots[slot], Base: ID(base)}); g.Check() != nil {
					continue
				}
				s.forbid(!w.steps[i].live || epoch != w.steps[i].epoch, "a superseded epoch is granted a claim", &w, &g)
				s.forbid(!g.Recorded && w.some(func(_ int, c modelClaim) bool {
					return unknown(c.state) && (c.step == i || !w.stepOnly)
				}), "a call is granted past the gate", &w, &g)
				s.forbid(!g.Recorded && w.some(func(k int, c modelClaim) bool {
					return clash(c.slot, slot) && !gone(c.state) && (k+1 != base || c.state != Committed)
				}), "a call may double another", &w, &g)
				next := w
				next.claims[len(holders)] = modelClaim{Claimed, i, slot, true}
				s.made[map[bool]string{false: "a plain grant", true: "a grant in the slot of its base"}[!g.Recorded && base > 0 &&
					clash(w.claims[base-1].slot, slot) && w.claims[base-1].state == Committed]] = true
				s.reach(next)
			}
		}
	}
}

func (s *search) tryMoves(w world, holders []Claim, k int) {
	c := w.claims[k]
	m := Move{Claim: holders[k], Holders: holders}
	for m.To = Claimed; m.To <= Amended; m.To++ {
		for m.By = Caller; m.By <= Import && m.To != c.state; m.By <<= 1 {
			m.Live = c.attemptRuns || m.By == Attempt && (w.steps[0].live || w.steps[1].live)
			for m.Seq = range uint64(2) {
				if m.Check() == nil {
					s.judgeMove(w, k, &m)
				}
			}
		}
	}
}

func (s *search) judgeMove(w world, k int, m *Move) {
	c := w.claims[k]
	s.forbid(m.To == Claimed, "a token is granted twice", &w, m)
	s.forbid(m.By&(Caller|Attempt|Import) != 0 && !m.Live, "a superseded epoch moves a claim", &w, m)
	s.forbid(m.To == Void && c.state != Claimed && c.state != InDoubt, "an effect that exists is forgotten", &w, m)
	s.forbid(m.To == Void && c.state == InDoubt && m.By&(Provider|Person|Import) == 0, "a doubt is settled by a guess", &w, m)
	if m.To == Committed {
		s.forbid(m.By == Provider && c.state != Cancelling, "a provider's word commits", &w, m)
		s.forbid(gone(c.state) || c.state == Stray || c.state == Duplicate, "a claim commits after it gave its slot up", &w, m)
		s.forbid(m.Seq == 0, "an effect has no place in the order", &w, m)
		s.forbid(w.some(func(i int, o modelClaim) bool {
			return i != k && o.state == Committed && clash(o.slot, c.slot)
		}), "a slot has two effects", &w, m)
	}
	s.moved[c.state][m.To] |= m.By
	w.claims[k].state = m.To
	s.reach(w)
}

func TestNoOrderOfChangesBreaksAPromise(t *testing.T) {
	s := search{T: t, seen: map[world]bool{}, made: map[string]bool{}}
	s.reach(world{})
	s.reach(world{stepOnly: true})
	for len(s.queue) > 0 {
		w := s.queue[len(s.queue)-1]
		s.queue = s.queue[:len(s.queue)-1]
		holders := w.granted()
		for i := range uint8(steps) {
			for epoch := range uint8(epochs) {
				if s.tryAttempts(w, i, epoch+1); len(holders) < claims {
					s.tryGrants(w, holders, i, epoch+1)
				}
			}
		}
		for k := range holders {
			s.tryMoves(w, holders, k)
		}
	}
	t.Logf("%d states", len(s.seen))
	if s.moved != moves || len(s.made) != 4 {
		t.Errorf("a core that refuses too much proves nothing: it made only %v, and the moves %v", s.made, s.moved)
	}
}
