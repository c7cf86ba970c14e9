package partition

import (
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/ledger"
)

func (p *Partition) pause(namespace, provider string) ledger.Pause {
	if p.lead == nil {
		return ledger.Pause{}
	}
	return p.lead.tracker.Pause(p.host.Now(), chores.Provider{Namespace: namespace, Name: provider})
}

// Partitions implements chores.Source.
func (l *leadership) Partitions() int { return len(l.host.Routes()) }

// notePause puts a claim that was refused for its provider's outage on the waitlist, and returns when its turn
// comes. It returns never for any other verdict.
func (l *leadership) notePause(v *verdict, now time.Duration) time.Duration {
	c := v.request.Command
	refusal, provider := v.outcome.Result.GetError().GetRefusal(), c.GetOp().ClaimedAt()
	for i, ofCall := range v.outcome.Result.GetOpenTurn().GetVerdicts() {
		if ofCall.GetRefusal().GetReason() == v1.Reason_REASON_PROVIDER_DOWN {
			refusal, provider = ofCall.Refusal, c.GetOp().GetOpenTurn().Calls[i].Claim.GetProvider()
		}
	}
	if refusal.GetReason() != v1.Reason_REASON_PROVIDER_DOWN || refusal.RetryAfterMs == 0 {
		return never
	}
	l.tracker.Refused(now, chores.Provider{Namespace: c.Namespace, Name: provider}, l.replica.Writes().Leaders)
	return now + time.Duration(refusal.RetryAfterMs)*time.Millisecond
}
