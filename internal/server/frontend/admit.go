package frontend

import (
	"cmp"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

// admit is the one door for operations, unary or streamed. It checks the key's role, then
// the operation, then for room. If all is well the caller owes the cost to room.
func admit(who *identity, op *v1.Op, room *allowance) (*wire.Command, cost, *v1.Error) {
	role, p := ledger.RoleFor(op.Message()), priorityOf(op)
	if denied := who.need(role); denied != nil {
		return nil, cost{}, denied
	}
	if bad := ledger.Prepare(op); bad != nil {
		return nil, cost{}, bad
	}
	c := cost{costOps: 1}
	if size := int64(op.SizeVT()); size > smallMessageBytes {
		c[costLargeOpBytes] = size
	} else {
		c[costSmallOpBytes] = size
	}
	if op.WaitMs() > 0 && p != urgent {
		c[costWaiters] = 1
	}
	if full := room.take(c, p); full != nil {
		return nil, cost{}, full
	}
	cmd := wire.ForOp(who.ledgerNamespace(), op)
	if role == v1.Role_ROLE_OPERATOR {
		cmd.Actor = who.key.Name
	}
	return cmd, c, nil
}

var priorities = [...]priority{ledger.NewWork: newWork, ledger.Ongoing: ongoing, ledger.Urgent: urgent}

func priorityOf(op *v1.Op) priority { return priorities[ledger.OperationOf(op.Message()).Priority] }

// pathPriorities rank an HTTP request before its body has been read.
var pathPriorities = func() map[string]priority {
	byPath := map[string]priority{ledgerv1connect.StreamExchangeProcedure: urgent}
	for number := 1; number < ledger.Methods; number++ {
		method := ledger.Method(number)
		byPath["/"+ledgerv1connect.LedgerName+"/"+method.Name] = priorities[method.Priority]
	}
	return byPath
}()

func requestPriority(path string) priority { return cmp.Or(pathPriorities[path], newWork) }
