package standing

import (
	"maps"
	"slices"

	"intentledger/internal/server/replica/members"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

const (
	// TermsSkipped is the least that a recovery adds to the term.
	TermsSkipped = 1 << 16
	// An operator's word drops the floor of a peer that has not reported for this long.
	goneAfter = 10 * AskEvery
)

// Newcomer reports whether the replica is joining its group. It has lost nothing, and needs nobody's
// word but its leader's. Nor may an operator vouch for it: it may have erased an earlier replica,
// whose vote a peer with an old Config would still count.
func (s *Standing) Newcomer() bool {
	return s.blank && s.replica.Placement().Moving() && !s.knownVoter()
}

// Stranded reports whether the replica has heard all that it ever will, and only Overrule can let it help its group
// elect. Either it waits for removed members alone, or it is an empty voter and those with data are too few.
// Its floors' peers have answered lately, so Overrule would keep those floors.
func (s *Standing) Stranded(removed func(uint64) bool) bool {
	removedFloor := slices.ContainsFunc(s.FloorPeers(), func(id uint64) bool { return removed(id) && s.gone(id) })
	if s.vouched && !s.blank && !removedFloor || !s.knownVoter() {
		return false
	}
	awaited := func(id uint64) bool { return !removed(id) && s.gone(id) }
	if slices.ContainsFunc(members.Union(s.Unreported(), s.FloorPeers()), awaited) {
		return false
	}
	if !s.blank {
		return len(s.Unreported()) > 0 || removedFloor
	}
	empty := func(id uint64) bool { return id == s.self || removed(id) || s.inquiry.losses[id].blank }
	tooFew := func(voters []uint64) bool {
		return slices.Contains(voters, s.self) && len(slices.DeleteFunc(slices.Clone(voters), empty)) <= len(voters)/2
	}
	needsVote := func(c *wire.Config) bool { return tooFew(c.GetVoters()) || tooFew(c.GetOutgoing()) }
	hasSource := slices.ContainsFunc(s.FloorPeers(), func(id uint64) bool { return !s.gone(id) }) ||
		slices.ContainsFunc(s.inquiry.newest.GetLearners(), s.hasShownData)
	return s.welcomedAt == 0 && hasSource && slices.ContainsFunc(s.Configs(), needsVote)
}

func (s *Standing) hasShownData(l *wire.Learner) bool {
	loss, reported := s.inquiry.losses[l.Id]
	return reported && !loss.blank
}

func (s *Standing) gone(peer uint64) bool {
	at, reported := s.inquiry.reportedAt[peer]
	return !reported || s.replica.Now()-at > goneAfter
}

// Overrule takes an operator's word that the replica may take part without the peers that do not
// answer. Whatever only they and this replica's lost past held is gone, so OweHold must come first.
// It stages a far later term, and returns it. If Raft is running, it must be raised to that term.
//
// The word lapses if a peer shows a start of this member that the replica had not heard of. The operator
// may have meant that process, and it may hold writes that this one lacks.
func (s *Standing) Overrule() (term uint64) {
	maps.DeleteFunc(s.floors, func(peer uint64, _ storage.Point) bool { return s.gone(peer) })
	s.blank = false
	s.withdrawProposal()
	term = s.unusedTerm()
	s.vouch(term)
	return term
}

// SkipTerms stages a term above those of any lost history, and returns it. If Raft is running, it must be raised to that term.
func (s *Standing) SkipTerms() (term uint64) {
	_, _, commit := s.log.HardState()
	term = s.unusedTerm()
	s.log.SetHardState(term, s.self, commit)
	return term
}

// unusedTerm is above those of the history that may have been lost, even if that had recoveries of its own,
// since it is the time in microseconds. Raft takes two entries of one index and term for the same, and a
// replica that holds the lost ones may come back.
func (s *Standing) unusedTerm() uint64 {
	own, _, _ := s.log.HardState()
	return max(max(own, s.inquiry.topTerm)+TermsSkipped, uint64(max(s.replica.UnixMs(), 0))*1000)
}

// OweHold notes a cause for a hold, durably with the next write to the log.
func (s *Standing) OweHold(cause uint64) {
	if !slices.Contains(s.owedHolds, cause) {
		s.owedHolds = append(slices.Clip(s.owedHolds), cause)
		s.store()
	}
}

// OwedHolds lists the causes for which the replica has seen no hold committed. The list never changes.
func (s *Standing) OwedHolds() []uint64 { return s.owedHolds }

// DropHolds forgets the causes for which a hold is committed.
func (s *Standing) DropHolds(committed func(cause uint64) bool) {
	if slices.ContainsFunc(s.owedHolds, committed) {
		s.owedHolds = slices.DeleteFunc(slices.Clone(s.owedHolds), committed)
		s.store()
	}
}
