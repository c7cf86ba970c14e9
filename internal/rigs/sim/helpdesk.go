package sim

import (
	"cmp"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// Beside the bookkeeper, a help desk turns the namespace's index on and off. The audit then searches for claims, and adds up entries.

func (a *actor) switchIndex() {
	for turn := range 1 + 2*a.IntN(2) {
		a.sleep(a.between(0, a.length/4))
		setting := &v1.StoredFeed{Namespace: wire.IndexName(a.namespace)}
		if turn%2 == 0 {
			setting.KeepMs = 1
		} else {
			a.turningOff = setting.Namespace
		}
		a.insist(&wire.Command{Kind: &wire.Command_SetFeed{SetFeed: setting}})
		if a.pair == nil || !a.pair.moved {
			a.turningOff = ""
		}
	}
}

// survey joins all the pages.
func (a *actor) survey(query *wire.SurveyQuery) *wire.SurveyPage {
	all := &wire.SurveyPage{}
	a.demand(healWithin, func() string {
		page := a.insist(a.reviewCommand(&wire.Review{Kind: &wire.Review_Survey{Survey: query}})).Review.Survey
		all.Claims, all.Entries = append(all.Claims, page.Claims...), append(all.Entries, page.Entries...)
		for _, more := range page.Totals {
			all.Totals = wire.AddSpending(all.Totals, &v1.Spending{Paid: more.Paid, Held: more.Held, Entries: more.Entries, DuplicatesPrevented: more.DuplicatesPrevented})
		}
		if query.Cursor = page.Cursor; page.Cursor != nil {
			return sprintf("a survey is at %v", page.Cursor)
		}
		return ""
	})
	return all
}

// auditSearch looks for a claim by its subject or by its receipt.
func (a *actor) auditSearch(c *v1.Claim) {
	text := pick(a.dice, c.Intent.Subject, string(c.Receipt))
	if text == "" {
		return
	}
	a.demand(healWithin, func() string {
		found := a.survey(&wire.SurveyQuery{Text: text}).Claims
		if slices.ContainsFunc(found, func(f *v1.Claim) bool { return a.books.erased[f.Task] }) {
			a.fail(checkFeed, "%q finds an erased task: %v", text, found)
		}
		if slices.ContainsFunc(found, func(f *v1.Claim) bool { return f.Token == c.Token }) || refusedAsClosed(a.ask(&v1.ListEntriesRequest{Task: c.Task})) {
			return ""
		}
		return sprintf("%q does not find %v", text, c)
	})
	a.count("search: a claim found")
}

// compareSpending adds up the entries from one of them on. Whether those of an erased task count depends on how long the feed keeps them.
func (a *actor) compareSpending() string {
	b := a.books
	var times []int64
	for _, entries := range b.entries {
		for _, e := range entries {
			times = append(times, e.AtMs)
		}
	}
	if len(times) == 0 || len(b.erased) > 0 {
		return ""
	}
	slices.Sort(times)
	want, period := &v1.Spending{}, &v1.ListSpendingRequest{FromMs: pick(a.dice, times...), WithPrevented: true}
	for _, entries := range b.entries {
		for _, e := range entries {
			if e.AtMs >= period.FromMs {
				want.Paid, want.Held, want.Entries = want.Paid+e.Paid, want.Held+e.Held, want.Entries+1
			}
		}
	}
	a.count("search: a period added up")
	spent, listed := a.survey(&wire.SurveyQuery{Spending: period}), map[string]bool{}
	for e := range wire.FeedEvents(spent.Entries) {
		name := sprintf("%s at %d", e.Task, e.Id)
		if listed[name] || b.claims[e.Token].GetTask() != e.Task {
			return sprintf("a prevented duplicate is listed twice, or has no effect in the books: %v", e)
		}
		listed[name] = true
		want.DuplicatesPrevented++
		a.count("search: a prevented duplicate listed")
	}
	if got := cmp.Or(spent.Totals...); !got.EqualVT(want) {
		return sprintf("the spending of %v is %v, and by the books %v", period, got, want)
	}
	return ""
}
