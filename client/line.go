package client

import (
	"slices"
)

// The ledger lets no money move while a retry owes a booking, so safety does not rest on the order of an attempt's
// parallel calls. Two waits only spare a call a refusal that another is about to lift:
//
//   - A call goes after the changes of what it needs that were started before it.
//   - A call that is refused as DRIFT asks again once another call of the attempt has ended.

// place is held by a call from its start to its end. It is under Attempt.mu.
type place struct {
	effects []*Effect
	parent  *place   // The call whose guard or tool makes this one, if any.
	after   []*place // The earlier calls that may change what it needs.
	waiting bool     // It is waiting for other calls, so none waits for it after a DRIFT.
}

// within reports whether p is other, or is made by it. Then other cannot end until p has.
func (p *place) within(other *place) bool { return p != nil && (p == other || p.parent.within(other)) }

// mayChange reports whether the call may change an effect that one of these needs by its intent.
func (p *place) mayChange(needers []*Effect) bool {
	if len(p.effects) != 1 || !p.effects[0].changes() { // A batch changes nothing.
		return false
	}
	change := p.effects[0]
	changed := change.Intent
	if change.follows() != nil { // Its base may have another span.
		changed = &Intent{Kind: changed.GetKind(), Subject: changed.GetSubject()}
	}
	return slices.ContainsFunc(needers, func(e *Effect) bool {
		return slices.ContainsFunc(e.Needs, func(need *Need) bool { return mayOverlap(changed, need.GetIntent()) })
	})
}

// line holds an attempt's places, oldest first.
type line struct {
	places []*place
	ended  uint64        // How many calls have left it.
	moved  chan struct{} // Closed at its next change. It is nil if no call waits for that.
}

func (l *line) join(p *place) {
	for _, other := range l.places {
		if other.mayChange(p.effects) && !p.within(other) {
			p.after = append(p.after, other)
		}
	}
	l.places = append(l.places, p)
}

func (l *line) leave(p *place) {
	l.places = slices.DeleteFunc(l.places, func(other *place) bool { return other == p })
	l.ended++
	l.wake()
}

// isBehindChange reports whether a change of what p needs is still under way.
func (l *line) isBehindChange(p *place) bool {
	return slices.ContainsFunc(p.after, func(change *place) bool { return slices.Contains(l.places, change) })
}

// hasOtherUnderWay reports whether some call can end before p does.
func (l *line) hasOtherUnderWay(p *place) bool {
	return slices.ContainsFunc(l.places, func(other *place) bool {
		heldUp := func(waiter *place) bool { return waiter.waiting && waiter.within(other) }
		return !p.within(other) && !slices.ContainsFunc(l.places, heldUp)
	})
}

// await marks p as waiting, and returns a channel that is closed at the line's next change.
func (l *line) await(p *place) <-chan struct{} {
	if !p.waiting {
		p.waiting = true
		l.wake()
	}
	if l.moved == nil {
		l.moved = make(chan struct{})
	}
	return l.moved
}

func (l *line) wake() {
	if l.moved != nil {
		close(l.moved)
		l.moved = nil
	}
}
