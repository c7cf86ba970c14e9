package ledger

import (
	"strings"

	"intentledger/internal/server/ledger/compact"
)

// keepText makes a name from the history fit to keep. While a task is small and has all its history,
// its names need no memory of their own.
func (t *factLog) keepText(name string) string {
	if t.lendsNames() {
		return name
	}
	return strings.Clone(name)
}

const smallHistoryBytes = 64 << 10

func (t *factLog) lendsNames() bool { return t.history.Whole() && t.history.End() < smallHistoryBytes }

// copyNames ends that for the resident steps and claims, whose names would keep dropped blocks in memory. It
// does so once, as soon as the task stops being small, since it may have tens of thousands of them later.
func (t archivist) copyNames() {
	if t.ownsNames || t.lendsNames() {
		return
	}
	t.ownsNames = true
	for i := range t.budgets {
		t.budgets[i].Name = strings.Clone(t.budgets[i].Name)
	}
	var steps compact.Table[string, step]
	for s := range t.steps.Values() {
		s.name = strings.Clone(s.name)
		steps.Add(s.name, s)
		s.firstDecision[0].key = strings.Clone(s.firstDecision[0].key) // It stays there when the list moves out.
		for i := range s.decisions {
			s.decisions[i].key = strings.Clone(s.decisions[i].key)
		}
	}
	t.steps, t.room.steps = steps, [1]compact.Cell[string, step]{}
	for c := range t.claims.Values() {
		c.stepName = c.step.name
		t.keepNames(c)
	}
}

func (t *taskState) keepNames(c *claim) {
	for _, name := range [...]*string{&c.kind, &c.subject, &c.provider, &c.budget} {
		*name = t.keepText(*name)
	}
}
