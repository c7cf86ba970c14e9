package audit

import (
	"slices"
	"time"
)

// mayHaveLanded is false only when the answer rules it out. A client repeats requests, so a
// refusal of the last copy says nothing of an earlier one, except that a repeat of a Commit
// or Finish that landed must succeed.
func (r request) mayHaveLanded() bool {
	return r.outcome == OK || r.outcome == Unknown || r.what != Commit && r.what != Finish
}

// superseded is true if, before r was first sent, some client had an answer which shows that
// r's attempt was over.
func (j *judge) superseded(r request) bool {
	s := j.steps[r.step]
	return slices.ContainsFunc(s.requests, func(q request) bool {
		return q.at < r.since && (q.outcome == Done && !s.reopenedBetween(q, r) ||
			q.what == Begin && q.outcome == OK && q.epoch > r.epoch ||
			q.what == Finish && q.outcome == OK && (q.epoch > r.epoch || q.epoch < r.epoch && !s.reopened(q.epoch, r.at)) ||
			q.outcome == Fenced && q.epoch == r.epoch)
	})
}

// reopened is true if a client had asked by then to reopen the finish of an epoch.
func (s *step) reopened(epoch uint64, by time.Duration) bool {
	return slices.ContainsFunc(s.reopenings, func(o request) bool { return o.epoch == epoch && o.since < by })
}

// reopenedBetween is true if the finish that done was told of may have been reopened for r's attempt.
func (s *step) reopenedBetween(done, r request) bool {
	return slices.ContainsFunc(s.reopenings, func(o request) bool {
		return o.epoch < r.epoch && o.since < r.at && (o.at > done.since || o.outcome == Unknown)
	})
}

// stale is true if r cannot rightly be what committed c.
func (j *judge) stale(c *claim, r request) bool {
	return j.superseded(r) || r.step == c.step && r.epoch < c.uncommittedAtEpoch
}

// checkEpochs finds writes that were accepted from superseded attempts.
func (j *judge) checkEpochs() {
	for name, s := range j.steps {
		for i, r := range s.requests {
			if r.outcome != OK {
				continue
			}
			began := func(when func(request) bool) bool {
				return slices.ContainsFunc(s.requests, func(q request) bool { return q.what == Begin && q.outcome == OK && when(q) })
			}
			switch {
			case r.what == Begin && (j.superseded(r) || began(func(q request) bool { return q.epoch == r.epoch && q != s.requests[i] })):
				j.find(Lost, []Step{name}, "step %s was granted epoch %d, as if an acknowledged Begin or Finish had not happened", name, r.epoch)
			case r.what == Finish && began(func(q request) bool { return q.epoch > r.epoch && !s.reopened(r.epoch, q.at) }):
				j.find(FencedCommitsAccepted, []Step{name}, "epoch %d finished step %s, which has a later epoch", r.epoch, name)
			case (r.what == Claim || r.what == Cancel) && j.superseded(r):
				j.find(FencedCommitsAccepted, []Step{name}, "a %s by epoch %d of step %s was accepted after it was superseded", r.what, r.epoch, name)
			}
		}
	}
	epochs := map[Token]uint64{}
	for _, e := range j.list {
		if e.commit() {
			epochs[e.Token] = e.Epoch
		}
	}
	for _, c := range j.claims {
		epoch, listed := epochs[c.token]
		acknowledged, sent, rightful := false, false, false
		for _, r := range c.requests {
			stale := j.stale(c, r)
			// A commit that was given up may have landed in time, and its repeat must then succeed.
			repeat := r.what == Commit && slices.ContainsFunc(c.requests, func(q request) bool {
				return q.what == Commit && q.outcome == Unknown && q.epoch == r.epoch && !j.stale(c, q)
			})
			acknowledged = acknowledged || stale && !repeat && r.outcome == OK && (r.what == Commit || j.superseded(r))
			if listed && r.epoch == epoch {
				sent, rightful = true, rightful || !stale && r.mayHaveLanded()
			}
		}
		if acknowledged || sent && !rightful {
			j.find(FencedCommitsAccepted, stepsOf(c), "%s was committed by an attempt that had been superseded", c.token)
		}
	}
}

// checkSteps finds the steps that are neither done nor parked, and returns the parked ones.
func (j *judge) checkSteps(open map[Token]OpenClaim) (parked map[Step]bool) {
	parked = map[Step]bool{}
	for name, s := range j.steps {
		var finishSent, saidDone bool
		for _, r := range s.requests {
			finishSent = finishSent || r.what == Finish && r.mayHaveLanded()
			done := r.outcome == Done || r.what == Finish && r.outcome == OK
			saidDone = saidDone || done && r.at >= s.lastOpened
		}
		switch {
		case saidDone && finishSent:
		case saidDone:
			j.find(UnfinishedSteps, []Step{name}, "the ledger said that step %s was done, but no attempt finished it", name)
		case s.parkedBehind != nil && j.undecidable(s.parkedBehind, open):
			parked[name] = true
			j.tally.ParkedSteps++
		default:
			j.find(UnfinishedSteps, []Step{name}, "step %s is neither done nor parked behind a claim in doubt at a lookup or opaque provider", name)
		}
	}
	return parked
}

// undecidable is true if the ledger holds c in doubt, and has a right to.
func (j *judge) undecidable(c *claim, open map[Token]OpenClaim) bool {
	o := open[c.token]
	if o.State != InDoubt || c.committed() || c.granted && c.provider != o.Provider {
		return false
	}
	return j.opt.Providers[o.Provider].Lookup || j.opt.Providers[o.Provider].Opaque
}
