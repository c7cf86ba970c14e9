package ledger

import (
	"slices"

	"intentledger/internal/server/ledger/core"
	"intentledger/internal/server/ledger/limits"
)

// This file shows each new fact to package core. guard.go has what follows if that refuses one.

// check is for a fact that is about to be written. s and c are as for record.
func (x *call) check(f *fact, s *step, c *claim) *core.Violation {
	switch f.kind {
	case factBegan:
		return core.Begin{Step: s.core(), Epoch: f.epoch}.Check()
	case factEnded:
		return core.End{Step: s.core(), Attempt: core.ID(f.attempt), Finishes: f.finishesStep()}.Check()
	case factGranted:
		return x.checkGrant(f, s)
	case factMoved:
		return x.checkMove(f, c)
	}
	return nil
}

func (s *step) core() core.Step {
	return core.Step{Epoch: s.epoch, Live: core.ID(s.began), Pending: s.pending, Unresolved: s.unresolved}
}

func (s *slot) core() core.Slot {
	return core.Slot{Kind: s.kind, Subject: s.subject, From: s.from, To: s.to}
}

func (t *taskState) coreClaim(c *claim) core.Claim {
	held := c.heldSlot()
	return core.Claim{ID: core.ID(c.at), Slot: held.core(), State: core.State(c.state), Base: core.ID(t.graph.at(c.at).follows)}
}

func (t *taskState) gateOf(s *step) core.Gate {
	return core.Gate{OfStep: s.unresolved, OfTask: t.active.unresolved, StepOnly: t.stepGate}
}

// records reports whether a step's live attempt only brings in a call that was made outside. Every Begin has a lease.
func (s *step) records() bool { return s.live() && s.leaseMs == 0 }

func (x *call) checkGrant(f *fact, s *step) *core.Violation {
	g := core.Grant{
		Step: s.core(), Attempt: core.ID(f.attempt), Gate: x.gateOf(s), Recorded: s.records(),
		Claim: core.Claim{Slot: f.terms.core(), Base: core.ID(f.other)},
	}
	if !g.Recorded {
		g.Holders = x.holdersForCheck(&f.terms.slot, 0, f.terms.slot != x.env.recalled.notArchived)
	}
	return g.Check()
}

func (x *call) checkMove(f *fact, c *claim) *core.Violation {
	if f.status.state == c.state {
		return nil
	}
	m := core.Move{Claim: x.coreClaim(c), To: core.State(f.status.state), Seq: f.status.commitSeq}
	m.By, m.Live = x.moverOf(f, c)
	if m.Commits() {
		// No claim is archived while it overlaps a call under way, but for that call's base.
		held, sinceItsGrant := c.heldSlot(), m.By == core.Caller && c.state == claimed && m.Claim.Base == 0
		m.Holders = x.holdersForCheck(&held, c.at, !sinceItsGrant)
		if x.version == 1 { // The first release granted both of two spellings, and its calls may still be under way.
			m.Holders = slices.DeleteFunc(m.Holders, func(o core.Claim) bool { return !c.slot.overlaps(&x.claimAt(offset(o.ID)).slot) })
		}
	}
	return m.Check()
}

func (x *call) moverOf(f *fact, c *claim) (by core.Mover, live bool) {
	switch {
	case c.state == claimed && c.step.records():
		return core.Import, true
	case f.cause == causeFail && f.attempt == 0 && c.imported(): // A later observed call stands for it.
		return core.Import, true
	case f.cause == causeFail && f.attempt == 0: // A decline that came too late, where no check can have repeated the call.
		return core.Provider, false
	case f.cause == causeCommit || f.cause == causeFail:
		return core.Caller, c.step != nil && c.step.runs(c.epoch) && c.step.began == f.attempt
	case f.cause == causeAdopt || f.cause == causeCancel && !c.goesWithItsNeeds():
		return core.Attempt, x.live.Get(f.attempt) != nil
	case f.cause >= causeFinding && f.manual:
		return core.Person, false
	case f.cause >= causeFinding || f.cause == causeReport || f.cause == causeRefusedCommit,
		f.cause == causeAssumed && f.status.state == compensated: // A decline that came too late.
		return core.Provider, false
	}
	return core.Ledger, false
}

func (c *claim) goesWithItsNeeds() bool {
	return c.ends.has(endBaseLost) && c.flags.has(flagCancelOnLoss)
}

// holdersForCheck leaves out the claim at own. It is nil, and costs no memory, for a slot that is free.
func (t *taskState) holdersForCheck(s *slot, own offset, searchesArchive bool) (holders []core.Claim) {
	for first := range t.searches(s) {
		for at := range t.slots.reaching(first, s.from, s.to) {
			if len(holders) == limits.MaxRefusalClaims {
				break
			}
			if at != own {
				holders = append(holders, t.coreClaim(t.claimAt(at)))
			}
		}
		if searchesArchive {
			for _, c := range t.archivedHolders(nil, s, first, limits.MaxRefusalClaims, passesNone) {
				holders = append(holders, t.coreClaim(c))
			}
		}
	}
	return holders
}
