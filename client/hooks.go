package client

// Point is a moment in a provider call. A batch is one call.
type Point string

const (
	// BeforeCall is after the grant and the lease check, and before Call runs.
	BeforeCall Point = "before_call"
	// AfterCall is after Call has made an effect, and before the ledger is told.
	AfterCall Point = "after_call"
	// AfterCommit is after the ledger has been told, and before the caller is.
	AfterCommit Point = "after_commit"
)

// Hooks are for testing agents. They run on the agent's goroutines, and may block them. Either may be nil.
type Hooks struct {
	// Begun sees each attempt before its caller does.
	Begun func(Step, *Attempt)
	// Reached sees each call at each point. If it crashes the attempt, the call goes no further.
	Reached func(Point, *Grant)
}

// reach runs the hook for a point, and returns ErrCrashed if the attempt has crashed by then.
func (a *Attempt) reach(p Point, g *Grant) error {
	if a.client.hooks.Reached == nil {
		return nil
	}
	a.client.hooks.Reached(p, g)
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.faults.crashed {
		return ErrCrashed
	}
	return nil
}
