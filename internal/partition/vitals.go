package partition

import (
	"time"

	"intentledger/internal/tally"
)

// AddVitals adds what a leader knows to v. It costs a step for each provider, however many
// claims wait.
func (p *Partition) AddVitals(v *tally.Vitals) {
	l := p.lead
	if l == nil {
		return
	}
	v.Led++
	v.LiveAttempts += l.liveAttempts
	for state, count := range l.stuck.counts {
		v.Claims[state] += count
	}
	for provider, list := range l.stuck.lists {
		if provider.Name == "" {
			continue // a namespace's list, whose claims are in their providers' too
		}
		b := tally.Backlog{Claims: list.Len()}
		if oldest, ok := list.Min(); ok {
			b.Oldest = time.Duration(l.stuck.ageMs(oldest)) * time.Millisecond
		}
		v.Providers[provider] = v.Providers[provider].Plus(b)
	}
	for _, provider := range l.providers {
		var b tally.Backlog
		b.Chores, b.BatchesOut, b.Limit = l.queues[provider].Status()
		v.Providers[provider] = v.Providers[provider].Plus(b)
	}
}
