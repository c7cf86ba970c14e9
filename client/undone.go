package client

import v1 "intentledger/api/intentledger/v1"

// Undone is Begin's error for a step that finished, and has since lost an effect that it made or
// was handed. It matches ErrUndone. Do not act on Result, and do not retry: the cancellation may
// have been meant. To run the step again on purpose, pass this as Step.Reopen.
type Undone struct {
	Task, Step string
	Finish     uint64   // The epoch that finished the step.
	Result     []byte   // What it finished with.
	Effects    []*Claim // Those that no longer stand.
	Standing   []*Claim // Effects of the same kinds and subjects that stand now.

	refusal *Error
}

func (e *Undone) Error() string { return e.Unwrap().Error() }

func (e *Undone) Unwrap() error {
	if e.refusal == nil { // It was put together from stored fields.
		return ErrUndone
	}
	return e.refusal
}

func newUndone(s *Step, refusal *Error, details *v1.Refusal) *Undone {
	return &Undone{
		Task: s.Task, Step: s.Name, Finish: details.GetFinish(), Result: details.GetResult(),
		Effects: refusal.Claims, Standing: refusal.Standing, refusal: refusal,
	}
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
