package partition

import (
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/ledger"
	"intentledger/internal/replica"
	"intentledger/internal/wire"
)

// leaseKey can hold the task by address, because a live task stays in memory.
type leaseKey struct {
	task  *ledger.Task
	step  string
	epoch uint64
}

// lease keeps an attempt alive. A renewal only moves until; the timer finds out when it
// fires. A lease with no timer has run out, and its expiry is on its way through the log.
type lease struct {
	timer
	leaseKey
	length time.Duration
	until  time.Duration
}

func (l *leadership) grantLease(t *ledger.Task, step string, epoch uint64, length time.Duration) {
	granted := &lease{leaseKey: leaseKey{t, step, epoch}, length: length, until: l.host.Now() + length}
	l.leases[granted.leaseKey] = granted
	l.expiries.add(granted, granted.until)
}

func (l *leadership) endLease(t *ledger.Task, step string, epoch uint64) {
	key := leaseKey{t, step, epoch}
	l.expiries.remove(l.leases[key])
	delete(l.leases, key)
}

func (l *leadership) renew(namespace string, request *v1.RenewRequest) *v1.RenewResponse {
	now := l.host.Now()
	response := &v1.RenewResponse{}
	for _, a := range request.Attempts {
		var held *lease
		if e := l.tasks.entries[ledger.Key{Namespace: namespace, Name: a.Task}]; e != nil {
			held = l.leases[leaseKey{e.task, a.Step, a.Epoch}]
		}
		switch {
		case held == nil:
			response.Fenced = append(response.Fenced, a)
		case held.place == 0:
			response.Unreached = append(response.Unreached, a)
		default:
			held.until = now + held.length
		}
	}
	return response
}

func (l *leadership) extendLeases(now time.Duration) {
	for _, held := range l.expiries {
		held.until = now + held.length
	}
}

func (l *leadership) expireLeases(now time.Duration) {
	for held, ok := l.expiries.next(now); ok; held, ok = l.expiries.next(now) {
		l.expiries.remove(held)
		if held.until > now {
			l.expiries.add(held, held.until)
			continue
		}
		l.host.LeaseExpired()
		key := held.task.Key()
		expiry := &wire.Expiry{Attempt: &v1.Attempt{Task: key.Name, Step: held.step, Epoch: held.epoch}, Term: l.term}
		l.replica.Propose(&replica.Request{
			Command: &wire.Command{Namespace: key.Namespace, Kind: &wire.Command_Expiry{Expiry: expiry}},
		})
	}
}
