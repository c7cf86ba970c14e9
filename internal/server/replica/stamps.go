package replica

import (
	"encoding/binary"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/facts"
	"intentledger/internal/server/storage"
)

// The store remembers how far each leader's entries went, after the log has dropped them:
//
//	'r' | the leader's stamp: 8 bytes  ->  the index of its last entry, at or before the mark
//
// A leader never changes its own log. So if a backup ends at entry 700 with some stamp, and the store has 900 for that
// stamp, then the store continues that backup's history, and no task needs to be compared.
const stampPrefix = 'r'

func stampKey(stamp uint64) []byte { return binary.BigEndian.AppendUint64([]byte{stampPrefix}, stamp) }

// stampRuns are the applied entries that the store does not record yet.
type stampRuns []stampRun

type stampRun struct{ stamp, first, last uint64 }

func (runs *stampRuns) note(index uint64, entry []byte) {
	stamp := stampOf(entry)
	if last := len(*runs) - 1; last >= 0 && (*runs)[last].stamp == stamp {
		(*runs)[last].last = index
	} else if stamp != 0 {
		*runs = append(*runs, stampRun{stamp, index, index})
	}
}

// stampedLevel is the first at which every store records its leaders' stamps.
const stampedLevel = 5

// stampOf is 0 for an entry that 0.6.0 may have written, whose stores and backups record none.
func stampOf(entry []byte) uint64 {
	stamp := facts.StampOf(entry)
	if stamp == 0 || facts.LevelOf(entry) < stampedLevel {
		return 0
	}
	return stamp
}

// save first drops the runs that the store shows. A snapshot may have brought it further with their leaders than they go.
func (runs *stampRuns) save(b *storage.Batch, saved, mark uint64) {
	*runs = slices.DeleteFunc(*runs, func(run stampRun) bool { return run.last <= saved })
	for _, run := range *runs {
		if run.first <= mark {
			b.Put(stampKey(run.stamp), binary.AppendUvarint(nil, min(run.last, mark)))
		}
	}
}

// Continues reports whether a store is known to show the log that a backup has copied, up to a position.
func Continues(store *storage.GroupState, copied *v1.LogPosition) bool {
	last, _ := binary.Uvarint(store.Get(stampKey(copied.GetStamp())))
	return last >= copied.GetIndex()
}
