package partition

import (
	"strings"

	"intentledger/internal/server/call"
	"intentledger/internal/server/feed"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// readReplay hands out the new batches too, even while the partition waits for its turn to replay. Otherwise the reader's place
// among them would expire in a long replay. It reads only stored ones, so that no task is replayed after the news of its erasure.
func (l *leadership) readReplay(q *call.Request, f *feed.Feed, reply *wire.Reply, hasTurn bool) {
	page, store, stored := reply.Review.Feed, l.tasks.Env.Store, f.Stored()
	if page.Place.After >= stored.Last {
		l.replayTasks(q, reply, hasTurn)
		return
	}
	size := feed.BytesOfEach(len(l.host.Routes()))
	l.replica.Fetch(func() { feed.ReadStored(store, stored, page, size) }, func() {
		if l.lead != l {
			q.Bounce()
			return
		}
		l.replayTasks(q, reply, hasTurn && len(page.Batch) < size)
	})
}

func (l *leadership) replayTasks(q *call.Request, reply *wire.Reply, hasTurn bool) {
	page := reply.Review.Feed
	l.replica.SaveThrough(page.Place.Replay.Index)
	if !hasTurn || !l.mayWalk() {
		l.replica.AnswerOnceCommitted(q, reply)
		return
	}
	namespace, tuning := strings.Clone(q.Command.Namespace), l.tasks.Env.Tuning
	l.walkStore(page.Place.Replay.Index, func(store *storage.GroupState) { feed.Replay(store, tuning, namespace, page) }, func() { q.Answer(reply) })
}
