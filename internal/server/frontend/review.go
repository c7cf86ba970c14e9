package frontend

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

type reviewService struct{ s *Server }

func (v reviewService) ask(ctx context.Context, r *wire.Review) (*wire.ReviewReply, error) {
	req := requestOf(ctx)
	if refused := cmp.Or(req.who.need(ledger.RoleFor(r.Message())), ledger.PrepareReview(r)); refused != nil {
		return nil, connectError(refused)
	}
	cmd := wire.ForReview(req.who.ledgerNamespace(), r)
	cmd.Actor = req.who.key.Name
	reply, err := v.s.command(ctx, cmd)
	if err != nil {
		return nil, err
	}
	var full *v1.Result
	full, req.unsent = req.share.room.hold(nil, reply.Review.SizeVT())
	return reply.Review, requestOf(ctx).failure(full.GetError())
}

func (v reviewService) DescribeTask(ctx context.Context, r *v1.DescribeTaskRequest) (*v1.DescribeTaskResponse, error) {
	reply, err := v.ask(ctx, &wire.Review{Kind: &wire.Review_Describe{Describe: r}})
	return reply.GetTask(), err
}

func (v reviewService) GetHistory(ctx context.Context, r *v1.GetHistoryRequest) (*v1.GetHistoryResponse, error) {
	reply, err := v.ask(ctx, &wire.Review{Kind: &wire.Review_History{History: r}})
	return reply.GetHistory(), err
}

func (v reviewService) CloseTask(ctx context.Context, r *v1.CloseTaskRequest) (*v1.CloseTaskResponse, error) {
	reply, err := v.ask(ctx, &wire.Review{Kind: &wire.Review_Close{Close: r}})
	if err != nil {
		return nil, err
	}
	return &v1.CloseTaskResponse{Closure: reply.GetTask().GetClosure()}, nil
}

func (v reviewService) Import(ctx context.Context, r *v1.ImportRequest) (*v1.ImportResponse, error) {
	reply, err := v.ask(ctx, &wire.Review{Kind: &wire.Review_Import{Import: r}})
	return reply.GetImport(), err
}

func (v reviewService) FenceAttempt(ctx context.Context, r *v1.FenceAttemptRequest) (*v1.FenceAttemptResponse, error) {
	if _, err := v.ask(ctx, &wire.Review{Kind: &wire.Review_Fence{Fence: r}}); err != nil {
		return nil, err
	}
	return &v1.FenceAttemptResponse{}, nil
}

func (v reviewService) ListWaiting(ctx context.Context, r *v1.ListWaitingRequest) (*v1.ListWaitingResponse, error) {
	query := &wire.WaitingQuery{Provider: r.Provider, Limit: r.Limit, MinAgeMs: r.MinAgeMs, Pending: r.Pending}
	if r.Cursor != "" {
		since, token, ok := strings.Cut(r.Cursor, ".")
		sinceMs, err := strconv.ParseInt(since, 10, 64)
		if !ok || err != nil || len(token) > ledger.MaxNameBytes {
			return nil, connect.NewError(connect.CodeInvalidArgument, "cursor is not the next_cursor of a page")
		}
		query.After = &wire.WaitingPlace{SinceMs: sinceMs, Token: token}
	}
	reply, err := v.ask(ctx, &wire.Review{Kind: &wire.Review_Waiting{Waiting: query}})
	if err != nil {
		return nil, err
	}
	page := reply.Waiting
	response := &v1.ListWaitingResponse{Unreached: page.Unreached, Total: page.Total}
	for _, w := range page.Waiters {
		c := w.Claim
		c.Wait, c.Why, c.Remedy = explain(w)
		response.Claims = append(response.Claims, c)
	}
	if page.More {
		last := response.Claims[len(response.Claims)-1]
		response.NextCursor = fmt.Sprint(last.SinceMs, ".", last.Claim.Token)
	}
	return response, nil
}

func (v reviewService) ListProviders(ctx context.Context, _ *v1.ListProvidersRequest) (*v1.ListProvidersResponse, error) {
	reply, err := v.s.command(ctx, readDirectory())
	if err != nil {
		return nil, err
	}
	response := &v1.ListProvidersResponse{Providers: directory.Providers(reply.Directory, requestOf(ctx).who.ledgerNamespace())}
	slices.SortFunc(response.Providers, func(a, b *v1.SetProviderRequest) int { return cmp.Compare(a.Name, b.Name) })
	return response, nil
}
