package ledger

import "intentledger/internal/server/ledger/taskstore"

// StepMark lets a test find two names that the finished index cannot tell apart by their marks.
func StepMark(name string) uint32 { return uint32(taskstore.StepMark(name)) }

// DefaultTuning returns a copy.
func DefaultTuning() Tuning { return defaultTuning }

// Visits counts the steps and claims that the tasks of an Env have looked at in loops.
func (e *Env) Visits() int { return e.visits }

// PutHistory stores a task's facts as one chunk, for a test to open.
func PutHistory(w Writer, t *Task, facts []byte) { w.Put(taskstore.ChunkKey(t.key, 0), facts) }

// ForgetOrder leaves a live step as the second release's summaries hold it, without its first attempt.
func (t *Task) ForgetOrder(step string) { t.rulebook().findStep(step).first = 0 }

// OutdatedListing returns the token of a claim whose stored loose ends are not those that the rules work out now, or nothing.
func (t *Task) OutdatedListing() string {
	t.enter()
	defer t.leave()
	rules := t.rulebook()
	for at := range t.factsBeyond(0, false) {
		var f fact
		if t.read(at, &f); f.kind != factGranted {
			continue
		}
		switch c := rules.claimAt(at); {
		case c.state == compensated:
			if _, loss := rules.lossOf(c, c.want); loss != c.ends&(endLost|endUnpaid) {
				return c.tokenText()
			}
		case c.state == committed && (rules.misfitOf(c) != 0) != c.ends.has(endsOfBasis):
			return c.tokenText()
		}
	}
	return ""
}
