package partition

import (
	"cmp"
	"slices"
	"strings"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/call"
	"intentledger/internal/server/feed"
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
	wokeAt   uint64 // See inheritedThrough.
}

type indexRun struct {
	name string
	run  uint64
}

// purgeEvery is how long erasures gather, after an index has been purged of some.
const purgeEvery = 10 * time.Minute

// inheritedThrough is the last entry at the leader's first tick or search. The store must show it before it is searched. Earlier
// entries may have brought claims of any age, as those of a restore do, while a later one's are at most 10 s old when they are saved.
func (l *leadership) inheritedThrough() uint64 {
	l.indexWork.wokeAt = cmp.Or(l.indexWork.wokeAt, l.replica.Applied().Index)
	return l.indexWork.wokeAt
}

// tendIndexes looks at one index in each tick, and does one step at a time.
func (l *leadership) tendIndexes(now time.Duration) {
	l.inheritedThrough()
	w, all := &l.indexWork, l.feeds.All()
	if len(all) == 0 || w.stepping || !l.mayWalk() {
		return
	}
	if w.turn++; w.readFrom == nil {
		w.readFrom, w.purgeAt = map[indexRun]uint64{}, map[indexRun]time.Duration{}
	}
	f := all[w.turn%len(all)]
	id, tuning := indexRun{f.Name(), f.Run()}, l.tasks.Env.Tuning
	step := search.NextStep(f, l.tasks.Env, now >= w.purgeAt[id])
	if step == nil {
		return
	}
	w.readFrom[id] = cmp.Or(w.readFrom[id], l.replica.Applied().Index)
	stored := f.Stored()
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
	f := l.feeds.On(namespace)
	if query.Archive != "" {
		f = l.feeds.Sealed(query.Archive, l.switched())
	}
	if page.Place.GetRun() == 0 {
		page.Place = l.beginSurvey(f, query)
	}
	switch at := page.Place.Replay; {
	case query.Sounding:
	case page.Place.Floor != l.committedHold.Floor, at == nil && (query.Spending == nil || f == nil || f.Stored().Run != page.Place.Run):
		page.Place = nil
	case at == nil && page.Place.Until > f.Stored().Last:
		l.replica.CheckpointSoon()
	case at == nil:
		if f.Covers(query.Spending.FromMs) { // So what has been dropped meanwhile is from before the period.
			page.Place.After = max(page.Place.After, f.Stored().Dropped)
		}
		store, name := l.tasks.Env.Store, f.Stored().Namespace
		l.replica.Fetch(func() { search.AddUpBatches(store, name, query.Spending, page) }, answer)
		return
	case query.Spending == nil:
		l.search(search.Search{Query: search.NewQuery(query.Text), Namespace: namespace}, q.Command.Scope, page, answer)
		return
	case l.mayWalk():
		doubtfulMs := l.host.SeenTime().GetSteps().GetBackFromMs()
		l.walkStore(at.Index, func(store *storage.GroupState) {
			search.AddUpTasks(store, tuning, namespace, query.Spending, doubtfulMs, page)
		}, answer)
		return
	}
	answer()
}

func (l *leadership) beginSurvey(f *feed.Feed, query *wire.SurveyQuery) *wire.FeedPlace {
	// The feed's ceiling does not know of stamps from before level 5, if the time has gone far back since.
	floor, doubtfulMs := l.committedHold.Floor, l.host.SeenTime().GetSteps().GetBackFromMs()
	switch spending := query.Spending; {
	case f == nil || spending == nil || spending.FromMs <= doubtfulMs:
	case f.Covers(spending.FromMs):
		return f.AllKept(floor)
	case query.Sounding && f.HasAllSinceOpening(floor):
		place := f.AllKept(floor)
		place.AtOpening = true
		return place
	}
	return &wire.FeedPlace{Run: 1, Floor: floor, Replay: &wire.ReplayPlace{Index: l.replica.Applied().Index}}
}

// search lets one with an index go ahead of background work, since a person waits for it.
func (l *leadership) search(s search.Search, scope *v1.Scope, page *wire.SurveyPage, answer func()) {
	index := l.feeds.Index(s.Namespace)
	s.Indexed, s.Sees = index != nil && index.HasAllTasks(search.Rules), func(provider string) bool { return rights.Sees(scope, provider) }
	if l.nameSearches == mostNameSearches || !s.Indexed && !l.mayWalk() {
		answer()
		return
	}
	read, tuning := l.readStoreFrom, l.tasks.Env.Tuning
	if !s.Indexed {
		read = l.walkStore
	}
	l.nameSearches++
	read(l.inheritedThrough(), func(store *storage.GroupState) { s.Run(store, tuning, page) }, func() {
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
