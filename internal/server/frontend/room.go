package frontend

import (
	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/budget"
	"intentledger/internal/server/wire"
)

// This file says what operations and results cost of the node's budget.

// takeRoom finds room for an operation of size bytes, until its result is on its way.
func (s *Server) takeRoom(room *budget.Budget, op *v1.Op, size int) (budget.Cost, *v1.Error) {
	use, p, bytes := budget.Plain, priorityOf(op), callBytes+max(size-coveredBytes, 0)+s.splitBytes(op)
	switch {
	case size > smallMessageBytes:
		use = budget.Large
	case op.GetPollChores().GetWaitMs() > 0: // Polls end waits, so one that finds no room to wait may still take a chore.
		if c, full := take(room, budget.Polling, bytes, p); full == nil {
			return c, nil
		}
	case op.WaitMs() > 0 && p != budget.Urgent:
		use = budget.Waiting
	}
	return take(room, use, bytes, p)
}

// markUnparked tells a provider's queue of a poll that has been given no room to wait.
func markUnparked(cmd *wire.Command, c budget.Cost) {
	if cmd.GetOp().GetPollChores().GetWaitMs() > 0 && c[budget.Polling] == 0 {
		cmd.Unparked = true
	}
}

// splitBytes is what an operation takes once it has been split into calls to several partitions.
func (s *Server) splitBytes(op *v1.Op) int {
	if attempts := len(op.GetRenew().GetAttempts()); attempts > 1 {
		return attempts*renewedAttemptBytes + min(attempts, len(s.host.Directory().GetPlacements()))*callBytes
	}
	return max(len(op.GetSettle().GetFindings())-1, 0) * callBytes
}

// holdResult finds room for a result until the client has taken it. unread is what that client holds already.
func holdResult(room *budget.Budget, size int, unread int64) (budget.Cost, *v1.Error) {
	switch {
	case size <= smallResultBytes:
		return budget.Cost{}, nil
	case size <= modestResultBytes && unread < modestResultBytes:
		return take(room, budget.Unread, size, budget.Brief)
	}
	return take(room, budget.Unread, size, budget.Urgent)
}

func take(room *budget.Budget, use budget.Use, size int, p budget.Priority) (c budget.Cost, full *v1.Error) {
	if full = room.Take(use, int64(size), p); full == nil {
		c[use] = int64(size)
	}
	return c, full
}

// dropped stands for a result for which there is no room. A small request can have a large result.
// The client then knows as little as after a lost connection, and is told so with the same code.
func dropped(full *v1.Error) *v1.Error {
	return &v1.Error{Code: uint32(connect.CodeUnavailable), Message: "the result was dropped, though a write may have landed: " + full.Message}
}

// holdResult is that function for a unary call. The room is given back when its handler returns.
func (r *request) holdResult(size int) error {
	var full *v1.Error
	if r.unread, full = holdResult(r.share.room, size, 0); full != nil {
		return connectError(dropped(full))
	}
	return nil
}

// A share is a namespace's accounts with its node's budgets.
type share struct{ requests, streams, arriving, room *budget.Budget }

// shareOf keeps every share for good. There are no more namespaces than keys.
func (s *Server) shareOf(namespace string) *share {
	if known, ok := s.shares.Load(namespace); ok {
		return known.(*share)
	}
	made := &share{s.requests.ForNamespace(), s.streams.ForNamespace(), s.arriving.ForNamespace(), s.room.ForNamespace()}
	known, _ := s.shares.LoadOrStore(namespace, made)
	return known.(*share)
}
