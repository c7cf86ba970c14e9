package node

import (
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

// renewWithin is how long a Renew waits for a partition, so that one without a leader does
// not hold up the answer for the others.
const renewWithin = 250 * time.Millisecond

// gather counts the parts of a call, and runs done when the last has ended.
type gather struct {
	open int
	done func()
}

// newGather starts with one part open: the caller's, which it ends once all have begun.
func newGather(done func()) *gather { return &gather{open: 1, done: done} }

func (g *gather) end() {
	if g.open--; g.open == 0 {
		g.done()
	}
}

// part returns a call whose reply goes to take.
func (n *Node) part(g *gather, command *wire.Command, take func(*wire.Reply)) *Call {
	g.open++
	return n.newCall(command, func(reply *wire.Reply) {
		take(reply)
		g.end()
	})
}

func (n *Node) renew(c *Call, request *v1.RenewRequest) {
	var order []uint32
	parts := map[uint32]*v1.RenewRequest{}
	for _, a := range request.Attempts {
		id := n.dir.Partition(a.Task)
		if parts[id] == nil {
			parts[id] = &v1.RenewRequest{}
			order = append(order, id)
		}
		parts[id].Attempts = append(parts[id].Attempts, a)
	}
	response := &v1.RenewResponse{}
	all := newGather(func() { c.finish(&wire.Reply{Result: &v1.Result{Response: &v1.Result_Renew{Renew: response}}}) })
	for _, id := range order {
		command := wire.ForOp(c.Command.Namespace, &v1.Op{Request: &v1.Op_Renew{Renew: parts[id]}})
		part := n.part(all, command, func(reply *wire.Reply) {
			if renewed := reply.Result.GetRenew(); renewed != nil {
				response.Fenced = append(response.Fenced, renewed.Fenced...)
				response.Unreached = append(response.Unreached, renewed.Unreached...)
			} else {
				response.Unreached = append(response.Unreached, parts[id].Attempts...)
			}
		})
		part.group, part.deadline = &n.groups[id], n.now+renewWithin
		n.dispatch(part)
	}
	all.end()
}

// settle lands each finding alone. If any fails, the call has the first such error.
func (n *Node) settle(c *Call, request *v1.SettleRequest) {
	results := make([]*v1.Result, len(request.Findings))
	all := newGather(func() {
		response := &v1.SettleResponse{}
		for _, result := range results {
			if result.GetError() != nil {
				c.finish(&wire.Reply{Result: wire.Failed(result.GetError())})
				return
			}
			response.Claims = append(response.Claims, result.GetSettle().GetClaims()...)
		}
		size := 0
		for _, claim := range response.Claims {
			if size += len(claim.Request) + len(claim.Receipt); size > ledger.MaxListedPayloadBytes {
				claim.Request, claim.Receipt = nil, nil
			}
		}
		c.finish(&wire.Reply{Result: &v1.Result{Response: &v1.Result_Settle{Settle: response}}})
	})
	for i, finding := range request.Findings {
		command := &wire.Command{
			Namespace: c.Command.Namespace,
			Actor:     c.Command.Actor,
			Kind:      &wire.Command_Settlement{Settlement: chores.Settlement(finding)},
		}
		part := n.part(all, command, func(reply *wire.Reply) { results[i] = reply.Result })
		part.group = &n.groups[n.dir.Partition(finding.Task)]
		n.dispatch(part)
	}
	all.end()
}
