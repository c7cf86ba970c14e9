package core

import "fmt"

// A Step is what the core knows of one.
type Step struct {
	Epoch uint64 // The highest that was issued.
	Live  ID     // Its live attempt, which has that epoch, or 0.
	// These count the claims that the step has made or has begun to cancel.
	Pending, Unresolved int
}

// Runs reports whether an epoch is the step's live attempt.
func (s Step) Runs(epoch uint64) bool { return s.Live != 0 && s.Epoch == epoch }

// MayFinish is false while any call of the step has no known end.
func (s Step) MayFinish() bool { return s.Pending == 0 }

// A Begin starts an attempt.
type Begin struct {
	Step  Step
	Epoch uint64
}

// Check returns nil if the attempt may begin.
func (b Begin) Check() *Violation {
	switch {
	case b.Step.Live != 0:
		return &Violation{Rule: fmt.Sprintf("epoch %d would begin while epoch %d is live", b.Epoch, b.Step.Epoch)}
	case b.Epoch <= b.Step.Epoch:
		return &Violation{Rule: fmt.Sprintf("epoch %d would begin after epoch %d", b.Epoch, b.Step.Epoch)}
	}
	return nil
}

// An End ends an attempt.
type End struct {
	Step     Step
	Attempt  ID
	Finishes bool // The step is done.
}

// Check returns nil if the attempt may end so.
func (e End) Check() *Violation {
	switch {
	case e.Attempt == 0 || e.Attempt != e.Step.Live:
		return &Violation{Rule: "an attempt that is not live would end"}
	case e.Step.Pending > e.Step.Unresolved:
		return &Violation{Rule: fmt.Sprintf("epoch %d would end, and leave a claim CLAIMED", e.Step.Epoch)}
	case e.Finishes && !e.Step.MayFinish():
		return &Violation{Rule: fmt.Sprintf("epoch %d would finish its step with a claim unresolved", e.Step.Epoch)}
	}
	return nil
}
