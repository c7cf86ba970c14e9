package firm

import (
	"crypto/sha256"
	"encoding/base32"
	"errors"

	"intentledger/client"
	"intentledger/internal/audit"
	"intentledger/internal/wayfarer/report"
	"intentledger/internal/wayfarer/workload"
)

// runUnprotected is the same stub without the ledger. Each call's idempotency key is a hash
// of its request, which helps only if a retry asks the same of a provider that honours keys.
func (a *attempt) runUnprotected() {
	a.epoch = uint64(a.delivery.try + 1)
	a.longest = report.Wait{From: a.due, To: a.due}
	a.began()
	a.think(func() { a.end(a.workUnprotected()) })
}

func (a *attempt) workUnprotected() (done bool) {
	for i, w := range a.wants {
		request := a.f.request(a.step.trip.task.number, w)
		hash := sha256.Sum256(request)
		key := base32.StdEncoding.EncodeToString(hash[:])[:len(audit.Token{})]
		a.samples = append(a.samples, report.Sample{})
		at := spot{want: i}
		for ; ; at.call++ {
			_, err := a.call(w.Provider, key, request, at, &a.samples[i])
			if errors.Is(err, client.ErrCrashed) || a.f.stopped.Load() {
				return false
			} else if err == nil {
				break
			}
			a.backOff(at, err, &a.samples[i])
		}
		a.record(audit.Event{What: audit.Commit, Since: a.f.Now(), Token: audit.TokenOf(key)})
		a.f.counts.commits.Add(1)
		if a.pass(workload.AfterCommit, at) != nil {
			return false
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.crashed {
		a.record(audit.Event{What: audit.Finish, Since: a.f.Now()})
	}
	return !a.crashed
}
