package replica

import (
	"intentledger/internal/server/replica/standing"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// This file carries the messages of package standing, and starts Raft when that allows it.

// Trust is what a node knows about its disk when it opens a replica.
type Trust = standing.Trust

// The kinds of Trust. Package standing describes them.
const (
	Unknown      = standing.Unknown
	Witnessed    = standing.Witnessed
	Founding     = standing.Founding
	Restored     = standing.Restored
	Contradicted = standing.Contradicted
)

// standingOwner implements standing.Replica.
type standingOwner struct {
	Host
	r *Replica
}

func (o standingOwner) Synced() storage.Point      { return o.r.synced }
func (o standingOwner) Placement() *wire.Placement { return o.r.placement() }

func (r *Replica) recoverStanding(trust Trust, logLostRecords bool) {
	start := standing.Start{Trust: trust, LostRecords: logLostRecords}
	start.Committed, start.Pending = r.configs()
	trusted := r.standing.Recover(start)
	switch {
	case trusted:
		r.startRaft()
	case r.standing.Vouched():
		r.afterSync(r.startRaft)
	}
	if trust == Founding && r.placement().Target[0] != r.self {
		r.timer.AwaitFounder()
	}
}

func (r *Replica) askForReports() {
	if r.standing.Reconsider() {
		r.afterSync(r.startRaft)
	}
	for _, id := range r.standing.PeersToAsk() {
		r.send(id, &wire.GroupMessage{Kind: &wire.GroupMessage_Ask{Ask: &wire.Ask{Nonce: r.standing.Nonce()}}})
	}
}

// report describes what is staged, which covers all that this replica has ever sent.
func (r *Replica) report(nonce uint64) *wire.Report {
	term, _, _ := r.log.HardState()
	report := &wire.Report{Nonce: nonce, Term: term, Last: standing.Position(r.log.Last()), Blank: r.standing.Blank()}
	report.WentBack = r.standing.WentBack()
	report.Config, report.Pending = r.configs()
	return report
}

func (r *Replica) answerAsk(from uint64, ask *wire.Ask) {
	if r.refetch.blocked {
		return // A lost entry may be a Config that the asker must hear of.
	}
	if r.leads() {
		r.mover.Asked(r.config, r.placement(), from, ask.Nonce)
	}
	report := r.report(ask.Nonce)
	r.afterSync(func() { r.send(from, &wire.GroupMessage{Kind: &wire.GroupMessage_Report{Report: report}}) })
}

// ReportNothing answers an Ask for a node that has no replica of the group. One that lost its
// disk may be a voter, and be unable to learn so until the asker has been vouched for.
func ReportNothing(ask *wire.GroupMessage) *wire.GroupMessage {
	report := &wire.Report{Nonce: ask.GetAsk().Nonce, Blank: true}
	return &wire.GroupMessage{Group: ask.Group, Kind: &wire.GroupMessage_Report{Report: report}}
}

func (r *Replica) receiveReport(from uint64, report *wire.Report) {
	vouches := r.standing.Receive(from, report)
	if vouches {
		r.afterSync(r.startRaft)
	}
}

// NeedsOperator reports whether Vouch could be of use. A replica that follows a leader only has to catch up.
// Vouch would hold its partition for nothing, and its new term would start every copy of the state again.
func (r *Replica) NeedsOperator() bool {
	return !r.InGoodStanding() && (r.leader == 0 || r.refetch.blocked)
}

// Stranded reports whether the replica has no leader, and waits for nothing that can still come.
func (r *Replica) Stranded(removed func(member uint64) bool) bool {
	return !r.closed && !r.refetch.blocked && r.leader == 0 && !r.standing.Newcomer() && r.standing.Stranded(removed)
}

// Vouch lets the replica take part without the peers that do not answer. Whatever only
// they and this replica's lost past held is gone, so the group is held. It takes the id of the operator's key, or 0.
func (r *Replica) Vouch(keyID uint32) {
	if r.closed || r.standing.Newcomer() {
		return
	}
	r.OweHold(uint64(keyID)<<32 | r.host.Rand().Uint64()>>32)
	if r.refetch.blocked {
		r.log.Together(func() {
			r.standing.Overrule()
			r.refetch.GiveUp()
		})
		r.reopen("gave up the lost entries")
		return
	}
	wasVouched := r.standing.Vouched()
	term := r.standing.Overrule()
	switch {
	case !wasVouched:
		r.afterSync(r.startRaft)
	case r.running():
		r.raft.RaiseTerm(term)
	}
}

// VoucherOf returns the id of the key that vouched, if a cause of a hold came from Vouch. For any other it is random.
func VoucherOf(cause uint64) uint32 { return uint32(cause >> 32) }

// GiveUpLaterHistory is for a replica whose group has been found to go on from an old membership. It owes a hold,
// and skips the terms that the lost history may have used, so that a disk which returns with that wins no election.
func (r *Replica) GiveUpLaterHistory(cause uint64) {
	r.OweHold(cause)
	if term := r.standing.SkipTerms(); r.running() {
		r.raft.RaiseTerm(term)
	}
}

// RecoveredSince reports whether the group has skipped terms since one. Only a recovery does, and each brings a hold.
func (r *Replica) RecoveredSince(term uint64) bool { return r.term >= term+standing.TermsSkipped }

// OweHold notes a cause for a hold, durably with the next write to the log.
//
// When an operator restores a disk or vouches for one, the group may have lost writes, and must
// not grant anything before it has logged a hold. Any replica may be the next leader, so the debt
// travels on every message: no leader is elected with this replica's vote, or commits with its
// help, without having heard of it.
func (r *Replica) OweHold(cause uint64) {
	if !r.machine.Honours(cause) {
		r.standing.OweHold(cause)
	}
}

// OwedHolds lists the causes for which this replica has seen no hold committed.
func (r *Replica) OwedHolds() []uint64 { return r.standing.OwedHolds() }

// contradictsCommitted reports whether an append shows that the leader's log differs from
// what this replica has applied. Only an operator's Vouch can cause that.
func contradictsCommitted(applied storage.Point, m *wire.RaftMessage) bool {
	index, term := m.Index, m.LogTerm
	for i := 0; index <= applied.Index; i++ {
		if term > applied.Term || index == applied.Index && term != applied.Term {
			return true
		}
		if i == len(m.Entries) {
			break
		}
		index, term = index+1, m.Entries[i].Term
	}
	return false
}
