package partition

import (
	"cmp"
	"slices"
	"strings"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/call"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/rights"
	"intentledger/internal/server/search"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// This file joins package search to the log, the store and the clock.

// indexWork is a leader's upkeep of its indexes.
type indexWork struct {
	turn     int
	stepping bool // A step has been proposed, and has no answer yet.
	// By an index's name and run: the entry that the store must show before the tasks from before the index are read.
	readFrom map[indexRun]uint64
	purgeAt  map[indexRun]time.Duration
}

type indexRun struct {
	name string
	run  uint64
}

// purgeEvery is how long erasures gather, after an index has been purged of some.
const purgeEvery = 10 * time.Minute

// tendIndexes looks at one index in each tick, and does one step at a time.
func (l *leadership) tendIndexes(now time.Duration) {
	w, all := &l.indexWork, l.feeds.All()
	if len(all) == 0 || w.stepping || !l.mayWalk() {
		return
	}
	if w.turn++; w.readFrom == nil {
		w.readFrom, w.purgeAt = map[indexRun]uint64{}, map[indexRun]time.Duration{}
	}
	f := all[w.turn%len(all)]
	stored, tuning := f.Stored(), l.tasks.Env.Tuning
	id := indexRun{stored.Namespace, stored.Run}
	step := search.NextStep(f, tuning, now >= w.purgeAt[id])
	if step == nil {
		return
	}
	w.readFrom[id] = cmp.Or(w.readFrom[id], l.replica.Applied().Index)
	var command *wire.FeedChange
	l.walkStore(w.readFrom[id], func(store *storage.GroupState) { command = step(store, tuning, stored) }, func() {
		if command == nil || l.lead != l {
			return
		}
		if command.Head.Index.Purged != stored.Index.Purged {
			w.purgeAt[id] = now + purgeEvery
		}
		q := call.For(&wire.Command{Kind: &wire.Command_TendFeed{TendFeed: command}})
		q.Owner, w.stepping = w, true
		l.propose(q)
	})
}

// Answered implements call.Owner.
func (w *indexWork) Answered(*wire.Reply) { w.stepping = false }

// Bounced implements call.Owner.
func (w *indexWork) Bounced() { w.stepping = false }

// survey answers with a page that has made no progress while the store is behind, or background work must rest.
func (l *leadership) survey(q *call.Request) {
	query, namespace := q.Command.GetReview().GetSurvey().CloneVT(), strings.Clone(q.Command.Namespace)
	page, tuning := &wire.SurveyPage{Place: query.Place}, l.tasks.Env.Tuning
	answer := func() { q.Answer(&wire.Reply{Result: &v1.Result{}, Review: &wire.ReviewReply{Survey: page}}) }
	if page.Place.GetRun() == 0 {
		page.Place = l.beginSurvey(namespace, query.Spending)
	}
	switch f, at := l.feeds.On(namespace), page.Place.Replay; {
	case page.Place.Floor != l.committedHold.Floor, at == nil && (query.Spending == nil || f == nil || f.Stored().Run != page.Place.Run):
		page.Place = nil
	case at == nil && page.Place.Until > f.Stored().Last:
		l.replica.CheckpointSoon()
	case at == nil:
		if f.Covers(query.Spending.FromMs) { // So what has been dropped meanwhile is from before the period.
			page.Place.After = max(page.Place.After, f.Stored().Dropped)
		}
		store := l.tasks.Env.Store
		l.replica.Fetch(func() { search.AddUpBatches(store, namespace, query.Spending, page) }, answer)
		return
	case query.Spending == nil:
		l.search(search.Search{Query: search.NewQuery(query.Text), Namespace: namespace}, q.Command.Scope, page, answer)
		return
	case l.mayWalk():
		l.walkStore(at.Index, func(store *storage.GroupState) { search.AddUpTasks(store, tuning, namespace, query.Spending, page) }, answer)
		return
	}
	answer()
}

func (l *leadership) beginSurvey(namespace string, spending *v1.ListSpendingRequest) *wire.FeedPlace {
	floor := l.committedHold.Floor // It is the time of the hold, in microseconds. The batches from before may not fit the tasks.
	// If the time has gone back, an entry from before the feed may be stamped after its start.
	doubtfulMs := max(int64(floor/1000), l.host.SeenTime().GetSteps().GetBackFromMs())
	if f := l.feeds.On(namespace); f != nil && spending != nil && f.Covers(spending.FromMs) && spending.FromMs > doubtfulMs {
		return f.AllKept(floor)
	}
	return &wire.FeedPlace{Run: 1, Floor: floor, Replay: &wire.ReplayPlace{Index: l.replica.Applied().Index}}
}

// search lets one with an index go ahead of background work, since a person waits for it.
func (l *leadership) search(s search.Search, scope *v1.Scope, page *wire.SurveyPage, answer func()) {
	index := l.feeds.Index(s.Namespace)
	s.Indexed, s.Sees = index != nil && index.HasAllTasks(), func(provider string) bool { return rights.Sees(scope, provider) }
	if l.nameSearches == mostNameSearches || !s.Indexed && !l.mayWalk() {
		answer()
		return
	}
	read, tuning := l.readStoreFrom, l.tasks.Env.Tuning
	if !s.Indexed {
		read = l.walkStore
	}
	l.nameSearches++
	read(0, func(store *storage.GroupState) { s.Run(store, tuning, page) }, func() {
		l.nameSearches--
		page.Claims = slices.DeleteFunc(page.Claims, func(c *v1.Claim) bool {
			return l.lead == l && l.justErased(ledger.Key{Namespace: s.Namespace, Name: c.Task})
		})
		answer()
	})
}

// justErased reports whether a task is a tombstone, though the store may not show that yet.
func (l *leadership) justErased(task ledger.Key) bool {
	e := l.tasks.Find(task)
	return e != nil && e.Task.Shrunk()
}
