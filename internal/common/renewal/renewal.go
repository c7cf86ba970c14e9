// Package renewal divides a worker's Renew among the leaders, as a relay must, and joins their answers.
// It has no I/O or clock, so the simulator runs it too.
package renewal

import (
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
)

// StragglerWait is how long the other leaders have, once one has answered. So a lost one delays few leases.
// A straggler still renews its leases, though nobody hears of it.
const StragglerWait = 250 * time.Millisecond

// A Part is what one node is asked. The parts of different workers share packets but not requests,
// since one bad attempt fails its whole request.
type Part[Node comparable] struct {
	To       Node
	Request  *v1.RenewRequest
	answered bool
}

// A Split gives one result. A worker takes any attempt that this leaves out for renewed, so it lists
// as unreached all those for which no node has spoken.
type Split[Node comparable] struct {
	Parts []*Part[Node]

	heard int
	whole *v1.RenewResponse // Nil once the result has been given.
}

// Divide sends a request with no attempts to home.
func Divide[Node comparable](attempts []*v1.Attempt, home Node, leaderOf func(*v1.Attempt) Node) *Split[Node] {
	s, parts := &Split[Node]{whole: &v1.RenewResponse{}}, map[Node]*v1.RenewRequest{}
	requestTo := func(n Node) *v1.RenewRequest {
		if parts[n] == nil {
			parts[n] = &v1.RenewRequest{}
			s.Parts = append(s.Parts, &Part[Node]{To: n, Request: parts[n]})
		}
		return parts[n]
	}
	for _, a := range attempts {
		request := requestTo(leaderOf(a))
		request.Attempts = append(request.Attempts, a)
	}
	if len(attempts) == 0 {
		requestTo(home)
	}
	return s
}

// Hear takes a part's answer, and returns the worker's result if that is now due.
func (s *Split[Node]) Hear(part *Part[Node], res *v1.Result) *v1.Result {
	switch e := res.GetError(); {
	case s.whole == nil:
		return nil
	case e != nil && !mayPass(connect.Code(e.Code)):
		s.whole = nil
		return res
	case e == nil:
		part.answered = true
		s.whole.Fenced = append(s.whole.Fenced, res.GetRenew().GetFenced()...)
		s.whole.Unreached = append(s.whole.Unreached, res.GetRenew().GetUnreached()...)
	}
	if s.heard++; s.heard < len(s.Parts) {
		return nil
	}
	return s.End()
}

// End waits for no more parts. It returns nil if the worker has had its result.
func (s *Split[Node]) End() *v1.Result {
	whole := s.whole
	if whole == nil {
		return nil
	}
	s.whole = nil
	for _, part := range s.Parts {
		if !part.answered {
			whole.Unreached = append(whole.Unreached, part.Request.Attempts...)
		}
	}
	return &v1.Result{Response: &v1.Result_Renew{Renew: whole}}
}

func mayPass(code connect.Code) bool {
	return code == connect.CodeUnavailable || code == connect.CodeCanceled || code == connect.CodeDeadlineExceeded || code == connect.CodeResourceExhausted
}
