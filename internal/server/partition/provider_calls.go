package partition

import (
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/call"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/pace"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// storeLagUs is the rest for a caller whose page must wait for a checkpoint, or for damage to be mended.
const storeLagUs = 100_000

// listCalls reads the store, in a lane. The cursor names an entry that the store must show first, so that any later leader can go on.
func (p *Partition) listCalls(q *call.Request) {
	query, namespace := q.Command.GetBackup().GetCalls().CloneVT(), strings.Clone(q.Command.Namespace)
	if query.From.GetIndex() == 0 {
		query.From = &wire.CallsCursor{Index: p.replica.Applied().Index}
	}
	p.replica.SaveThrough(query.From.Index)
	page, next, began := &v1.ListCallsResponse{RestUs: storeLagUs}, query.From, p.host.Now()
	tuning, held := p.tasks.Env.Tuning, p.tasks.Env.Held
	p.replica.ReadStore(func(store *storage.GroupState) {
		if len(store.Holes()) == 0 && store.Mark().Index >= query.From.Index {
			page, next = readCalls(store, tuning, namespace, query)
		}
	}, func() {
		page.RestUs += uint64(p.replica.Pacer().Book(pace.Backup, p.host.Now()-began).Microseconds()) // It reads the store as a backup does.
		page.NextCursor, page.Held = next.Text(), held
		q.Answer(&wire.Reply{Result: &v1.Result{}, Backup: &wire.BackupReply{Calls: page}})
	})
}

// readCalls returns a page, and where the next one begins, or nil.
func readCalls(store *storage.GroupState, tuning *ledger.Tuning, namespace string, query *wire.CallsQuery) (*v1.ListCallsResponse, *wire.CallsCursor) {
	page, from := &v1.ListCallsResponse{}, query.From
	next := ledger.WalkTasks(store, tuning, namespace, ledger.WalkPlace{Key: from.Key, Offset: from.Offset}, func(t *ledger.Task, at uint64, size int) uint64 {
		return t.ListCalls(page, query.Request, at, size)
	})
	if next.Key == nil {
		return page, nil
	}
	return page, &wire.CallsCursor{Index: from.Index, Key: next.Key, Offset: next.Offset}
}
