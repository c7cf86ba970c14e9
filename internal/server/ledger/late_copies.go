package ledger

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// A client that hears nothing sends its request again, so the first copy may arrive long after the second was answered.
// Most requests leave a record by which a copy is known. This file adds one for the two kinds that would leave none.

// refusalsOf names the series in which an attempt keeps the highest seq with which a claim id was refused. No claim has such an offset.
func refusalsOf(claimID uint64) offset { return offset(claimID | signBit) }

func (s *step) hasRefused(r *v1.ClaimRequest) bool {
	return s != nil && r.Seq != 0 && r.Dry == nil && len(s.seqs) > 0 && r.Seq <= s.seqIn(refusalsOf(hashClaimID(r)))
}

// maxRefusalsNoted bounds what an attempt that asks in a loop can write.
const maxRefusalsNoted = 10_000

// noteRefusal is for a verdict after which the caller may give its call up.
func (x *call) noteRefusal(r *v1.ClaimRequest, v *claimVerdict) {
	answered := v.ruling == claimGranted || v.ruling == claimExists || v.ruling == claimRepeated || v.ruling == claimFenced
	// After a refusal that may pass, any other client asks again with the very same request.
	mayComeAgain := x.waitable && (!r.RaisesSeq || x.mayBeParked || x.env.Level < wire.StatedLevel) || x.lingers || x.asks != nil
	if answered || mayComeAgain || r.Seq == 0 || r.Dry != nil || v.step.hasRefused(r) {
		return
	}
	if first, _ := v.step.findSeq(refusalsOf(0)); len(v.step.seqs)-first < maxRefusalsNoted {
		x.note(v.step.began, 0, &wire.Note{RefusedId: hashClaimID(r), RefusedSeq: r.Seq})
	}
}

// refuseIfLateCopy keeps a copy of a refused claim from being granted, and from cancelling its base. It is the last test, so
// that the first refusal is given again for as long as it holds.
func (t rulebook) refuseIfLateCopy(r *v1.ClaimRequest, v *claimVerdict, wasRefused bool) (refused bool) {
	if (v.ruling == claimGranted || v.ruling == claimCancelsFirst) && (wasRefused || t.precedesCancel(r, v)) {
		v.ruling = claimRefusedBefore
	}
	return v.ruling == claimRefusedBefore
}

// precedesCancel reports whether a claim was sent before its attempt cancelled or released the effect that had its slot. A copy of it may have
// been handed that. A turn's call has a lower seq than those that it waits for, so its own end counts instead.
func (t rulebook) precedesCancel(r *v1.ClaimRequest, v *claimVerdict) bool {
	s := v.step
	if r.Dry != nil || t.changeLog == nil || t.env.Level < wire.StatedLevel {
		return false
	}
	if r.Turn != nil {
		return t.turnsOf(s).hasBeenMade(r)
	}
	isLater := func(h highestSeq) bool { return h.seq > r.Seq }
	if !r.RaisesSeq || r.Seq == 0 || !slices.ContainsFunc(s.seqs, isLater) && (len(s.claims) == 0 || s.lastSeq(t.claimOf(&s.claims[len(s.claims)-1])) <= r.Seq) {
		return false
	}
	gone := t.lastGone(&v.slot)
	return gone != nil && r.Seq < s.lastSeq(gone)
}

// refuseLateCopy has the caller ask anew, if it never heard the first refusal and is still waiting.
func (x *call) refuseLateCopy() *v1.Result {
	result := x.refuse(v1.Reason_REASON_CONFLICT, nil, "a copy of this claim was refused or came before a cancel; to ask again, raise its seq")
	result.GetError().Refusal.MayPass = true
	return result
}

// attemptSearchBytes of history after a finished step's first attempt are searched for its other ones.
const attemptSearchBytes = 1 << 20

// attemptIDsOfFinished reads them from the history, since a finished step keeps no list. It always finds the first and the last.
func (t rulebook) attemptIDsOfFinished(s *step) (ids []uint64) {
	var ended, last fact
	t.readKind(s.result, factEnded, &ended)
	t.readKind(ended.attempt, factBegan, &last)
	// The note of an earlier reopening follows the first attempt at once.
	first := t.firstAttemptSinceFinish(s)
	for at, n := first, 0; at != 0 && (at < last.at || n < 2) && at < s.first+attemptSearchBytes; n++ {
		var f fact
		switch at = t.read(at, &f); {
		case f.kind == factBegan && f.name == s.name && f.at != last.at:
			ids = append(ids, f.attemptID)
		case f.kind == factNoted && f.attempt == first:
			var note wire.Note
			decodeNote(&f, &note)
			ids = append(note.EarlierAttempts, ids...)
		}
	}
	return append(ids[max(len(ids)-maxEarlierAttempts, 0):], last.attemptID)
}

// firstAttemptSinceFinish is s.first, unless that attempt reopened the step while it was unfinished.
func (t rulebook) firstAttemptSinceFinish(s *step) offset {
	first := s.first
	if first == 0 {
		return 0
	}
	var f fact
	t.read(first, &f)
	epoch := f.epoch
	for at := range t.factsBeyond(first, true) {
		if epoch <= 1 || at+attemptSearchBytes < s.first {
			break
		}
		var f fact
		if t.read(at, &f); f.kind == factEnded && f.cause == causeFinished && t.stepNameOf(f.attempt) == s.name {
			break
		}
		if f.kind == factBegan && f.name == s.name {
			first, epoch = at, f.epoch
		}
	}
	return first
}

// maxEarlierAttempts bounds what each reopening of a step writes.
const maxEarlierAttempts = 64

func (t folder) foldCopiesNote(f *fact, n *wire.Note) {
	if n.RefusedId == 0 && len(n.EarlierAttempts) == 0 {
		return
	}
	s := t.stepOf(f.attempt)
	t.weight -= s.weight()
	if n.RefusedId != 0 {
		s.setSeq(refusalsOf(n.RefusedId), n.RefusedSeq)
	} else {
		s.attemptIDs = slices.Concat(n.EarlierAttempts, s.attemptIDs)
	}
	t.weight += s.weight()
	t.stepChanged(s, f.at)
}
