package partition

import (
	"intentledger/internal/server/call"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/tasks"
)

// Warm implements sched.Warmer.
func (p *Partition) Warm(requests []*call.Request) {
	taskOf := func(q *call.Request) ledger.Key { return q.Task }
	tasks.Locate(p.tasks, requests, taskOf, func(q *call.Request, e *tasks.Entry) {
		q.Hint = e
		e.Task.PrefetchOutline()
	})
}

// WarmNext implements sched.Warmer.
func (p *Partition) WarmNext(q *call.Request) {
	q.PrefetchCommand()
	if e := hintOf(q); e != nil {
		e.Task.Prefetch(q.Operation.Priority == ledger.Urgent, q.Size)
	}
}

func hintOf(q *call.Request) *tasks.Entry {
	e, _ := q.Hint.(*tasks.Entry)
	return e
}
