package sim

import (
	"slices"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

// Some tours must have a room for one night by a deadline, or are listed or cancelled.

var dueNight = slot{tourKind, "room", 2, 3}

// deadlineOf returns that of the firm's nth tour, or nil.
func deadlineOf(seed uint64, n int) *v1.Deadline {
	if seed < firstSeedWithBills || n%2 == 0 { // Lower seeds keep the tours that they had.
		return nil
	}
	return &v1.Deadline{
		Requires:  []*v1.Intent{{Kind: dueNight.kind, Subject: dueNight.subject, Span: &v1.Span{From: dueNight.from, To: dueNight.to}}},
		WithinMs:  uint64(300 + 400*(n%5)),
		Otherwise: []v1.Overdue{v1.Overdue_OVERDUE_CANCEL, v1.Overdue_OVERDUE_LIST}[n/2%2],
	}
}

func (t *tour) cancelsWhenOverdue() bool {
	return t.deadline.GetOtherwise() == v1.Overdue_OVERDUE_CANCEL
}

// hasDueNight reports whether the vendors' books have a room for that night.
func (t *tour) hasDueNight(counts func(*sale) bool) bool {
	return slices.ContainsFunc(t.sales, func(s *sale) bool { return s.stands() && s.current().slot.overlaps(dueNight) && counts(s) })
}

// noticeDeadline judges a close that no client has sent, when the first sign of it is seen.
func (t *tour) noticeDeadline() {
	closure := t.model.task(t.task).Describe().GetClosure()
	if t.closure != nil || closure == nil {
		return
	}
	t.closure = &v1.CloseTaskRequest{Task: t.task, Cancel: true}
	t.count("tour: cancelled by its deadline")
	metIt := func(s *sale) bool {
		d := s.current()
		return t.token(d.token).seenFinal && d == s.deals[len(s.deals)-1] && !s.undoFailed && !s.partlyFailed() && !t.token(d.token).cancelAsked && !t.swappedFor(d)
	}
	switch {
	case !t.cancelsWhenOverdue() || !closure.Cancel:
		t.fail(checkClosing, "%s has a closure that nobody asked for: %v", t.task, closure)
	case t.now < t.began+time.Duration(t.deadline.WithinMs)*ms-2*wallSkew:
		t.fail(checkClosing, "%s was cancelled before its deadline: %v", t.task, closure)
	case t.hasDueNight(metIt):
		t.fail(checkClosing, "%s was cancelled, though it had met its deadline", t.task)
	}
}

// awaitsDeadline reports whether the ledger has yet to come to a tour's deadline.
func (t *tour) awaitsDeadline() bool {
	t.noticeDeadline()
	return t.deadline != nil && t.closure == nil && !t.model.task(t.task).Plain()
}

// dropDeadlineIfPutOff is for the end of a run. A clock that has jumped may put a deadline off for hours, or until the midst of the audit.
func (t *tour) dropDeadlineIfPutOff(a *actor) {
	if t.awaitsDeadline() && slices.ContainsFunc(t.faults, fault.movesClocks) {
		a.ask(&v1.SetTaskRequest{Task: t.task, SettingsVersion: 1, Budgets: map[string]int64{budgetName: t.limit}, Deadline: &v1.Deadline{}})
		t.noticeDeadline()
		t.deadline = nil
	}
}

// auditDeadline demands that all which stands is listed if the deadline is missed, and that the vendors' books bear that out.
func (t *tour) auditDeadline(standing *v1.GetStandingResponse, state *v1.GetTaskResponse) {
	missed := len(state.Overdue) > 0
	sound := func(s *sale) bool {
		return !s.current().pending && !s.undoFailed && !s.partlyFailed() && !t.swappedFor(s.current())
	}
	if missed && (t.deadline == nil || t.closure != nil || t.hasDueNight(sound)) {
		t.fail(checkStanding, "%s is overdue for no cause: %v", t.task, state)
	}
	mayHaveIt := func(s *sale) bool { return s.stands() && t.lastCommitted(s).slot.overlaps(dueNight) }
	if !missed && t.deadline != nil && t.closure == nil && !slices.ContainsFunc(t.sales, mayHaveIt) {
		t.fail(checkStanding, "%s has missed its deadline, and does not show it", t.task)
	}
	for _, e := range standing.Effects {
		listed := slices.Contains(e.Claim.LooseEnds, v1.LooseEnd_LOOSE_END_OVERDUE)
		if listed != (missed && e.Claim.State == v1.ClaimState_CLAIM_STATE_COMMITTED) {
			t.fail(checkStanding, "%s has missed its deadline: %v; %v is listed for that: %v", t.task, missed, e.Claim, listed)
		}
	}
}
