package backup

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/clock"
	"intentledger/internal/server/facts"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/partition"
	"intentledger/internal/server/standby"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// A salvage learns the time only from what the nodes wrote. Their files' own times are those of the last copying.

// servedRecords has the latest record of the time served that has been found for each partition.
type servedRecords map[uint32]*wire.SeenTime

func (r *servedRecords) note(partition uint32, served *wire.SeenTime) {
	if *r == nil {
		*r = servedRecords{}
	}
	if served.GetVersion() > (*r)[partition].GetVersion() {
		(*r)[partition] = served
	}
}

// timeRecord is nil if the record is lost.
func timeRecord(encoded []byte) *wire.SeenTime {
	if record := new(wire.SeenTime); encoded != nil && record.UnmarshalVT(encoded) == nil {
		return record
	}
	return nil
}

// noteTime takes any record of the source's state.
func (from *source) noteTime(record storage.FoundRecord) {
	if id, ok := partition.ParseServedKey(record.Key); ok {
		from.served.note(id, timeRecord(record.Value))
	}
}

// noteBirth takes a piece of a history. Births are all that dates a folder which has no record of the time.
func (from *source) noteBirth(offset uint64, piece []byte) {
	if offset == 0 && !ledger.IsTombstone(piece) {
		from.lastBirthMs = max(from.lastBirthMs, ledger.BornAtMs(piece))
	}
}

// lastWrite is a time at which the node still ran, or zero.
func (from *source) lastWrite() time.Time {
	unixMs := from.lastBirthMs
	if seen := timeRecord(from.ClockRecord); seen != nil {
		unixMs = clock.LastSeenMs(seen)
	}
	if unixMs == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMs)
}

// servedBy returns a partition's latest record in any state or log, encoded. A standby has only its sources'.
func (s *salvager) servedBy(id uint32, logs *groupLogs) []byte {
	if copies := standby.Copies(s.holdOf(id, logs).GetCopies()); len(copies) > 0 {
		return wire.Encode(clock.CommonOfEncoded(copies.Served()...))
	}
	var latest servedRecords
	for _, from := range s.sources {
		latest.note(id, from.served[id])
	}
	latest.note(id, logs.lastServed())
	return wire.Encode(latest[id])
}

func (logs *groupLogs) lastServed() *wire.SeenTime {
	for index := logs.last; index >= logs.first; index-- {
		for _, e := range logs.entries(index) {
			var entry facts.Entry
			if e.GetType() == pb.EntryNormal && entry.Decode(e.Data) == nil && entry.Served != nil {
				return timeRecord(entry.Served)
			}
		}
	}
	return nil
}
