package ledger

import (
	"slices"

	"intentledger/internal/server/wire"
)

// noticed are the changes to effects that a step counts on. They are gathered from the change log
// as it grows, so each request looks only at what is new. They are not stored.
type noticed struct {
	changes  []*change // Less those of its live attempt.
	byOthers []*change // Those among them that another step or a person made.
	upTo     offset    // The end of the history at the last look.
}

// notice brings a step's noticed changes up to date. The task must have a change log.
func (t *taskState) notice(s *step) *noticed {
	if s.noticed == nil {
		s.noticed = &noticed{upTo: s.order()}
	}
	n := s.noticed
	for _, ch := range t.mayConcern(s, n.upTo) {
		t.env.visits++
		byLiveAttempt := s.live() && ch.attempt == s.began
		if byLiveAttempt || !t.countsOn(s, ch.claim) {
			continue
		}
		n.changes = append(n.changes, ch)
		if ch.by != wire.Change_CHANGE_BY_PROVIDER && ch.order != s.order() {
			n.byOthers = append(n.byOthers, ch)
		}
	}
	n.upTo = t.history.End()
	return n
}

// mayConcern returns the changes from a position on, among which are all to what a step counts on. If the
// step has fewer effects than there are such changes, it looks those effects up.
func (t *taskState) mayConcern(s *step, position offset) []*change {
	recent, handed := since(t.changeLog.all, position), s.linked(linkRelies)
	if len(recent) <= len(s.claims)+len(handed) {
		return recent
	}
	var found []*change
	effects := slices.Clone(handed)
	for _, e := range s.claims {
		effects = append(effects, e.at)
	}
	for i, at := range effects {
		effects[i] = t.graph.original(at)
	}
	slices.Sort(effects)
	for _, original := range slices.Compact(effects) {
		for ch := t.changeLog.latestOfEffect[original]; ch != nil && ch.at >= position; ch = ch.previous {
			found = append(found, ch)
		}
	}
	return inOrder(found)
}

// countsOn reports whether an unfinished step made an effect or was handed it, itself or before it was amended.
func (t *taskState) countsOn(s *step, claim offset) bool {
	for at := claim; at != 0; at = t.graph.amendedBy(at) {
		if s.entry(at) != nil || s.hasLink(linkRelies, at) {
			neverTookPlace := t.graph.amendedBy(claim) != 0 && t.claimAt(claim).commitSeq == 0
			return !neverTookPlace || s.entry(claim) != nil
		}
	}
	return false
}
