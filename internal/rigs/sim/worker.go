package sim

import (
	"time"

	v1 "intentledger/api/intentledger/v1"
)

// worker does a provider's chores, by the rules that the SDKs keep.
type worker struct {
	*actor
	provider *provider
	clock    int  // of workerClocks
	released bool // It has the first release's SDK, which knows a key's age only by its own clock.
	polledAt time.Duration
	passedOn map[string]bool // to a person
}

// work does a provider's chores until the office closes.
func (a *actor) work(p *provider) {
	k := &worker{actor: a, provider: p, clock: a.IntN(2), passedOn: map[string]bool{}}
	k.released = k.clock == 1 && !p.noCancel && a.chance(0.6)
	for !a.closed {
		result := k.poll(1500)
		chores := result.GetPollChores().GetChores()
		switch {
		case result.GetError() != nil:
			a.sleep(a.around(300 * ms)) // the provider has not been set yet
		case len(chores) == 0:
		case !a.healed && a.chance(a.agentCrash):
			a.count("worker: crashed with a batch")
		default:
			k.doChores(chores)
		}
	}
}

func (k *worker) poll(waitMs uint32) *v1.Result {
	k.polledAt = k.now
	return k.do(&v1.PollChoresRequest{
		Provider: k.provider.settings.Name, WaitMs: waitMs, CannotCancel: k.provider.noCancel, HeedsSearchOnly: !k.released,
	})
}

func (k *worker) doChores(chores []*v1.Chore) {
	k.dawdle(chores)
	settle := &v1.SettleRequest{}
	for _, chore := range chores {
		c, f := chore.Claim, k.doChore(chore)
		f.Task, f.Token, f.ChoreId = c.Task, c.Token, chore.Id
		f.StampedInFuture = !k.released && k.stampedInFuture(c)
		settle.Findings = append(settle.Findings, f)
	}
	k.dawdle(chores) // so a finding may be stale when it lands
	k.do(settle)
}

func (k *worker) doChore(chore *v1.Chore) *v1.Finding {
	p, c := k.provider, chore.Claim
	unknown := &v1.Finding{Outcome: v1.Outcome_OUTCOME_UNKNOWN}
	switch cancels := chore.Kind == v1.ChoreKind_CHORE_KIND_CANCEL; {
	case !k.healed && k.chance(k.flakiness):
		return &v1.Finding{Outcome: pick(k.dice, v1.Outcome_OUTCOME_UNKNOWN, v1.Outcome_OUTCOME_THROTTLED)}
	case cancels && p.noCancel, k.now < p.unreachableUntil[c.Token]:
		return unknown
	case cancels:
		return p.cancel(c)
	case p.kind == idempotent && !k.mayRepeat(chore):
		k.count("worker: did not repeat a call")
		k.passOn(c)
		return unknown
	case p.kind == idempotent && p.forgot(c.Token) && (!k.released || k.nodesKnowTheTime()):
		k.fail(checkWrongEffect, "%v is called again after it has forgotten the key of %v", p, chore)
	}
	f := p.check(c)
	undecidable := f.Outcome == v1.Outcome_OUTCOME_ABSENT && p.settings.LateCallBoundMs == nil
	if p.kind == opaque || undecidable || restored(c) && p.kind != fencing {
		k.passOn(c)
	}
	return f
}

func (k *worker) stampedInFuture(c *v1.Claim) bool {
	return c.ClaimedAtMs > k.workerMs(k.clock)+(keyMargin/2).Milliseconds()
}

// mayRepeat takes a key's age to be the greatest that any clock suggests.
func (k *worker) mayRepeat(chore *v1.Chore) bool {
	c := chore.Claim
	age := time.Duration(k.workerMs(k.clock)-c.ClaimedAtMs) * ms
	if k.released {
		return age < keyLife-keyMargin
	}
	age = max(age+time.Duration(c.WorkerLagMs)*ms, time.Duration(chore.AgeMs)*ms+k.now-k.polledAt)
	return !c.SearchOnly && !k.stampedInFuture(c) && age < keyLife-keyMargin
}

func (k *worker) passOn(c *v1.Claim) {
	if !k.passedOn[c.Token] {
		k.passedOn[c.Token] = true
		k.spawn("person", func(person *actor) { person.settleByHand(k.provider, c) })
	}
}

// dawdle is the time to or from the provider. A slow worker may or may not say that it lives.
func (k *worker) dawdle(chores []*v1.Chore) {
	k.sleep(k.between(ms, 20*ms))
	if k.healed || !k.chance(k.agentPause) {
		return
	}
	k.count("worker: slow")
	k.sleep(k.between(100*ms, 800*ms))
	if k.chance(0.5) {
		k.do(&v1.PollChoresRequest{Provider: k.provider.settings.Name, Working: []string{chores[0].Id}})
	}
	k.sleep(k.between(100*ms, 800*ms))
}

func (a *actor) settleByHand(p *provider, c *v1.Claim) {
	a.sleep(a.between(50*ms, 1000*ms))
	f := p.findOrBar(c)
	f.Task, f.Token, f.Manual, f.Note = c.Task, c.Token, true, "stopped the caller and rang the provider"
	a.count("person: settled a claim")
	a.do(&v1.SettleRequest{Findings: []*v1.Finding{f}})
}
