package frontend

import (
	"cmp"
	"context"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/budget"
	"intentledger/internal/server/node"
	"intentledger/internal/server/wire"
)

// call has the host carry out a command for a unary request. It abandons the command if the
// caller goes away or its key is revoked. release runs once the host has let go of it.
func (s *Server) call(ctx context.Context, cmd *wire.Command, release func()) (*wire.Reply, error) {
	done := make(chan *wire.Reply, 1)
	call := &node.Call{Command: cmd, Done: func(reply *wire.Reply) {
		release()
		done <- reply
	}}
	repeatable := cmd.SafeToRepeat()
	s.host.Submit(call)
	supervise := time.NewTicker(superviseEvery)
	defer supervise.Stop()
	var err error
	for err == nil {
		select {
		case reply := <-done:
			return reply, nil
		case <-ctx.Done():
			err = whyEnded(ctx)
		case <-supervise.C:
			who := requestOf(ctx).who
			if name := cmp.Or(cmd.GetRevokeKey(), cmd.GetNarrowKey().GetName()); name != "" && name == who.key.Name {
				continue // A key that revokes or narrows itself must still hear which nodes have not stored that.
			}
			if err = s.keys.check(who); repeatable && s.host.HeldUp(call) {
				err = errHeldUp
			}
		}
	}
	s.host.Abandon(call)
	return nil, err
}

// command is call for administration.
func (s *Server) command(ctx context.Context, cmd *wire.Command) (*wire.Reply, error) {
	room, size := requestOf(ctx).share.room, callBytes
	if cmd.GetStatus() != nil {
		size = 0 // It must be answered however much work is in hand.
	}
	c, full := take(room, budget.Plain, size, budget.NewWork)
	if full != nil {
		return nil, connectError(full)
	}
	reply, err := s.call(ctx, cmd, func() { room.ReturnAll(c) })
	if err != nil {
		return nil, err
	}
	return reply, requestOf(ctx).failure(reply.GetResult().GetError())
}

// operate serves one unary operation, and picks its response out of the result.
func operate[Response any](ctx context.Context, s *Server, op *v1.Op, pick func(*v1.Result) *Response) (*Response, error) {
	req := requestOf(ctx)
	traced := s.tracer.Begin(req.traceparent, req.who.ledgerNamespace(), op)
	_, c, refused := s.admit(req.who, op, req.share.room)
	req.body.arrived()
	if refused != nil {
		traced.Refuse(refused)
		s.metrics.TurnedAway(op, refused)
		return nil, connectError(refused)
	}
	if wait := time.Duration(op.WaitMs()) * time.Millisecond; wait > 0 {
		// It fails only on a connection that is already broken.
		_ = req.control.SetWriteDeadline(time.Now().Add(wait + answerTimeout + s.limits.transfer))
	}
	cmd := req.who.command(op)
	cmd.Traced = traced != nil
	markUnparked(cmd, c)
	reply, err := s.call(ctx, cmd, func() { req.share.room.ReturnAll(c) })
	if err != nil {
		traced.Refuse(&v1.Error{Code: uint32(connect.CodeOf(err))})
		return nil, err
	}
	traced.End(reply)
	if err := req.holdResult(reply.Result.SizeVT()); err != nil {
		return nil, err
	}
	return pick(reply.Result), req.failure(reply.Result.GetError())
}

type ledgerService struct{ s *Server }

func (l ledgerService) Begin(ctx context.Context, r *v1.BeginRequest) (*v1.BeginResponse, error) {
	return operate(ctx, l.s, wire.OpOf(r), (*v1.Result).GetBegin)
}

func (l ledgerService) Renew(ctx context.Context, r *v1.RenewRequest) (*v1.RenewResponse, error) {
	return operate(ctx, l.s, wire.OpOf(r), (*v1.Result).GetRenew)
}

func (l ledgerService) Decide(ctx context.Context, r *v1.DecideRequest) (*v1.DecideResponse, error) {
	return operate(ctx, l.s, wire.OpOf(r), (*v1.Result).GetDecide)
}

func (l ledgerService) Finish(ctx context.Context, r *v1.FinishRequest) (*v1.FinishResponse, error) {
	return operate(ctx, l.s, wire.OpOf(r), (*v1.Result).GetFinish)
}

func (l ledgerService) Release(ctx context.Context, r *v1.ReleaseRequest) (*v1.ReleaseResponse, error) {
	return operate(ctx, l.s, wire.OpOf(r), (*v1.Result).GetRelease)
}

func (l ledgerService) Claim(ctx context.Context, r *v1.ClaimRequest) (*v1.ClaimResponse, error) {
	return operate(ctx, l.s, wire.OpOf(r), (*v1.Result).GetClaim)
}

func (l ledgerService) Commit(ctx context.Context, r *v1.CommitRequest) (*v1.CommitResponse, error) {
	return operate(ctx, l.s, wire.OpOf(r), (*v1.Result).GetCommit)
}

func (l ledgerService) ClaimAll(ctx context.Context, r *v1.ClaimAllRequest) (*v1.ClaimAllResponse, error) {
	group, err := operate(ctx, l.s, wire.OpOf(r), (*v1.Result).GetClaimAll)
	requestOf(ctx).fitGrants(group)
	return group, err
}

func (l ledgerService) CheckTurn(ctx context.Context, r *v1.CheckTurnRequest) (*v1.CheckTurnResponse, error) {
	return operate(ctx, l.s, wire.OpOf(r), (*v1.Result).GetCheckTurn)
}

func (l ledgerService) OpenTurn(ctx context.Context, r *v1.OpenTurnRequest) (*v1.OpenTurnResponse, error) {
	return operate(ctx, l.s, wire.OpOf(r), (*v1.Result).GetOpenTurn)
}

func (l ledgerService) EndTurnCall(ctx context.Context, r *v1.EndTurnCallRequest) (*v1.EndTurnCallResponse, error) {
	return operate(ctx, l.s, wire.OpOf(r), (*v1.Result).GetEndTurnCall)
}

func (l ledgerService) PauseTurn(ctx context.Context, r *v1.PauseTurnRequest) (*v1.PauseTurnResponse, error) {
	return operate(ctx, l.s, wire.OpOf(r), (*v1.Result).GetPauseTurn)
}

func (l ledgerService) Report(ctx context.Context, r *v1.ReportRequest) (*v1.ReportResponse, error) {
	return operate(ctx, l.s, wire.OpOf(r), (*v1.Result).GetReport)
}

func (l ledgerService) GetStanding(ctx context.Context, r *v1.GetStandingRequest) (*v1.GetStandingResponse, error) {
	return operate(ctx, l.s, wire.OpOf(r), (*v1.Result).GetGetStanding)
}

func (l ledgerService) ListEntries(ctx context.Context, r *v1.ListEntriesRequest) (*v1.ListEntriesResponse, error) {
	return operate(ctx, l.s, wire.OpOf(r), (*v1.Result).GetListEntries)
}

func (l ledgerService) Mark(ctx context.Context, r *v1.MarkRequest) (*v1.MarkResponse, error) {
	return operate(ctx, l.s, wire.OpOf(r), (*v1.Result).GetMark)
}

func (l ledgerService) Fail(ctx context.Context, r *v1.FailRequest) (*v1.FailResponse, error) {
	return operate(ctx, l.s, wire.OpOf(r), (*v1.Result).GetFail)
}

func (l ledgerService) Resolve(ctx context.Context, r *v1.ResolveRequest) (*v1.ResolveResponse, error) {
	return operate(ctx, l.s, wire.OpOf(r), (*v1.Result).GetResolve)
}

func (l ledgerService) SetTask(ctx context.Context, r *v1.SetTaskRequest) (*v1.SetTaskResponse, error) {
	return operate(ctx, l.s, wire.OpOf(r), (*v1.Result).GetSetTask)
}

func (l ledgerService) GetTask(ctx context.Context, r *v1.GetTaskRequest) (*v1.GetTaskResponse, error) {
	return operate(ctx, l.s, wire.OpOf(r), (*v1.Result).GetGetTask)
}

func (l ledgerService) ListEffects(ctx context.Context, r *v1.ListEffectsRequest) (*v1.ListEffectsResponse, error) {
	return operate(ctx, l.s, wire.OpOf(r), (*v1.Result).GetListEffects)
}

func (l ledgerService) SetProvider(ctx context.Context, r *v1.SetProviderRequest) (*v1.SetProviderResponse, error) {
	return operate(ctx, l.s, wire.OpOf(r), (*v1.Result).GetSetProvider)
}

func (l ledgerService) PollChores(ctx context.Context, r *v1.PollChoresRequest) (*v1.PollChoresResponse, error) {
	return operate(ctx, l.s, wire.OpOf(r), (*v1.Result).GetPollChores)
}

func (l ledgerService) Settle(ctx context.Context, r *v1.SettleRequest) (*v1.SettleResponse, error) {
	return operate(ctx, l.s, wire.OpOf(r), (*v1.Result).GetSettle)
}
