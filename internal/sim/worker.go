package sim

import (
	v1 "intentledger/api/intentledger/v1"
)

// work does a provider's chores until the office closes.
func (a *actor) work(p *provider) {
	passedOn := map[string]bool{}
	for !a.closed {
		result := a.do(&v1.PollChoresRequest{Provider: p.settings.Name, WaitMs: 1500})
		chores := result.GetPollChores().GetChores()
		switch {
		case result.GetError() != nil:
			a.sleep(a.around(300 * ms)) // the provider has not been set yet
		case len(chores) == 0:
		case !a.healed && a.chance(a.agentCrash):
			a.count("worker: crashed with a batch")
		default:
			a.doChores(p, chores, passedOn)
		}
	}
}

func (a *actor) doChores(p *provider, chores []*v1.Chore, passedOn map[string]bool) {
	a.dawdle(p, chores)
	settle := &v1.SettleRequest{}
	for _, chore := range chores {
		c := chore.Claim
		var f *v1.Finding
		switch {
		case !a.healed && a.chance(a.flakiness):
			f = &v1.Finding{Outcome: pick(a.dice, v1.Outcome_OUTCOME_UNKNOWN, v1.Outcome_OUTCOME_THROTTLED)}
		case chore.Kind == v1.ChoreKind_CHORE_KIND_CANCEL:
			f = p.cancel(c)
		default:
			f = p.check(c)
			needsPerson := p.kind == opaque || f.Outcome == v1.Outcome_OUTCOME_ABSENT && p.settings.LateCallBoundMs == nil
			needsPerson = needsPerson || restored(c) && p.kind != fencing
			if needsPerson && !passedOn[c.Token] {
				passedOn[c.Token] = true
				a.spawn("person", func(person *actor) { person.settleByHand(p, c) })
			}
		}
		f.Task, f.Token, f.ChoreId = c.Task, c.Token, chore.Id
		settle.Findings = append(settle.Findings, f)
	}
	a.dawdle(p, chores) // so a finding may be stale when it lands
	a.do(settle)
}

// dawdle is the time to or from the provider. A slow worker may or may not say that it lives.
func (a *actor) dawdle(p *provider, chores []*v1.Chore) {
	a.sleep(a.between(ms, 20*ms))
	if a.healed || !a.chance(a.agentPause) {
		return
	}
	a.count("worker: slow")
	a.sleep(a.between(100*ms, 800*ms))
	if a.chance(0.5) {
		a.do(&v1.PollChoresRequest{Provider: p.settings.Name, Working: []string{chores[0].Id}})
	}
	a.sleep(a.between(100*ms, 800*ms))
}

func (a *actor) settleByHand(p *provider, c *v1.Claim) {
	a.sleep(a.between(50*ms, 1000*ms))
	f := p.findOrBar(c)
	f.Task, f.Token, f.Manual, f.Note = c.Task, c.Token, true, "stopped the caller and rang the provider"
	a.count("person: settled a claim")
	a.do(&v1.SettleRequest{Findings: []*v1.Finding{f}})
}
