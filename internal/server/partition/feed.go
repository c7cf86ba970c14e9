package partition

import (
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/call"
	"intentledger/internal/server/feed"
	"intentledger/internal/server/pace"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// This file joins package feed to the log, the store and the clock.

// feedWork is what a leader does for feeds beside judging.
type feedWork struct {
	tendAt, walkAt    time.Duration
	trimming, walking bool
}

const tendFeedsEvery = 500 * time.Millisecond

// tendFeeds takes over the directory's settings, and drops old batches.
func (l *leadership) tendFeeds(now time.Duration) {
	if now < l.feedWork.tendAt || l.feedWork.trimming {
		return
	}
	l.feedWork.tendAt = now + tendFeedsEvery
	l.proposeToFeeds(l.feeds.NewSettings(l.host.Feeds()))
	var stored []*wire.FeedHead
	var expired []*wire.FeedChange
	for _, f := range l.feeds.All() {
		if head := f.Stored(); head.Last > head.Dropped && head.Index == nil {
			head.KeepMs = l.feeds.KeepMs(f)
			stored = append(stored, head)
		}
	}
	if len(stored) == 0 {
		return
	}
	store, unixMs := l.tasks.Env.Store, earliestUnixMs(l.host)
	l.feedWork.trimming = true
	l.replica.Fetch(func() {
		for _, head := range stored {
			if command := feed.Expired(store, head, unixMs); command != nil {
				expired = append(expired, command)
			}
		}
	}, func() {
		if l.feedWork.trimming = false; l.lead == l {
			l.proposeToFeeds(expired)
		}
	})
}

// noteStamps tells the feeds of the latest time in an entry's facts.
func (p *Partition) noteStamps(j *judgement) {
	j.entry.Feeds = p.feeds.Stamped(j.entry.Feeds, max(j.unixMs, p.tasks.Env.FollowedMs))
	p.feeds.NoteFacts()
}

func (l *leadership) proposeToFeeds(commands []*wire.FeedChange) {
	for _, command := range commands {
		l.propose(call.For(&wire.Command{Kind: &wire.Command_TendFeed{TendFeed: command}}))
	}
}

func (l *leadership) readFeed(q *call.Request) {
	query, f := q.Command.GetReview().GetFeed(), l.feeds.On(q.Command.Namespace)
	page, size := &wire.FeedPage{Place: query.Place.CloneVT(), More: true}, int(query.Bytes)
	reply := &wire.Reply{Result: &v1.Result{}, Review: &wire.ReviewReply{Feed: page}}
	switch {
	case query.Archive != "":
		l.readArchive(q, reply)
		return
	case f != nil && page.Place.GetAtOpening():
		page.Place = f.AtOpening()
	case f != nil && page.Place.GetRun() == 0:
		page.Place, size = f.Begin(l.committedHold.Floor, l.replica.Applied().Index, query.SkipReplay), 0
	}
	if f == nil || page.Place == nil || l.holdChanging() {
		q.Answer(&wire.Reply{Result: wire.Errorf(connect.CodeUnavailable, "partition %d has yet to start the feed, or to log a hold", l.replica.Group())})
		return
	}
	switch page.Lost = f.Lost(page.Place, l.committedHold.Floor); {
	case page.Lost != v1.ReplayReason_REPLAY_REASON_UNSPECIFIED:
	case page.Place.Replay != nil:
		l.readReplay(q, f, reply, size > 0)
		return
	default:
		l.readBatches(q, f, reply, size)
		return
	}
	l.replica.AnswerOnceCommitted(q, reply)
}

// switched is the number of the switch that brought the ledger here, or 0.
func (p *Partition) switched() uint64 { return p.host.Directory().GetOrigin().GetArrival().GetNumber() }

func (l *leadership) readArchive(q *call.Request, reply *wire.Reply) {
	query, page := q.Command.GetReview().GetFeed(), reply.Review.Feed
	f := l.feeds.Sealed(query.Archive, l.switched())
	switch {
	case page.Place.GetRun() == 0 && !page.Place.GetAtOpening(): // The reader is owed a replay anyway.
	case f == nil:
		page.Lost = v1.ReplayReason_REPLAY_REASON_RESTORED
	default:
		if page.Place.AtOpening {
			page.Place = f.AtOpening()
		}
		if page.Place, page.Lost = f.EnterArchive(page.Place, l.committedHold.Floor); page.Lost == v1.ReplayReason_REPLAY_REASON_UNSPECIFIED {
			l.readBatches(q, f, reply, int(query.Bytes))
			return
		}
	}
	page.Place, page.More = &wire.FeedPlace{}, false
	q.Answer(reply)
}

func (l *leadership) readBatches(q *call.Request, f *feed.Feed, reply *wire.Reply, size int) {
	page := reply.Review.Feed
	answer := func() {
		f.ShowPlace(page.Place)
		l.replica.AnswerOnceCommitted(q, reply)
	}
	if f.ReadRecent(page, size) {
		answer()
		return
	}
	store, stored := l.tasks.Env.Store, f.Stored()
	l.replica.Fetch(func() { feed.ReadStored(store, stored, page, size) }, func() {
		if l.lead != l {
			q.Bounce()
			return
		}
		f.ReadRecent(page, size)
		answer()
	})
}

func (l *leadership) mayWalk() bool { return !l.feedWork.walking && l.host.Now() >= l.feedWork.walkAt }

// walkStore is readStoreFrom for one page of long work, which must have asked mayWalk. It is paced as a backup is.
func (l *leadership) walkStore(index uint64, read func(*storage.GroupState), done func()) {
	began := l.host.Now()
	l.feedWork.walking = true
	l.readStoreFrom(index, read, func() {
		now := l.host.Now()
		l.feedWork.walking, l.feedWork.walkAt = false, now+l.replica.Pacer().Book(pace.Backup, now-began)
		done()
	})
}

// readStoreFrom runs read on the state's lane, if the store is whole and shows the log up to an index. It runs done in any case.
func (l *leadership) readStoreFrom(index uint64, read func(*storage.GroupState), done func()) {
	l.replica.SaveThrough(index)
	l.replica.ReadStore(func(store *storage.GroupState) {
		if len(store.Holes()) == 0 && store.Mark().Index >= max(index, 1) {
			read(store)
		}
	}, done)
}
