package format1

import (
	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

func (x *ruling) commit(r *v1.CommitRequest) {
	s, c := x.running(r.Attempt), x.byToken[r.Token]
	if c == nil {
		return
	}
	own := c.madeBy(r.Attempt)
	switch {
	case own && c.flags.has(flagCommitted): // A repeat.
	case own && s != nil && (c.state == claimed || c.state == inDoubt || c.state == found):
		m := x.commitMove(c, s.epoch, causeCommit)
		m.flags |= flagCommitted
		x.learn(&m, r.Receipt, r.Amount)
		x.recordMoveBy(s, m)
		if r.Finish && s.mayFinish() {
			x.endAttempt(s, causeFinished, r.Result)
		}
	default:
		x.takeAsEvidence(r, c)
	}
}

// takeAsEvidence uses a Commit that is refused.
func (x *ruling) takeAsEvidence(r *v1.CommitRequest, c *claim) {
	a, to := r.Attempt, c.state
	s := x.steps[a.GetStep()]
	issued := s != nil && a.Epoch >= 1 && a.Epoch <= s.epoch
	switch {
	case c.state == void:
		to = stray
	case c.state == inDoubt && issued && x.running(a) == nil:
		to = found
	}
	m := x.move(c, to, causeRefusedCommit)
	if c.madeBy(a) {
		m.flags |= flagCommitRefused
	}
	if to != c.state {
		x.learn(&m, r.Receipt, r.Amount)
	}
	if m.status == c.status {
		return
	}
	w := x.newMovedFact(m)
	w.text(a.GetStep())
	w.uint(a.GetEpoch())
	x.record(w, m.payload)
	x.unwind()
}

func (x *ruling) fail(r *v1.FailRequest) {
	s, c := x.running(r.Attempt), x.byToken[r.Token]
	if s == nil || c == nil || !c.madeBy(r.Attempt) || c.state != claimed {
		return
	}
	to, added := inDoubt, flagFailed
	if r.Declined {
		to, added = void, flagFailed|flagDeclined
	}
	m := x.move(c, to, causeFail)
	m.flags |= added
	x.recordMoveBy(s, m)
}

func (x *ruling) resolve(r *v1.ResolveRequest) {
	s, c := x.running(r.Attempt), x.byToken[r.Token]
	if s == nil || c == nil || r.Seq < s.seqs[c] {
		return
	}
	if r.Seq > s.seqs[c] {
		w := x.newFact(factSequenced)
		w.ref(s.began)
		w.ref(c.at)
		w.uint(r.Seq)
		x.record(w, nil)
	}
	cancels := r.Resolution == v1.Resolution_RESOLUTION_CANCEL
	switch {
	case r.Resolution == v1.Resolution_RESOLUTION_ADOPT && c.state == found:
		x.recordMoveBy(s, x.commitMove(c, s.epoch, causeAdopt))
	case cancels && (c.state == found || c.state == committed) && !c.flags.has(flagKept):
		m := x.move(c, cancelling, causeCancel)
		m.cancelledBy = s.began
		x.recordMoveBy(s, m)
	}
	if !cancels && !r.Provisional {
		x.accountFor(s, c)
	}
}

func (x *ruling) settle(s *wire.Settlement, actor string) {
	finding := s.Finding
	c := x.byToken[finding.GetToken()]
	if c == nil {
		return
	}
	to, flags := c.settled(s)
	if to == c.state && flags == c.flags {
		return
	}
	m := x.move(c, to, causeFinding+byte(finding.Outcome))
	m.flags = flags
	var fee int64
	switch finding.Outcome {
	case v1.Outcome_OUTCOME_EXISTS:
		x.learn(&m, finding.Receipt, finding.Amount)
	case v1.Outcome_OUTCOME_CANCELLED:
		fee = finding.GetAmount()
	}
	w := x.newMovedFact(m)
	w.int(fee)
	w.bool(finding.Manual)
	w.text(actor)
	w.text(finding.Note)
	x.record(w, finding.Receipt)
	x.unwind()
}

// settled returns what a finding makes of a claim, which may be what it is already.
func (c *claim) settled(s *wire.Settlement) (state, flags) {
	is, manual := c.state, s.Finding.Manual
	unwatched, kept := c.flags&^flagWatched, c.flags|flagKept
	says := func(outcome v1.Outcome) bool { return s.Finding.Outcome == outcome }
	switch {
	case says(v1.Outcome_OUTCOME_EXISTS) && is == inDoubt:
		return found, c.flags
	case says(v1.Outcome_OUTCOME_EXISTS) && is == void:
		return stray, unwatched
	case says(v1.Outcome_OUTCOME_BARRED) && (is == inDoubt || is == void):
		return void, unwatched
	case says(v1.Outcome_OUTCOME_ABSENT) && !manual && is == inDoubt && s.PastBound && !s.LastRecheck:
		return void, c.flags | flagWatched
	case says(v1.Outcome_OUTCOME_ABSENT) && !manual && is == void && s.LastRecheck:
		return void, unwatched
	case says(v1.Outcome_OUTCOME_CANCELLED) && (is == cancelling || is == stray || is == duplicate && manual):
		return compensated, c.flags
	case says(v1.Outcome_OUTCOME_KEPT) && is == stray:
		return duplicate, kept
	case says(v1.Outcome_OUTCOME_KEPT) && is == cancelling && c.commitSeq != 0:
		return committed, kept
	case says(v1.Outcome_OUTCOME_KEPT) && is == cancelling:
		return found, kept
	}
	return is, c.flags
}
