package frontend

import (
	"context"
	"time"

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
