package mending

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/facts"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// loggedHistories is what the log after the mark tells of damaged tasks. The stores alone may not be
// enough, because their marks differ. Each may have lost another last piece of a history. Or one has
// lost a piece of a history, and another the tombstone that has replaced it there.
type loggedHistories struct {
	ends    map[ledger.Key]uint64 // where each history ended at the mark: the next entry to name its task says so
	pieces  []*wire.HistoryPiece  // from committed entries
	through uint64                // the index of the last entry that gave a piece
}

// readHistories takes the entries that follow the mark, and looks for the tasks in the damaged ranges.
func readHistories(entries []*pb.Entry, committed uint64, damaged []storage.KeyRange) loggedHistories {
	logged := loggedHistories{ends: map[ledger.Key]uint64{}}
	for _, e := range entries {
		if e.GetType() != pb.EntryNormal || len(e.Data) == 0 {
			continue
		}
		var entry facts.Entry
		if entry.Decode(e.Data) != nil {
			break // It may have changed any task.
		}
		for _, c := range entry.Changes {
			task := ledger.Key{Namespace: c.Namespace, Name: c.Task}
			if _, named := logged.ends[task]; !named {
				logged.ends[task] = c.Offset
			}
			if e.GetIndex() <= committed && len(c.Facts) > 0 && holdsTask(damaged, task) {
				logged.pieces = append(logged.pieces, pieceOf(c))
				logged.through = e.GetIndex()
			}
		}
	}
	return logged
}

// holdsTask takes ranges that are in order, and whose bounds lie between tasks.
func holdsTask(ranges []storage.KeyRange, task ledger.Key) bool {
	key, _ := taskstore.TaskBounds(task)
	_, found := slices.BinarySearchFunc(ranges, key, func(keys storage.KeyRange, key []byte) int {
		if keys.Contains(key) {
			return 0
		}
		return slices.Compare(keys.Lo, key)
	})
	return found
}

// pieceOf marks the piece as a last one, since the history ended with it once its entry was applied.
func pieceOf(c facts.Change) *wire.HistoryPiece {
	piece := &wire.HistoryPiece{Namespace: c.Namespace, Task: c.Task, Offset: c.Offset, Facts: slices.Clone(c.Facts), Last: true}
	if taskstore.IsTombstone(c.Facts) {
		piece.Offset = 0
	}
	return piece
}
