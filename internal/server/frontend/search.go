package frontend

import (
	"context"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// surveyPause keeps a client from spinning while every partition rests or waits for its store.
const surveyPause = 10 * time.Millisecond

// SetIndex spares a search from reading every task: one among 13 million then takes 26 to 51 ms. The index is off by
// default, since leaders must scan each receipt for it. Turn it on once searches are too slow. See journal/search.md.
func (v reviewService) SetIndex(ctx context.Context, r *v1.SetIndexRequest) (*v1.SetIndexResponse, error) {
	who := requestOf(ctx).who
	setting := &v1.StoredFeed{Namespace: wire.IndexName(who.ledgerNamespace())}
	if r.On {
		setting.KeepMs = uint64(mostFeedKeep.Milliseconds()) // Any but 0 would do.
	}
	return &v1.SetIndexResponse{}, v.s.setFeed(ctx, setting, who.key.Name)
}

func (v reviewService) SearchClaims(ctx context.Context, r *v1.SearchClaimsRequest) (*v1.SearchClaimsResponse, error) {
	page, err := v.survey(ctx, &wire.SurveyQuery{Text: r.Text}, r.Cursor)
	return &v1.SearchClaimsResponse{Claims: page.GetClaims(), NextCursor: cursorText(page.GetCursor()), Unreached: page.GetUnreached()}, err
}

func (v reviewService) ListSpending(ctx context.Context, r *v1.ListSpendingRequest) (*v1.ListSpendingResponse, error) {
	cursor := r.Cursor
	r.Cursor = ""
	page, err := v.survey(ctx, &wire.SurveyQuery{Spending: r}, cursor)
	if err != nil {
		return nil, err
	}
	entries, err := v.s.showEvents(page.Entries)
	response := &v1.ListSpendingResponse{Totals: page.Totals, Entries: entries, NextCursor: cursorText(page.Cursor), Unreached: page.Unreached, ErasedTasks: page.ErasedTasks}
	if err == nil && page.Cursor == nil {
		response.UnsettledCalls, err = v.countUnsettled(ctx, r.Provider)
	}
	return response, err
}

// countUnsettled takes an empty name for all providers.
func (v reviewService) countUnsettled(ctx context.Context, provider string) (calls uint64, err error) {
	reply, err := v.ask(ctx, &wire.Review{Kind: &wire.Review_Backlogs{Backlogs: &wire.BacklogQuery{}}})
	if silent := reply.GetBacklogs().GetUnreached(); len(silent) > 0 {
		return 0, connect.Errorf(connect.CodeUnavailable, "%d partitions did not say which of their calls are unsettled", len(silent))
	}
	for _, b := range reply.GetBacklogs().GetBacklogs() {
		unsettled := b.State == v1.ClaimState_CLAIM_STATE_IN_DOUBT || b.State == v1.ClaimState_CLAIM_STATE_FOUND
		if unsettled && (provider == "" || b.Provider == provider) {
			calls += b.Claims
		}
	}
	return calls, err
}

func (v reviewService) survey(ctx context.Context, query *wire.SurveyQuery, cursor string) (*wire.SurveyPage, error) {
	if cursor != "" {
		if query.Cursor = parseFeedCursor(cursor); query.Cursor.GetNamespace() != requestOf(ctx).who.ledgerNamespace() {
			return nil, errBadCursor
		}
	}
	reply, err := v.ask(ctx, &wire.Review{Kind: &wire.Review_Survey{Survey: query}})
	if err == nil && cursor != "" && reply.Survey.Cursor.EqualVT(query.Cursor) {
		time.Sleep(surveyPause)
	}
	return reply.GetSurvey(), err
}
