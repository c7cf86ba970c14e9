package ledger

import "intentledger/internal/server/ledger/history"

// HistoryBytes is how much memory the task's history takes.
func (t *Task) HistoryBytes() int { return t.history.Resident() }

// DropHistory keeps only the task's folded state, and leaves its facts to be read from the store. That must show the last Save.
func (t *Task) DropHistory() {
	t.enter()
	defer t.leave()
	t.history.Trim(0, func(history.Block) bool { return false })
}
