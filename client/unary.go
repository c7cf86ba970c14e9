package client

import (
	"context"
	"errors"
	"strings"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connectproto"
	"google.golang.org/protobuf/proto"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
)

// unary carries each of a link's operations as its own call of the Ledger service.
type unary struct{ link *link }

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
	if !ok || e.Unwrap() != nil && e.Code() != connect.CodeDeadlineExceeded || saysMoved(e) {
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

// call finds the method by name: the operation claim_all is ClaimAll, and its result is claim_all.
func (u *unary) call(ctx context.Context, op *v1.Op) (*v1.Result, error) {
	request, result := op.Message().(proto.Message), new(v1.Result)
	name := strings.TrimSuffix(string(request.ProtoReflect().Descriptor().Name()), "Request")
	spec := connect.Spec{StreamType: connect.StreamTypeUnary, Procedure: "/" + ledgerv1connect.LedgerName + "/" + name}
	asked, answer := op.ProtoReflect(), result.ProtoReflect()
	field := asked.WhichOneof(asked.Descriptor().Oneofs().ByName("request")).Name()
	response := answer.Mutable(answer.Descriptor().Fields().ByName(field)).Message().Interface()
	return result, u.link.rpc.CallUnary(ctx, spec, request, response)
}
