package core

import "fmt"

// A Gate counts the unresolved claims that may hold up a step's new ones.
type Gate struct {
	OfStep, OfTask int
	StepOnly       bool // The task's setting.
}

// Shut reports whether the step's new claims must wait.
func (g Gate) Shut() bool { return g.OfStep > 0 || g.OfTask > 0 && !g.StepOnly }

// A Grant makes a new claim, which is CLAIMED.
type Grant struct {
	Step    Step
	Attempt ID
	Gate    Gate
	Claim   Claim
	// Recorded says that the call was made outside the ledger, as with an import. Nobody calls on such a grant, and what
	// has happened must be recorded, so neither the gate nor the slot stops it. Its Move decides whether it is committed.
	Recorded bool
	Holders  []Claim // At least those that overlap the claim's slot, unless it is Recorded.
}

// Check returns nil if the claim may be granted.
func (g *Grant) Check() *Violation {
	switch {
	case g.Attempt == 0 || g.Attempt != g.Step.Live:
		return &Violation{Rule: "an attempt that is not live would be granted a claim"}
	case g.Recorded:
		return nil
	case g.Gate.Shut():
		return &Violation{Rule: "a claim would be granted while another is unresolved"}
	}
	if o := g.Claim.firstIn(g.Holders, func(o *Claim) bool { return o.ID != g.Claim.Base || o.State != Committed }); o != nil {
		return &Violation{Rule: fmt.Sprintf("a claim would be granted in the slot of one that is %v", o.State), Claim: o.ID}
	}
	return nil
}
