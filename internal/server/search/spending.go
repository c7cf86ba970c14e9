package search

import (
	"cmp"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/feed"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/wire"
)

// batchBytesPerPage are added up in a few milliseconds. A page with its entries takes fewer, since they are sent.
const batchBytesPerPage, batchBytesWithEntries = 2 << 20, 128 << 10

// AddUpTasks fills a page from the stored tasks, which must show the log up to its place's index.
// Times up to doubtfulMs may be out of order, since a clock was set back from there.
func AddUpTasks(store taskstore.KeyedStore, tuning *ledger.Tuning, namespace string, r *v1.ListSpendingRequest, doubtfulMs int64, page *wire.SurveyPage) {
	var batch []byte
	tasks, next := taskstore.TasksFrom(store, namespace, page.Place.Replay.Key)
	page.Place.Replay = feed.Walk(store, tuning, page.Place.Replay, tasks, next, func(task *ledger.Task, from uint64, size int) (end uint64) {
		if !task.Shrunk() {
			batch, end = task.ReplayFeed(batch, from, size)
			return end
		}
		first, last, erased := task.Lifetime()
		livedThen := last >= r.FromMs && (r.ToMs == 0 || first < r.ToMs)
		if livedThen || r.FromMs <= doubtfulMs && erased >= r.FromMs {
			page.ErasedTasks++
		}
		return 0
	})
	addUp(batch, r, page)
	page.Place.Done = page.Place.Replay == nil
}

// AddUpBatches fills a page from a feed's stored batches. It takes the page's place away if some have been dropped meanwhile.
func AddUpBatches(store ledger.Store, namespace string, r *v1.ListSpendingRequest, page *wire.SurveyPage) {
	place, read := page.Place, 0
	place.After = feed.LastBefore(store, &wire.FeedHead{Namespace: namespace, Dropped: place.After, Last: place.Until}, r.FromMs)
	hasRoom := func() bool { return read < batchBytesPerPage && len(page.Entries) < batchBytesWithEntries }
	feed.ScanBatches(store, &wire.FeedHead{Namespace: namespace, Dropped: place.After, Last: place.Until}, func(number uint64, batch []byte) bool {
		if number != place.After+1 {
			return false
		}
		addUp(batch, r, page)
		place.After, read = number, read+len(batch)
		return hasRoom()
	})
	if place.Done = place.After >= place.Until; !place.Done && hasRoom() {
		page.Place = nil
	}
}

func addUp(batch []byte, r *v1.ListSpendingRequest, page *wire.SurveyPage) {
	for e := range wire.FeedEvents(batch) {
		if at := cmp.Or(e.MadeAtMs, e.AtMs); at < r.FromMs || r.ToMs != 0 && at >= r.ToMs || r.Provider != "" && e.Provider != r.Provider {
			continue
		}
		more := v1.Spending{Provider: e.Provider, Kind: e.IntentKind, Currency: e.Currency, Paid: e.Paid, Held: e.Held, Refunded: e.Refunded}
		switch {
		case e.Prevention != 0:
			if more.DuplicatesPrevented = 1; r.WithPrevented {
				page.Entries = wire.AppendFeedEvent(page.Entries, e)
			}
		case e.Paid == 0 && e.Held == 0:
			continue
		default:
			if more.Entries = 1; r.WithEntries {
				page.Entries = wire.AppendFeedEvent(page.Entries, e)
			}
		}
		page.Totals = wire.AddSpending(page.Totals, &more)
	}
}
