package client

import v1 "intentledger/api/intentledger/v1"

// Undone is the error of a step that a later request has overtaken: an effect that it made or was handed has
// since been changed, or it would change what a later step did. It matches ErrUndone. Do not act on Result,
// and do not retry: the change may have been meant. To run the step again on purpose, as the task's latest,
// pass this as Step.Reopen.
type Undone struct {
	Task, Step string
	Finish     uint64   // Names the run of the step that was overtaken.
	Finished   bool     // That run had finished.
	Result     []byte   // What it finished with, if it did.
	Effects    []*Claim // Those that no longer stand, or that are a later step's.
	Standing   []*Claim // Effects of the same kinds and subjects that stand now.
	ChangedBy  []string // The steps that made the changes. A person's change is an empty name.

	refusal *Error
}

func (e *Undone) Error() string { return e.Unwrap().Error() }

func (e *Undone) Unwrap() error {
	if e.refusal == nil { // It was put together from stored fields.
		return ErrUndone
	}
	return e.refusal
}

// explain makes an *Undone of an UNDONE refusal, and leaves any other error as it is.
func (s *Step) explain(err error) error {
	e := refusalOf(err)
	if e == nil || e.Reason != v1.Reason_REASON_UNDONE {
		return err
	}
	return &Undone{
		Task: s.Task, Step: s.Name, Finish: e.details.Finish, Finished: e.details.Finished, Result: e.details.Result,
		Effects: e.Claims, Standing: e.Standing, ChangedBy: e.details.ChangedBy, refusal: e,
	}
}

// undoneSinceFinish is for a Commit that finished the step, and was sent again after its effect had gone. A retry would be told the same.
func (a *Attempt) undoneSinceFinish(gone *Claim) error {
	return &Undone{Task: a.step.Task, Step: a.step.Name, Finish: a.Epoch(), Finished: true, Result: a.result, Effects: []*Claim{gone}}
}

// finishToReopen is 0 unless the step is to be reopened.
func (s *Step) finishToReopen() (uint64, error) {
	switch undone := s.Reopen; {
	case undone == nil:
		return 0, nil
	case undone.Task != s.Task || undone.Step != s.Name:
		return 0, invalidf("Step.Reopen is the refusal of %s/%s, not of %s/%s", undone.Task, undone.Step, s.Task, s.Name)
	default:
		return undone.Finish, nil
	}
}
