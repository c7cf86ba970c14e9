package backup

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"intentledger/internal/server/format1"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/storage"
)

// A Doubt says that a partition may lack tasks, or the ends of their histories, and that nothing names those.
type Doubt struct {
	Partition uint32
	// Share is the part of its names, from 0 to 1, for which no folder had both a sound state and the log since.
	Share float64
	// Minority says that too few of its logs were read to be sure of its last writes.
	Minority bool
	// Lacked says why the partition may have lacked tasks of any age while its cluster ran, or is empty.
	Lacked string
}

func (s *salvager) doubtOf(p Partition, logs *groupLogs, replicas []uint64) (_ Doubt, inDoubt bool) {
	all := storage.KeyRange{Lo: keyAt(uint64(p.First)), Hi: keyAt(uint64(p.Last) + 1)}
	if p.Last == allTasks.Last {
		all.Hi = []byte{taskstore.TaskTag + 1}
	}
	unknown := []storage.KeyRange{all}
	for _, from := range s.sources {
		if group := from.groups[p.ID]; group.Mark.Index > 0 && group.Mark.Index >= logs.lastMissing {
			unknown = storage.Subtract(unknown, storage.Subtract([]storage.KeyRange{all}, format1.NewRanges(group.Unknown)))
		}
	}
	doubt := Doubt{Partition: p.ID, Minority: !s.hasMostLogs(p.ID, replicas)}
	for _, keys := range unknown {
		doubt.Share += (hashAt(keys.Hi) - hashAt(keys.Lo) + 1) / (float64(p.Last-p.First) + 1)
	}
	doubt.Share = min(doubt.Share, 1)
	return doubt, doubt.Minority || len(unknown) > 0
}

// hasMostLogs reports whether the whole logs of a majority of a group's replicas were read.
func (s *salvager) hasMostLogs(group uint32, replicas []uint64) bool {
	withLog := map[uint64]bool{}
	for _, from := range s.sources {
		// Two copies of one node's folder are one replica, and a folder that names no member may be such a copy.
		if slices.Contains(replicas, from.member) && from.log != nil && !from.log.MayLackItsEnd() && from.log.Group(group).Last().Index > 0 {
			withLog[from.member] = true
		}
	}
	return len(withLog) > len(replicas)/2
}

// keyAt is the first key of the tasks with a hash.
func keyAt(hash uint64) []byte { return binary.BigEndian.AppendUint64([]byte{taskstore.TaskTag}, hash) }

func hashAt(key []byte) float64 {
	if !bytes.HasPrefix(key, []byte{taskstore.TaskTag}) {
		return math.MaxUint64
	}
	var hash [8]byte
	copy(hash[:], key[1:])
	return float64(binary.BigEndian.Uint64(hash[:]))
}
