package format1

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	v1 "intentledger/api/intentledger/v1"
)

// Limits on the decisions that stand in one step.
const (
	maxDecisions     = 10_000
	maxDecisionBytes = 16 << 20
)

func (x *ruling) setTask(r *v1.SetTaskRequest) {
	if x.closure != nil || r.SettingsVersion != x.settingsVersion {
		return
	}
	for name := range x.limits {
		_, stays := r.Budgets[name]
		b := x.budget(name)
		inUse := b.holders > 0 || b.used.Sign() != 0
		if inUse && !stays {
			return
		}
	}
	w := x.newFact(factSet)
	w.uint(x.settingsVersion + 1)
	w.bool(r.Gate == v1.Gate_GATE_STEP)
	w.uint(uint64(len(r.Budgets)))
	for _, name := range slices.Sorted(maps.Keys(r.Budgets)) {
		w.text(name)
		w.int(r.Budgets[name])
	}
	x.record(w, nil)
}

func (x *ruling) begin(r *v1.BeginRequest) {
	if x.closure != nil {
		return
	}
	attemptID, epoch := xxhash.Sum64String(r.AttemptId), uint64(1)
	if s := x.steps[r.Step]; s != nil {
		outranked := r.Rank != 0 && r.Rank < s.rank
		busy := s.began != 0 && !r.Takeover
		if s.done || s.attemptIDs[attemptID] || outranked || busy {
			return
		}
		if s.began != 0 {
			x.endAttempt(s, causeTakenOver, nil)
		}
		epoch = s.epoch + 1
	}
	w := x.newFact(factBegan)
	w.text(r.Step)
	w.uint(epoch)
	w.fixed(binary.LittleEndian.AppendUint64(nil, attemptID))
	w.uint(uint64(r.LeaseMs))
	w.uint(r.Rank)
	x.record(w, nil)
}

// endAttempt fences the step's live attempt, and puts its CLAIMED claims in doubt.
func (x *ruling) endAttempt(s *step, cause byte, result []byte) {
	for _, c := range s.claims {
		if c.state == claimed {
			x.recordMoveBy(s, x.move(c, inDoubt, cause))
		}
	}
	w := x.newFact(factEnded)
	w.ref(s.began)
	w.byte(cause)
	x.record(w, result)
}

func (x *ruling) release(a *v1.Attempt, cause byte) {
	if s := x.running(a); s != nil {
		x.endAttempt(s, cause, nil)
	}
}

func (x *ruling) finish(r *v1.FinishRequest) {
	if s := x.running(r.Attempt); s != nil && s.mayFinish() {
		x.endAttempt(s, causeFinished, r.Result)
	}
}

func (s *step) mayFinish() bool {
	return !s.concerns(state.pending) && !slices.ContainsFunc(s.claims, (*claim).owed)
}

// concerns reports whether the step made, or began to cancel, a claim that is in such a state.
func (s *step) concerns(wanted func(state) bool) bool {
	matches := func(c *claim) bool { return wanted(c.state) }
	return slices.ContainsFunc(s.claims, matches) || slices.ContainsFunc(s.cancels, matches)
}

// accountFor satisfies the drift guard for a claim, if the step's attempt owes it.
func (x *ruling) accountFor(s *step, c *claim) {
	if c.step == s && c.owed() {
		w := x.newFact(factAccounted)
		w.ref(s.began)
		w.ref(c.at)
		x.record(w, nil)
	}
}

func (x *ruling) decide(r *v1.DecideRequest) {
	if s := x.running(r.Attempt); s != nil && s.hasRoomFor([]*v1.Decision{r.Decision}, r.Revise) {
		x.journal(s, r.Decision, r.Revise)
	}
}

// takes reports whether the live attempt's decision would come to stand. It never replaces its own.
func (s *step) takes(key string, revise bool) bool {
	old, decided := s.decisions[key]
	return !decided || revise && old.at < s.began
}

// hasRoomFor counts a key that is given twice at both sizes.
func (s *step) hasRoomFor(decisions []*v1.Decision, revise bool) bool {
	count, size := len(s.decisions), s.decisionBytes
	for _, d := range decisions {
		if !s.takes(d.Key, revise) {
			continue
		}
		old, decided := s.decisions[d.Key]
		if !decided {
			count++
		}
		size += max(0, len(d.Key)+len(d.Value)-old.size)
	}
	return count <= maxDecisions && size <= maxDecisionBytes
}

func (x *ruling) journal(s *step, d *v1.Decision, revise bool) {
	if s.takes(d.Key, revise) {
		w := x.newFact(factDecided)
		w.ref(s.began)
		w.uint(s.epoch)
		w.text(d.Key)
		x.record(w, d.Value)
	}
}
