package ledger

import (
	"fmt"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// An attempt whose call hangs goes on renewing its lease, so nothing ends it but a person.

// CallsGrantedBy returns the CLAIMED claims of a step's live attempt that were granted by a time.
func (t *Task) CallsGrantedBy(step string, unixMs int64) (calls []ClaimView) {
	if t.rests() && t.resting.firstCallMs > unixMs {
		return nil
	}
	t.enter()
	defer t.leave()
	s := t.steps.Get(step)
	if s == nil {
		return nil
	}
	for _, c := range t.rulebook().callsOf(s) {
		if t.bornMs+c.claimedMs <= unixMs {
			calls = append(calls, t.folder().brief(c))
		}
	}
	return calls
}

// QuietSince returns when a step's live attempt last began, decided, claimed or cancelled anything. quiet is false if it has a call under way, or has ended.
func (t *Task) QuietSince(step string) (unixMs int64, quiet bool) {
	t.enter()
	defer t.leave()
	s := t.steps.Get(step)
	if s == nil || !s.live() || s.callsUnderWay() > 0 {
		return 0, false
	}
	latest := s.began
	for _, d := range s.decisions {
		latest = max(latest, d.at)
	}
	if n := len(s.claims); n > 0 {
		latest = max(latest, t.rulebook().claimOf(&s.claims[n-1]).last)
	}
	if cancellations := t.cancellationsOf(s); len(cancellations) > 0 {
		latest = max(latest, cancellations[len(cancellations)-1].at)
	}
	var f fact
	t.rulebook().read(latest, &f)
	return t.bornMs + f.ms, true
}

// fenceAttempt succeeds too if the attempt has ended already. For a step's latest it also forgets the ranks: only a person
// can tell a job that was added again, and so counts its tries anew, from a late try of the old one.
func (x *call) fenceAttempt(r *v1.FenceAttemptRequest) *v1.Result {
	a := r.Attempt
	s := x.findStep(a.Step)
	switch {
	case s.runs(a.Epoch):
		if !x.end(s, causeFenced, fmt.Appendf(nil, "%s%s", x.actor, noteWords(r.Note))) {
			return x.goOnLater()
		}
	case !s.issued(a.Epoch):
		return x.fenced(s, a.Step, a.Epoch)
	}
	if s.epoch == a.Epoch && s.rank != 0 && x.closure == nil && !r.KeepsRank {
		x.note(0, 0, &wire.Note{RanksForgotten: s.name})
	}
	return x.done()
}

func (t folder) foldRanksForgotten(f *fact, step string) {
	s := t.mustFindStep(step)
	t.keepStep(s)
	s.rank = 0
	t.stepChanged(s, f.at)
}
