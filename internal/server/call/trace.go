package call

import (
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// These bound what a trace adds to a reply. The last phase takes the time of those that follow it.
const mostPhases, mostClaimsInAPhase = 24, 4

// A Trace gathers the phases of a traced request at its leader. Any other request has a nil one.
type Trace struct {
	phases []*wire.Phase
	began  []time.Duration
}

// Judged notes that the request has left its queue, and now waits for its verdict's commit.
func (t *Trace) Judged(queuedAt, now time.Duration) {
	t.enter(&wire.Phase{Kind: wire.Phase_KIND_QUEUE}, queuedAt)
	t.enter(&wire.Phase{Kind: wire.Phase_KIND_REPLICATE}, now)
}

// AsksAccounts notes a verdict that is committed, and needs other partitions' word. A nil Trace does nothing.
func (t *Trace) AsksAccounts(now time.Duration) {
	if t != nil {
		t.enter(&wire.Phase{Kind: wire.Phase_KIND_ACCOUNTS}, now)
	}
}

// Waits notes a refusal that is committed, and may yet pass. A nil Trace does nothing.
func (t *Trace) Waits(refusal *v1.Refusal, now time.Duration) {
	if t == nil {
		return
	}
	wait, claims := &wire.Phase{Kind: wire.Phase_KIND_WAIT, Reason: refusal.GetReason()}, refusal.GetClaims()
	for _, c := range claims[:min(len(claims), mostClaimsInAPhase)] {
		wait.Claims = append(wait.Claims, Outline(c))
	}
	t.enter(wait, now)
}

// Outline has only the fields of a claim that a span shows.
func Outline(c *v1.Claim) *v1.Claim {
	return &v1.Claim{
		Token: c.GetToken(), Step: c.GetStep(), Provider: c.GetProvider(), State: c.GetState(), TraceId: c.GetTraceId(),
		Intent: &v1.Intent{Kind: c.GetIntent().GetKind()},
	}
}

func (t *Trace) enter(phase *wire.Phase, at time.Duration) {
	if len(t.phases) < mostPhases {
		t.phases, t.began = append(t.phases, phase), append(t.began, at)
	}
}

// End adds the phases to the request's reply, unless another leader has given that.
func (t *Trace) End(reply *wire.Reply, now time.Duration) {
	if reply == nil || len(reply.Phases) > 0 {
		return
	}
	for i, phase := range t.phases {
		phase.AgoNs = int64(now - t.began[i])
	}
	reply.Phases = t.phases
}
