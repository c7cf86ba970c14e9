package partition

import (
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/replica"
	"intentledger/internal/server/wire"
)

// This is an experiment, to measure what early checks could gain. It is not safe: a late-call bound
// runs from the doubt, and a worker that was only paused may find its token barred.

// doubtAfter is how long an attempt may be silent before its calls are put in doubt. 0 is never.
var doubtAfter time.Duration

// suspect puts the calls of a silent attempt in doubt, and returns when to look at its lease again.
func (l *leadership) suspect(held *lease, now, end time.Duration) time.Duration {
	if doubtAfter == 0 {
		return end
	}
	due := end - held.length + doubtAfter
	if due > now {
		return min(due, end)
	}
	task := &held.entry.task
	if len(task.CallsGrantedBy(held.step, l.host.UnixMs())) > 0 {
		attempt := &v1.Attempt{Task: task.Key().Name, Step: held.step, Epoch: held.epoch}
		expiry := &wire.Expiry{Attempt: attempt, Term: ledger.OnlyDoubt}
		l.propose(&replica.Request{
			Command: &wire.Command{Namespace: task.Key().Namespace, Kind: &wire.Command_Expiry{Expiry: expiry}},
		})
	}
	return min(now+doubtAfter, end)
}
