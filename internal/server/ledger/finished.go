package ledger

import (
	"math"
	"slices"

	"intentledger/internal/server/ledger/taskstore"
)

// A small task lives for many steps and then needs almost nothing of the finished ones. So
// they go in the finished index, which like the archive holds only offsets and yields copies. The task is
// then a few objects for the collector however far it has come, and its next step reuses the
// memory of the last.
//
// Its claims stay in the slot index. A record of something that is resident is stale, and so
// is any but its newest. A task with an archive has no finished index.
type finishedEntry struct {
	mark  taskstore.Mark // Of a step's name or a claim's token.
	at    uint32         // The fact that finished the step, or the claim's latest.
	first uint32         // A step's order.
}

const maxFinished = 64

// packFinished puts away the steps that are done and their settled claims. No call may be under way.
func (t folder) packFinished() {
	if t.archive != nil || !t.steps.IsFlat() || !t.claims.IsFlat() || len(t.finished) >= maxFinished || t.history.End() > math.MaxUint32 {
		return
	}
	t.claims.Drop(func(c *claim) bool {
		if c.staysInMemory() || !c.step.done() {
			return false
		}
		t.finished = append(t.finished, finishedEntry{taskstore.TokenMark(c.token), uint32(c.last), 0})
		t.unlinkClaim(c)
		t.dropClaim(c)
		return true
	})
	t.steps.Drop(func(s *step) bool {
		if !s.done() || s.links != nil || s.referrers > 0 {
			return false
		}
		t.finished = append(t.finished, finishedEntry{taskstore.StepMark(s.name), uint32(s.result), uint32(s.first)})
		t.weight -= s.weight()
		*s = step{}
		return true
	})
}

// unpack returns a copy of a record's step, or else of its claim.
func (t *taskState) unpack(r finishedEntry) (*step, *claim) {
	var last, began fact
	t.read(offset(r.at), &last)
	if last.kind != factEnded {
		return nil, t.claimAsOf(last.at)
	}
	t.readKind(last.attempt, factBegan, &began)
	s := new(step).init(t.keepText(began.name))
	s.epoch, s.result, s.last, s.first = began.epoch, last.at, last.at, offset(r.first)
	return s, nil
}

func (t *taskState) finishedStep(name string) *step {
	if len(t.finished) == 0 {
		return nil
	}
	m := taskstore.StepMark(name)
	for _, r := range slices.Backward(t.finished) { // A step that was reopened has finished twice.
		if r.mark == m {
			if s, _ := t.unpack(r); s != nil && s.name == name {
				return s
			}
		}
	}
	return nil
}

func (t *taskState) finishedClaim(k token) *claim {
	m := taskstore.TokenMark(k)
	for _, r := range slices.Backward(t.finished) {
		if r.mark == m {
			if _, c := t.unpack(r); c != nil && c.token == k {
				return c
			}
		}
	}
	return nil
}

// restoreFinished makes all that is in the finished index resident.
func (t archivist) restoreFinished() {
	for _, r := range slices.Backward(t.finished) {
		if s, c := t.unpack(r); s != nil {
			t.keepStep(s)
		} else if t.claims.Get(c.token) == nil {
			t.keepClaim(c)
		}
	}
	t.finished = nil
}
