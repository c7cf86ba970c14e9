package ledger

import (
	"math"
	"slices"
)

// A small task lives for many steps and then needs almost nothing of the finished ones. So
// they go on a shelf, which like the archive holds only offsets and yields copies. The task is
// then a few objects for the collector however far it has come, and its next step reuses the
// memory of the last.
//
// Shelved claims stay in the slot index. A record of something that is resident is stale, and so
// is any but its newest. A task with an archive has no shelf.
type shelved struct {
	mark mark   // Of a step's name or a claim's token.
	at   uint32 // The fact that finished the step, or the claim's latest.
}

const maxShelved = 64

// shelve puts away the steps that are done and their settled claims. No call may be under way.
func (t *Task) shelve() {
	if t.archive != nil || t.steps.big != nil || t.claims.big != nil || len(t.shelf) >= maxShelved || t.history.end > math.MaxUint32 {
		return
	}
	t.claims.drop(func(c *claim) bool {
		if c.active() || !c.step.done() {
			return false
		}
		t.shelf, t.weight = append(t.shelf, shelved{tokenMark(c.token), uint32(c.last)}), t.weight-claimWeight
		*c = claim{} // It may be the room's.
		return true
	})
	t.steps.drop(func(s *step) bool {
		if !s.done() || s.links != nil || slices.ContainsFunc(t.claims.flat, func(c cell[token, claim]) bool { return c.value.concerns(s) }) {
			return false
		}
		t.shelf, t.weight = append(t.shelf, shelved{stepMark(s.name), uint32(s.result)}), t.weight-s.weight()
		*s = step{}
		return true
	})
}

// takeDown returns a copy of a record's step, or else of its claim.
func (t *Task) takeDown(r shelved) (*step, *claim) {
	var last, began fact
	if t.read(offset(r.at), &last); last.kind != factEnded {
		return nil, t.claimAsOf(last.at)
	}
	t.readKind(last.attempt, factBegan, &began)
	s := new(step).init(t.keepText(began.name))
	s.epoch, s.result, s.last = began.epoch, last.at, last.at
	return s, nil
}

func (t *Task) shelvedStep(name string) *step {
	if len(t.shelf) == 0 {
		return nil
	}
	m := stepMark(name)
	for _, r := range slices.Backward(t.shelf) { // A step that was reopened has finished twice.
		if r.mark == m {
			if s, _ := t.takeDown(r); s != nil && s.name == name {
				return s
			}
		}
	}
	return nil
}

func (t *Task) shelvedClaim(k token) *claim {
	m := tokenMark(k)
	for _, r := range slices.Backward(t.shelf) {
		if r.mark == m {
			if _, c := t.takeDown(r); c != nil && c.token == k {
				return c
			}
		}
	}
	return nil
}

// clearShelf makes all that is on it resident.
func (t *Task) clearShelf() {
	for _, r := range slices.Backward(t.shelf) {
		if s, c := t.takeDown(r); s != nil {
			t.keepStep(s)
		} else if t.claims.get(c.token) == nil {
			t.keepClaim(c)
		}
	}
	t.shelf = nil
}
