package tasks

import (
	"iter"

	"intentledger/internal/server/ledger"
)

// UnsavedKeys yields the tasks that the store may not show yet, some perhaps twice. None may come, go or
// change meanwhile, and a key must be cloned if it is kept.
func (c *Cache) UnsavedKeys() iter.Seq[ledger.Key] {
	return func(yield func(ledger.Key) bool) {
		for _, list := range [][]unsavedTask{c.dirty, c.saving} {
			for _, task := range list {
				if !yield(c.key(c.slot(task.id))) {
					return
				}
			}
		}
	}
}
