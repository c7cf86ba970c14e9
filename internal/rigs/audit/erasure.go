package audit

import "fmt"

// Remains is what the ledger says of a task after its work has ended.
type Remains struct {
	Known, Busy     bool // Busy: it has an open claim, or a live attempt.
	Held            int64
	Excludes        bool // By the providers' books, it holds an exclusive slot that has no end in time.
	Claims, Effects uint64
	Shrunk          bool
	Begins          bool // Its tombstone did not refuse a Begin as closed.
}

// MustShrink says whether a retention period that has passed has yet to make a tombstone of the task.
func (r Remains) MustShrink() bool {
	return r.Known && !r.Busy && r.Held == 0 && !r.Excludes && !r.Shrunk
}

// HoldersOfEndlessSlots goes by the providers' books. A plain name never ends, and a night does only if its span is a time.
func (a *Auditor) HoldersOfEndlessSlots(nightsEnd bool) (tasks map[uint32]bool) {
	a.shared.Lock()
	defer a.shared.Unlock()
	tasks = map[uint32]bool{}
	for night, h := range a.shared.holders {
		if night.Nights == 0 || !nightsEnd {
			tasks[h.task] = true
		}
	}
	return tasks
}

// JudgeErasure compares a task before its namespace got a retention period, and after that has passed.
func (a *Auditor) JudgeErasure(number uint32, before, after Remains) {
	var detail string
	switch {
	case after.MustShrink() && before.MustShrink():
		detail = "it is idle, and has not shrunk"
	case after.Shrunk && !before.MustShrink():
		detail = "it has shrunk, though it was not at rest"
	case after.Begins:
		detail = "its tombstone lets a step begin"
	case after.Shrunk && (after.Claims != before.Claims || after.Effects != before.Effects):
		detail = "its tombstone has other totals"
	default:
		return
	}
	a.violate(WrongErasures, a.opt.TaskName(number), detail, fmt.Sprintf("before: %+v", before), fmt.Sprintf("after: %+v", after))
}
