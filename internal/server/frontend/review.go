package frontend

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/ledger"
	ledgerlimits "intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/wire"
)

type reviewService struct{ s *Server }

var errBadCursor = connect.NewError(connect.CodeInvalidArgument, "cursor is not the next_cursor of a page")

func (v reviewService) ask(ctx context.Context, r *wire.Review) (*wire.ReviewReply, error) {
	req := requestOf(ctx)
	if refused := ledger.PrepareReview(r); refused != nil {
		return nil, connectError(refused)
	}
	cmd := req.who.sign(wire.ForReview(req.who.ledgerNamespace(), r))
	cmd.Actor = req.who.key.Name
	reply, err := v.s.command(ctx, cmd)
	if err != nil {
		return nil, err
	}
	return reply.Review, req.holdResult(reply.Review.SizeVT())
}

func (v reviewService) DescribeTask(ctx context.Context, r *v1.DescribeTaskRequest) (*v1.DescribeTaskResponse, error) {
	reply, err := v.ask(ctx, &wire.Review{Kind: &wire.Review_Describe{Describe: r}})
	return reply.GetTask(), err
}

func (v reviewService) GetHistory(ctx context.Context, r *v1.GetHistoryRequest) (*v1.GetHistoryResponse, error) {
	reply, err := v.ask(ctx, &wire.Review{Kind: &wire.Review_History{History: r}})
	v.s.keys.nameActors(reply.GetHistory().GetEvents())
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
	if err := v.checkAccounts(ctx, r); err != nil {
		return nil, err
	}
	other, err := v.claimElsewhere(ctx, r)
	if err != nil {
		return nil, err
	}
	if refused := ledger.RefuseSharedToken(r, other); refused != nil {
		return nil, connectError(refused)
	}
	reply, err := v.ask(ctx, &wire.Review{Kind: &wire.Review_Import{Import: r}, TokenIsShared: other != nil})
	reserve := ledger.ReserveComposedName(ledger.Key{Namespace: requestOf(ctx).who.ledgerNamespace(), Name: r.Task})
	if reserve != nil && err == nil && v.s.host.Directory().GetLevel() >= wire.StatedLevel { // Until then, the partition's sweep is still to come.
		_, err = v.s.command(ctx, reserve)
	}
	return reply.GetImport(), err
}

// claimElsewhere returns the claim of another task that has an import's token, or nil. An observer
// makes its tokens up.
func (v reviewService) claimElsewhere(ctx context.Context, r *v1.ImportRequest) (*v1.Claim, error) {
	route, isToken := taskstore.RouteOfToken(r.Token)
	if !isToken || r.Observed || route == taskstore.RouteOf(r.Task) {
		return nil, nil
	}
	reply, err := v.ask(ctx, &wire.Review{Kind: &wire.Review_Find{Find: &wire.TokenQuery{Token: r.Token}}})
	if connect.CodeOf(err) == connect.CodeUnimplemented { // The cluster's level is too low to ask.
		return nil, nil
	}
	return reply.GetFound(), err
}

func (v reviewService) FenceAttempt(ctx context.Context, r *v1.FenceAttemptRequest) (*v1.FenceAttemptResponse, error) {
	if _, err := v.ask(ctx, &wire.Review{Kind: &wire.Review_Fence{Fence: r}}); err != nil {
		return nil, err
	}
	return &v1.FenceAttemptResponse{}, nil
}

func (v reviewService) ListWaiting(ctx context.Context, r *v1.ListWaitingRequest) (*v1.ListWaitingResponse, error) {
	query := &wire.WaitingQuery{Provider: r.Provider, Limit: r.Limit, MinAgeMs: r.MinAgeMs, Pending: r.Pending, State: r.State, OfTask: r.OfTask}
	if r.Cursor != "" {
		since, rest, ok := strings.Cut(r.Cursor, ".")
		token, task, _ := strings.Cut(rest, ".") // A node of 0.2.0 names no task.
		sinceMs, sinceErr := strconv.ParseInt(since, 10, 64)
		taskHash, taskErr := strconv.ParseUint(cmp.Or(task, "0"), 10, 64)
		if !ok || sinceErr != nil || taskErr != nil || len(token) > ledgerlimits.MaxNameBytes {
			return nil, errBadCursor
		}
		query.After = &wire.WaitingPlace{SinceMs: sinceMs, Token: token, TaskHash: taskHash}
	}
	reply, err := v.ask(ctx, &wire.Review{Kind: &wire.Review_Waiting{Waiting: query}})
	if err != nil {
		return nil, err
	}
	page := reply.Waiting
	response := &v1.ListWaitingResponse{Unreached: page.Unreached, Total: page.Total, Younger: page.Younger}
	for _, w := range page.Waiters {
		c := w.Claim
		c.Wait, c.Why, c.Remedy = explain(w)
		response.Claims = append(response.Claims, c)
	}
	if page.More {
		last := response.Claims[len(response.Claims)-1]
		response.NextCursor = fmt.Sprint(last.SinceMs, ".", last.Claim.Token, ".", taskstore.RoutingHash(last.Claim.Task))
	}
	return response, nil
}

func (v reviewService) CountWaiting(ctx context.Context, r *v1.CountWaitingRequest) (*v1.CountWaitingResponse, error) {
	query := &wire.BacklogQuery{Pending: r.Pending, EveryNamespace: requestOf(ctx).who.choosesNamespace()}
	reply, err := v.ask(ctx, &wire.Review{Kind: &wire.Review_Backlogs{Backlogs: query}})
	return reply.GetBacklogs(), err
}

func (v reviewService) FindClaim(ctx context.Context, r *v1.FindClaimRequest) (*v1.FindClaimResponse, error) {
	token, isToken := ledger.ReadQuotedToken(r.Token)
	if !isToken {
		return nil, connect.NewError(connect.CodeInvalidArgument, "token must be 20 of the letters A to Z and the digits 2 to 7")
	}
	query := &wire.TokenQuery{Token: token, EveryNamespace: requestOf(ctx).who.searchesEverywhere()}
	reply, err := v.ask(ctx, &wire.Review{Kind: &wire.Review_Find{Find: query}})
	if err != nil {
		return nil, err
	}
	claim := reply.GetFound()
	if claim != nil {
		claim.Why, claim.Remedy = ledger.ExplainLooseEnds(claim)
	}
	return &v1.FindClaimResponse{Claim: claim, Namespace: reply.GetFoundIn()}, nil
}

func (v reviewService) ListTasks(ctx context.Context, r *v1.ListTasksRequest) (*v1.ListTasksResponse, error) {
	query := &wire.NameQuery{Prefix: r.Prefix, Contains: r.Contains, Limit: r.Limit, EveryNamespace: requestOf(ctx).who.searchesEverywhere()}
	if r.Cursor != "" {
		query.From = &wire.NamePlace{}
		place, err := base64.RawURLEncoding.DecodeString(r.Cursor)
		if err != nil || query.From.UnmarshalVT(place) != nil {
			return nil, errBadCursor
		}
	}
	reply, err := v.ask(ctx, &wire.Review{Kind: &wire.Review_Names{Names: query}})
	if err != nil {
		return nil, err
	}
	page := reply.Names
	response := &v1.ListTasksResponse{Unreached: page.Unreached, SearchedPercent: page.SearchedPercent}
	for _, task := range page.Tasks {
		response.Tasks = append(response.Tasks, &v1.TaskName{Namespace: task.Namespace, Name: task.Name})
	}
	place, err := page.Next.MarshalVT()
	response.NextCursor = base64.RawURLEncoding.EncodeToString(place)
	return response, err
}

func (v reviewService) ListProviders(ctx context.Context, _ *v1.ListProvidersRequest) (*v1.ListProvidersResponse, error) {
	reply, err := v.s.command(ctx, readDirectory())
	if err != nil {
		return nil, err
	}
	response := &v1.ListProvidersResponse{Providers: directory.Providers(reply.Directory, requestOf(ctx).who.ledgerNamespace())}
	if i := slices.IndexFunc(response.Providers, func(p *v1.SetProviderRequest) bool { return p.Name == v1.AccountRulesName }); i >= 0 {
		response.AccountRules, response.AccountRulesVersion = response.Providers[i].AccountRules, response.Providers[i].Version
		response.Providers = slices.Delete(response.Providers, i, i+1)
	}
	slices.SortFunc(response.Providers, func(a, b *v1.SetProviderRequest) int { return cmp.Compare(a.Name, b.Name) })
	return response, nil
}
