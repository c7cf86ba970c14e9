package shard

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

func (s *Shard) renew(c *Call, request *v1.RenewRequest) {
	var order []uint32
	parts := map[uint32]*v1.RenewRequest{}
	for _, a := range request.Attempts {
		id := s.dir.Partition(a.Task)
		if parts[id] == nil {
			parts[id] = &v1.RenewRequest{}
			order = append(order, id)
		}
		parts[id].Attempts = append(parts[id].Attempts, a)
	}
	response := &v1.RenewResponse{}
	all := NewGather(func() { c.Finish(&wire.Reply{Result: &v1.Result{Response: &v1.Result_Renew{Renew: response}}}) })
	for _, id := range order {
		command := wire.ForOp(c.Command.Namespace, &v1.Op{Request: &v1.Op_Renew{Renew: parts[id]}})
		s.AskGroup(id, command, renewWithin, all.Part(func(reply *wire.Reply) {
			if renewed := reply.Result.GetRenew(); renewed != nil {
				response.Fenced = append(response.Fenced, renewed.Fenced...)
				response.Unreached = append(response.Unreached, renewed.Unreached...)
			} else {
				response.Unreached = append(response.Unreached, parts[id].Attempts...)
			}
		}))
	}
	all.End()
}

// settle lands each finding alone. If any fails, the call has the first such error.
func (s *Shard) settle(c *Call, request *v1.SettleRequest) {
	results := make([]*v1.Result, len(request.Findings))
	all := NewGather(func() {
		response := &v1.SettleResponse{}
		for _, result := range results {
			if result.GetError() != nil {
				c.Finish(&wire.Reply{Result: wire.Failed(result.GetError())})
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
		c.Finish(&wire.Reply{Result: &v1.Result{Response: &v1.Result_Settle{Settle: response}}})
	})
	for i, finding := range request.Findings {
		command := &wire.Command{
			Namespace: c.Command.Namespace,
			Actor:     c.Command.Actor,
			Kind:      &wire.Command_Settlement{Settlement: chores.Settlement(finding)},
		}
		s.AskGroup(s.dir.Partition(finding.Task), command, Patiently, all.Part(func(reply *wire.Reply) { results[i] = reply.Result }))
	}
	all.End()
}
