package frontend

import (
	"cmp"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
	"intentledger/internal/server/budget"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/rights"
	"intentledger/internal/server/wire"
)

// admit is the one door for operations, unary or streamed. It checks the key's rights, then
// the operation, then for room. If all is well the caller owes the cost to room.
func (s *Server) admit(who *identity, op *v1.Op, room *budget.Budget) (size int, c budget.Cost, refused *v1.Error) {
	if denied := rights.Check(who.key, op.Message()); denied != nil {
		return 0, budget.Cost{}, denied
	}
	if bad := ledger.Prepare(op); bad != nil {
		return 0, budget.Cost{}, bad
	}
	size = op.SizeVT()
	c, refused = s.takeRoom(room, op, size)
	return size, c, refused
}

// command wraps an operation that has been admitted.
func (who *identity) command(op *v1.Op) *wire.Command {
	cmd := who.sign(wire.ForOp(who.ledgerNamespace(), op))
	if rights.NeedsOperator(op.Message()) {
		cmd.Actor = who.key.Name
	}
	return cmd
}

// admitForward counts an operation that another node has admitted and forwarded, as if it had come
// here. Otherwise a leader would have to hold as much as all the cluster's doors let in.
func (s *Server) admitForward(cmd *wire.Command) (release func(), refused *v1.Error) {
	op, room := cmd.GetOp(), s.shareOf(cmd.Namespace).room
	c, full := s.takeRoom(room, op, op.SizeVT())
	if full != nil {
		return nil, full
	}
	markUnparked(cmd, c)
	return func() { room.ReturnAll(c) }, nil
}

var priorities = [...]budget.Priority{ledger.NewWork: budget.NewWork, ledger.Ongoing: budget.Ongoing, ledger.Urgent: budget.Urgent}

func priorityOf(op *v1.Op) budget.Priority {
	return priorities[ledger.OperationOf(op.Message()).Priority]
}

// pathPriorities rank an HTTP request before its body has been read.
var pathPriorities = func() map[string]budget.Priority {
	byPath := map[string]budget.Priority{ledgerv1connect.StreamExchangeProcedure: budget.Urgent}
	for number := 1; number < ledger.Methods; number++ {
		method := ledger.Method(number)
		byPath["/"+ledgerv1connect.LedgerName+"/"+method.Name] = priorities[method.Priority]
	}
	return byPath
}()

func requestPriority(path string) budget.Priority {
	return cmp.Or(pathPriorities[path], budget.NewWork)
}
