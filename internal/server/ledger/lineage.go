package ledger

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"intentledger/internal/server/ledger/history"
	"intentledger/internal/server/wire"
)

// A lineage is "the room" or "the payment": a first claim, and each later one that follows the last, or that takes its
// place after it has gone. It is named by the first claim's grant, so a lone booking stores nothing for it.

// lineal is the part of a node that is stored only from level 5 on, or not at all.
type lineal struct {
	continues offset   // The effect whose place it takes, if it follows none.
	first     offset   // Of its lineage, or 0 if it is the first. It is not stored.
	previous  offset   // See members. It is not stored.
	latest    offset   // For the first: the lineage's latest claim, or 0. It is not stored.
	followers []offset // For the first: the claims whose basis names the lineage. They are not stored.

	*troubles // Nil for most.
}

// troubles are what few nodes have.
type troubles struct {
	basis       basis
	corrections []recount // Of its amount, while something needed it. Oldest first.
	stoppedStep string    // See stoppedStepOf.
	stoppedOnIt []offset  // The orders of steps. See stopped_on_others.go.
	chargeKind  string    // See wire.Note.
	stop        stop      // Only in the node of a step's order.
}

var noTroubles troubles

// trouble returns what must not be changed.
func (l *lineal) trouble() *troubles { return cmp.Or(l.troubles, &noTroubles) }

func (g *graph) editTroubles(at offset) *troubles {
	n := g.edit(at)
	if n.troubles == nil {
		n.troubles = &troubles{}
	}
	return n.troubles
}

func (n *node) predecessor() offset { return cmp.Or(n.follows, n.continues) }

func (g *graph) lineageOf(claim offset) offset { return cmp.Or(g.at(claim).first, claim) }

// join puts a claim that has a predecessor in its lineage. Claims must come in the order of their grants.
func (g *graph) join(claim offset) {
	n := g.nodes[claim]
	n.first = g.lineageOf(n.predecessor())
	first := g.nodes[n.first]
	n.previous, first.latest = cmp.Or(first.latest, n.first), claim
	// Of two tries for one place, the earlier has come to nothing. So a search passes any number of them at once.
	if try := g.nodes[n.previous]; try.predecessor() == n.predecessor() && (try.follows != 0 || n.follows == 0) {
		n.previous = try.previous
	}
}

// members yields the claims of a lineage from one of them backwards. It leaves out some that came to nothing.
func (t *taskState) members(from offset) iter.Seq[*claim] {
	return func(yield func(*claim) bool) {
		for from != 0 && yield(t.claimAt(from)) {
			from = t.graph.at(from).previous
		}
	}
}

func (g *graph) latestOf(member offset) offset { return max(g.at(g.lineageOf(member)).latest, member) }

// lastMade returns the latest claim of a lineage that was committed, up to one of them. It may be nil.
func (t *taskState) lastMade(upTo offset) *claim {
	for c := range t.members(upTo) {
		if c.commitSeq != 0 {
			return c
		}
	}
	return nil
}

// lastInPlaceOf returns the latest committed claim that has followed one, at any remove, or nil. A lineage may have two branches:
// a step cancels May's room for a replacement, books June, and then May. May's new room has not taken June's place.
func (t *taskState) lastInPlaceOf(c *claim) *claim {
	for later := range t.members(t.graph.latestOf(c.at)) {
		if later.at <= c.at {
			break
		}
		if later.commitSeq != 0 && (c.commitSeq == 0 || t.graph.descends(later.at, c.at)) { // Nothing follows one that was never committed.
			return later
		}
	}
	return nil
}

func (g *graph) descends(claim, from offset) bool {
	for claim > from {
		claim = g.at(claim).predecessor()
	}
	return claim == from
}

// changesSearched bounds how far back a claim looks for the effect whose place it takes, unless that is listed.
const changesSearched = 256

// joinLineage follows the grant of a claim. One that follows nothing continues the lineage that last had its slot.
func (x *call) joinLineage(c *claim) {
	if x.changeLog == nil || x.graph.at(c.at).follows != 0 {
		return
	}
	if old := x.placeFor(c); old != nil {
		x.note(0, c.at, &wire.Note{Continues: uint64(old.at)})
	}
}

// placeFor returns the effect whose place a new claim takes, or nil. A step that cancels a room and then books
// other nights for the same guest continues that room too.
func (t rulebook) placeFor(c *claim) *claim {
	held := c.heldSlot()
	if lost := oldestOf(t.lostIn(&held), noLimit); len(lost) > 0 && t.endsLineage(lost[0]) {
		return lost[0]
	}
	inItsSlot := func(ch *change) bool { return ch.from < held.to && held.from < ch.to }
	byItsStep := func(ch *change) bool { return ch.order == c.step.order() }
	anyTime := held.atAnyTime()
	for _, fits := range []func(*change) bool{inItsSlot, byItsStep} {
		for _, changes := range t.changeLog.byTopic.about(&held) {
			for _, ch := range slices.Backward(changes[max(len(changes)-changesSearched, 0):]) {
				if ch.amends || !fits(ch) {
					continue
				}
				if old := t.claimAt(ch.claim); old.overlaps(&anyTime) && t.endsLineage(old) {
					return old
				}
			}
		}
	}
	return nil
}

// endsLineage reports whether an effect has gone, and no claim has taken its place or is about to.
func (t rulebook) endsLineage(effect *claim) bool {
	for c := range t.members(t.graph.latestOf(effect.at)) {
		if c.commitSeq != 0 || c.state.holds() && !c.state.late() {
			return c.at == effect.at && c.state == compensated
		}
	}
	return false
}

// showLineage is empty for the first claim of one.
func (t presenter) showLineage(c *claim) string {
	first := t.graph.at(c.at).first
	if first == 0 {
		return ""
	}
	var granted fact
	t.readKind(first, factGranted, &granted)
	text := granted.terms.token.Text()
	return string(text[:])
}

// foldLineageNote is the part of foldNoted for what a node's lineal keeps.
func (t folder) foldLineageNote(f *fact, note *wire.Note) {
	if note.Continues == 0 && note.Basis == nil && note.AmountWas == nil && note.StoppedStep == "" && note.Stop == nil && !note.RefusedAsUndone && !note.ChargeKind && note.StoppedOnIt == 0 {
		return
	}
	if t.graph == nil {
		t.graph = newGraph()
	}
	switch g := t.graph; {
	case note.Continues != 0:
		g.edit(offset(note.Continues))
		g.edit(f.claim).continues = offset(note.Continues)
		g.join(f.claim)
	case note.Basis != nil:
		g.setBasis(f.claim, basisIn(note.Basis))
	case note.AmountWas != nil:
		n := g.editTroubles(f.claim)
		n.corrections = append(n.corrections, recount{f.at, *note.AmountWas})
	case note.StoppedOnIt != 0:
		n := g.editTroubles(f.claim)
		n.stoppedOnIt = withOffset(n.stoppedOnIt, offset(note.StoppedOnIt))
	case note.ChargeKind:
		kind := strings.Clone(t.claimAt(f.claim).kind)
		g.editTroubles(f.claim).chargeKind, g.chargeKinds = kind, append(g.chargeKinds, kind)
	case note.StoppedStep != "":
		g.editTroubles(f.claim).stoppedStep = note.StoppedStep
		g.trackStopped(f.claim)
	default:
		t.foldStop(f, note)
	}
}

// loadLineage rebuilds what is not stored of a node that has just been read. Its predecessors have been.
func (g *graph) loadLineage(at offset) {
	if g.at(at).predecessor() != 0 {
		g.join(at)
	}
	g.trackBasis(at, +1)
	g.trackStopped(at)
	if kind := g.at(at).trouble().chargeKind; kind != "" {
		g.chargeKinds = append(g.chargeKinds, kind)
	}
}

// These bits of a node's stored relation say that more follows it.
const storesContinues, storesTroubles, storesStopped = 0x80, 0x40, 0x20

func (n *node) codeHowAndLineal(c *codec) {
	stored := uint8(n.how) | uint8(storesContinues*count(n.continues != 0)|storesTroubles*count(n.troubles != nil)|storesStopped*count(len(n.trouble().stoppedOnIt) > 0))
	c.Byte(&stored)
	n.how = relation(stored &^ (storesContinues | storesTroubles | storesStopped))
	if stored&storesContinues != 0 {
		history.Number(c, &n.continues)
	}
	if stored&storesTroubles == 0 {
		return
	}
	if c.Reading {
		n.troubles = &troubles{}
	}
	n.basis.code(c)
	for i := range history.List(c, &n.corrections) {
		history.Number(c, &n.corrections[i].move)
		c.Int(&n.corrections[i].before)
	}
	c.Text(&n.stoppedStep)
	c.Text(&n.chargeKind)
	n.stop.code(c)
	if stored&storesStopped != 0 {
		codeOffsets(c, &n.stoppedOnIt)
	}
}

// latelyGoneFrom returns the latest effects that have left a slot.
func (t rulebook) latelyGoneFrom(s *slot) (gone []*claim) {
	if t.changeLog == nil {
		return nil
	}
	for _, changes := range t.changesAround(s, 0) {
		for _, ch := range changes[max(len(changes)-salesSearched, 0):] {
			if ch.amends {
				continue
			}
			if c := t.changedEffect(ch); c != nil && c.state == compensated && c.overlaps(s) {
				gone = append(gone, c)
			}
		}
	}
	return gone
}

// leftWith returns those of them that have a flag, and nothing in their place.
func (t rulebook) leftWith(s *slot, flag flags) []*claim {
	return slices.DeleteFunc(t.latelyGoneFrom(s), func(c *claim) bool { return !c.flags.has(flag) || t.placeIsTaken(c) })
}
