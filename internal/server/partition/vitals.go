package partition

import (
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/tally"
)

// AddVitals adds what a leader knows to v. It costs a step for each provider, however many
// claims wait.
func (p *Partition) AddVitals(v *tally.Vitals) {
	l := p.lead
	if l == nil {
		return
	}
	v.Led++
	if follows(p.committedHold) {
		v.Behind = max(v.Behind, time.Duration(p.host.UnixMs()-p.wholeBeforeMs(p.committedHold))*time.Millisecond)
	} else if p.shownHold() != v1.HoldState_HOLD_STATE_UNSPECIFIED {
		v.OnHold++
	}
	v.LiveAttempts += l.leases.Live()
	for state, count := range l.stuck.counts {
		v.Claims[state] += count
	}
	v.PendingEffects += l.stuck.pending
	v.AccountRows += p.desk.Rows()
	for name, list := range l.stuck.lists {
		provider := name.Provider
		if provider.Name == "" || name.pending {
			continue // A namespace's claims are in their providers' lists too, and pending effects are no backlog.
		}
		b := tally.Backlog{Claims: list.Len()}
		if oldest, ok := list.Min(); ok {
			b.Oldest = time.Duration(l.stuck.ageMs(oldest)) * time.Millisecond
		}
		v.Providers[provider] = v.Providers[provider].Plus(b)
	}
	for provider, lasted := range l.tracker.Outages(p.host.Now()) {
		v.Providers[provider] = v.Providers[provider].Plus(tally.Backlog{Outage: lasted})
	}
	for provider, failed := range l.tracker.FailedCalls() {
		v.Providers[provider] = v.Providers[provider].Plus(tally.Backlog{FailedCalls: failed})
	}
	for _, provider := range l.providers {
		var b tally.Backlog
		b.Chores, b.BatchesOut, b.Limit = l.queues[provider].Status()
		if !l.queues[provider].Attended(p.host.Now()) {
			b.Unattended = b.Chores
		}
		v.Providers[provider] = v.Providers[provider].Plus(b)
	}
}
