package client

import (
	"slices"
)

// The ledger lets no payment through while a retry owes its booking, whichever request arrives first. Three waits
// order an attempt's parallel calls besides. None has a timer, so each concerns only calls that have started.
//
//   - A call goes after the changes of what it needs that were started before it.
//   - A call goes after those that bear more directly on what the retry owes. If one of those is refused, the
//     ledger then stops this one too, even if it cannot tell that this one takes money.
//   - A call that is refused as DRIFT asks again once another call of the attempt has ended.

// bearing is how directly a call bears on the inherited effects that its attempt has yet to account for.
type bearing int

const (
	unrelated bearing = iota
	sameKind
	sameSlot // Or it is a keep or a cancel.
)

// place is held by a call from its start to its end. It is under Attempt.mu.
type place struct {
	effects []*Effect
	parent  *place   // The call whose guard or tool makes this one, if any.
	after   []*place // The earlier calls that may change what it needs.
	bearing bearing  // It is unrelated once the ledger has answered the call.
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

// raise gives a change the bearing of a call that waits for it. Otherwise each could wait for the other.
func (p *place) raise(to bearing) {
	if p.bearing < to {
		p.bearing = to
		for _, change := range p.after {
			change.raise(to)
		}
	}
}

// line holds an attempt's places, oldest first.
type line struct {
	places []*place
	owed   bool          // Some call has had a bearing.
	ended  uint64        // How many calls have left it.
	moved  chan struct{} // Closed at its next change. It is nil if no call waits for that.
}

func (l *line) join(p *place) {
	for _, other := range l.places {
		if other.mayChange(p.effects) && !p.within(other) {
			p.after = append(p.after, other)
			other.raise(p.bearing)
		}
	}
	l.places, l.owed = append(l.places, p), l.owed || p.bearing > unrelated
	if len(p.after) > 0 {
		l.wake()
	}
}

func (l *line) leave(p *place) {
	l.places = slices.DeleteFunc(l.places, func(other *place) bool { return other == p })
	l.ended++
	l.wake()
}

// isBehind reports whether p must let another call go first.
func (l *line) isBehind(p *place) bool {
	if len(p.after) == 0 && !l.owed {
		return false
	}
	return slices.ContainsFunc(l.places, func(other *place) bool {
		return slices.Contains(p.after, other) || other.bearing > p.bearing && !l.dependsOn(other, p)
	})
}

// dependsOn reports whether a call may be unable to get its answer before p has: its guard, or that of a change
// which it waits for, makes p or another call that is waiting.
func (l *line) dependsOn(call, p *place) bool {
	ofGuard := func(own *place) bool { return own != call && (own == p || own.waiting) && own.within(call) }
	return slices.ContainsFunc(l.places, ofGuard) ||
		slices.ContainsFunc(call.after, func(change *place) bool { return l.dependsOn(change, p) })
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
