package ledger

import "slices"

// links are the claims that a step has to remember besides those that it made. Few steps have any.
// Each list is in the order of the grants.
type links [storedLinks][]offset

// A linkKind says what a claim is to a step. It is stored.
type linkKind uint8

const (
	// The step's result counts on the effect, so the step stands only while that does. These are
	// other steps' effects that its latest attempt was handed, and its own once others cancel them.
	linkRelies linkKind = iota
	// The step asked to cancel the effect after another step had, which owns its succession.
	linkRival
	// The live attempt was refused over this inherited effect, and asked to be held to it. Or, if the claim
	// is AMENDED, the attempt owes what stands for it: see heirs.go.
	linkAtOdds
	// The finished step made this claim too long before its end for a reopening to search for it.
	linkMadeEarly
	storedLinks
	// The step was reopened, and made this claim before. It goes back in the step's own list.
	linkInherits = storedLinks
	// The step was handed this follow-up of another step's, or this hold that had gone. Only its failure
	// concerns the step, so it is not among linkRelies. It shares a stored list with the step's own claims.
	linkHandedPart = linkMadeEarly
)

// len is safe on nil.
func (l *links) len() (n int) {
	for kind := 0; l != nil && kind < len(l); kind++ {
		n += len(l[kind])
	}
	return n
}

// linked returns one of the step's lists.
func (s *step) linked(kind linkKind) []offset {
	if s.links == nil {
		return nil
	}
	return s.links[kind]
}

func (s *step) hasLink(kind linkKind, claim offset) bool {
	_, there := slices.BinarySearch(s.linked(kind), claim)
	return there
}

// gaveUp reports whether the step asked to cancel an effect after another had, and has not been handed it since.
func (s *step) gaveUp(claim offset) bool {
	return s.hasLink(linkRival, claim) && !s.hasLink(linkRelies, claim)
}

// doesWithout is gaveUp, unless the effect is the step's own and has not gone after all. The step then owes it again.
func (s *step) doesWithout(claim offset) bool {
	e := s.entry(claim)
	return s.gaveUp(claim) && (e == nil || e.state != committed && e.state != amended)
}

func (s *step) addLink(kind linkKind, claim offset) {
	if s.links == nil {
		s.links = &links{}
	}
	s.links[kind] = withOffset(s.links[kind], claim)
}

func (s *step) removeLink(kind linkKind, claim offset) {
	if i, there := slices.BinarySearch(s.linked(kind), claim); there {
		s.links[kind] = slices.Delete(s.links[kind], i, i+1)
	}
}

// dropAttemptLinks forgets what held only for the step's last attempt.
func (s *step) dropAttemptLinks() {
	rivals := s.linked(linkRival)
	s.links = nil
	if rivals != nil {
		s.links = &links{linkRival: rivals}
	}
}

// link records a link for the step's live attempt, unless it has it.
func (x *call) link(s *step, kind linkKind, c *claim) {
	if !s.hasLink(kind, c.at) {
		x.recordLink(s, kind, c)
	}
}

func (x *call) recordLink(s *step, kind linkKind, c *claim) { x.recordLinkTo(s, kind, c.at) }

// recordLinkTo spares a read of the claim.
func (x *call) recordLinkTo(s *step, kind linkKind, claim offset) {
	x.record(&fact{kind: factLinked, attempt: s.began, claim: claim, link: kind}, s, nil)
	if kind == linkRelies {
		x.noteShared(claim)
	}
}

func (t folder) foldLinked(f *fact, s *step) {
	if t.changeLog != nil && t.changeLog.latest[f.claim] != nil {
		s.noticed = nil // That change was passed over, and a copy that is loaded anew would find it.
	}
	if f.link == linkRival {
		s.removeLink(linkRelies, f.claim) // It asked for the effect to go.
	}
	if f.link != linkInherits {
		s.addLink(f.link, f.claim)
		return
	}
	c := t.claimAt(f.claim)
	entry := stepClaim{at: c.at, kind: kindHash(c.heldSlot().kind), state: c.state}
	if c.step != nil {
		entry.resident = c
	}
	s.addEntry(entry)
}

// foldLostEffect tells a claim's step that another is taking away an effect which it counts on.
// It needs no fact, so it holds for steps that finished under format 1 too.
func (t folder) foldLostEffect(c *claim) {
	s := c.step
	e := s.entry(c.at)
	countsOnIt := s.done() || s.live() && e != nil && e.accounted
	if countsOnIt && c.canceller != s {
		s.addLink(linkRelies, c.at)
		t.stepChanged(s, c.last)
	}
}

// reopenSearchBytes of history before a step's end are searched for its claims when it is reopened.
// Stored steps depend on it, so it may grow but never shrink.
const reopenSearchBytes = 64 << 10

// linkEarlyClaims is for a step that finishes at an offset, and is about to drop its list of claims.
func (s *step) linkEarlyClaims(end offset) {
	for _, e := range s.claims {
		if e.at+reopenSearchBytes >= end {
			break
		}
		if e.state.holds() {
			s.addLink(linkMadeEarly, e.at)
		}
	}
}

// codeLinks handles the start of a step's stored form. An epoch follows, which is never 0, so a
// 0 can say that there are links.
func (s *step) codeLinks(c *codec) {
	if c.Reading && len(c.Buf) > 0 && c.Buf[0] == 0 {
		s.links = &links{}
	}
	if s.links == nil {
		return
	}
	c.Byte(new(uint8))
	for kind := range s.links {
		codeOffsets(c, &s.links[kind])
	}
	if len(s.links[linkRival]) == 0 {
		s.links[linkRival] = nil
	}
}
