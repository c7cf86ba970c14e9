package client

import (
	"context"
	"errors"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connectproto"
	"google.golang.org/protobuf/proto"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
)

// unary carries each of a link's operations as its own call of the Ledger service.
type unary struct {
	link   *link
	ledger ledgerv1connect.LedgerClient
}

func newUnary(l *link) *unary { return &unary{l, ledgerv1connect.NewLedgerClient(l.rpc)} }

func (u *unary) start() {}

func (u *unary) recall() bool { return false }

// exchange ends with the link because the link closes its connections.
func (u *unary) exchange(ctx context.Context, op *v1.Op, _ int) (*v1.Result, error) {
	res, err := u.call(ctx, op)
	if err == nil {
		return res, nil
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	e, ok := errors.AsType[*connect.Error](err)
	if unsendable(err) {
		return failed(errorf(connect.CodeInvalidArgument, "%s", e.Message())), nil
	}
	// Only an error that arose on this side has a cause. A timeout is ctx's, about to show.
	if !ok || e.Unwrap() != nil && e.Code() != connect.CodeDeadlineExceeded {
		u.link.broke(err)
	}
	if u.link.ctx.Err() != nil {
		return nil, context.Cause(u.link.ctx)
	}
	return answered(e), nil
}

// unsendable reports a request that could not be encoded: JSON cannot carry bad UTF-8.
func unsendable(err error) bool {
	return connect.CodeOf(err) == connect.CodeInternal && errors.Is(err, proto.Error)
}

// answered is a node's error as a stream would have carried it.
func answered(e *connect.Error) *v1.Result {
	res := failed(errorf(e.Code(), "%s", e.Message()))
	for _, detail := range e.Details() {
		msg, _ := connectproto.UnmarshalErrorDetail(detail)
		if refusal, ok := msg.(*v1.Refusal); ok {
			res.GetError().Refusal = refusal
		}
	}
	return res
}

func (u *unary) call(ctx context.Context, op *v1.Op) (*v1.Result, error) {
	switch r := op.Request.(type) {
	case *v1.Op_Begin:
		res, err := u.ledger.Begin(ctx, r.Begin)
		return &v1.Result{Response: &v1.Result_Begin{Begin: res}}, err
	case *v1.Op_Renew:
		res, err := u.ledger.Renew(ctx, r.Renew)
		return &v1.Result{Response: &v1.Result_Renew{Renew: res}}, err
	case *v1.Op_Decide:
		res, err := u.ledger.Decide(ctx, r.Decide)
		return &v1.Result{Response: &v1.Result_Decide{Decide: res}}, err
	case *v1.Op_Finish:
		res, err := u.ledger.Finish(ctx, r.Finish)
		return &v1.Result{Response: &v1.Result_Finish{Finish: res}}, err
	case *v1.Op_Release:
		res, err := u.ledger.Release(ctx, r.Release)
		return &v1.Result{Response: &v1.Result_Release{Release: res}}, err
	case *v1.Op_Claim:
		res, err := u.ledger.Claim(ctx, r.Claim)
		return &v1.Result{Response: &v1.Result_Claim{Claim: res}}, err
	case *v1.Op_ClaimAll:
		res, err := u.ledger.ClaimAll(ctx, r.ClaimAll)
		return &v1.Result{Response: &v1.Result_ClaimAll{ClaimAll: res}}, err
	case *v1.Op_Report:
		res, err := u.ledger.Report(ctx, r.Report)
		return &v1.Result{Response: &v1.Result_Report{Report: res}}, err
	case *v1.Op_GetStanding:
		res, err := u.ledger.GetStanding(ctx, r.GetStanding)
		return &v1.Result{Response: &v1.Result_GetStanding{GetStanding: res}}, err
	case *v1.Op_Mark:
		res, err := u.ledger.Mark(ctx, r.Mark)
		return &v1.Result{Response: &v1.Result_Mark{Mark: res}}, err
	case *v1.Op_Commit:
		res, err := u.ledger.Commit(ctx, r.Commit)
		return &v1.Result{Response: &v1.Result_Commit{Commit: res}}, err
	case *v1.Op_Fail:
		res, err := u.ledger.Fail(ctx, r.Fail)
		return &v1.Result{Response: &v1.Result_Fail{Fail: res}}, err
	case *v1.Op_Resolve:
		res, err := u.ledger.Resolve(ctx, r.Resolve)
		return &v1.Result{Response: &v1.Result_Resolve{Resolve: res}}, err
	case *v1.Op_SetTask:
		res, err := u.ledger.SetTask(ctx, r.SetTask)
		return &v1.Result{Response: &v1.Result_SetTask{SetTask: res}}, err
	case *v1.Op_GetTask:
		res, err := u.ledger.GetTask(ctx, r.GetTask)
		return &v1.Result{Response: &v1.Result_GetTask{GetTask: res}}, err
	case *v1.Op_ListEffects:
		res, err := u.ledger.ListEffects(ctx, r.ListEffects)
		return &v1.Result{Response: &v1.Result_ListEffects{ListEffects: res}}, err
	case *v1.Op_SetProvider:
		res, err := u.ledger.SetProvider(ctx, r.SetProvider)
		return &v1.Result{Response: &v1.Result_SetProvider{SetProvider: res}}, err
	case *v1.Op_PollChores:
		res, err := u.ledger.PollChores(ctx, r.PollChores)
		return &v1.Result{Response: &v1.Result_PollChores{PollChores: res}}, err
	case *v1.Op_Settle:
		res, err := u.ledger.Settle(ctx, r.Settle)
		return &v1.Result{Response: &v1.Result_Settle{Settle: res}}, err
	}
	panic("client: an operation has no unary method")
}
