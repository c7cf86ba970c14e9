package backup

import (
	"cmp"
	"maps"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/clock"
	"intentledger/internal/server/facts"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/taskstore"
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
func (from *source) noteBirth(space uint32, piece facts.Change) {
	from.lastBirthMs[space] = max(from.lastBirthMs[space], birthIn(piece))
}

// birthIn is 0 unless the piece begins a history.
func birthIn(piece facts.Change) (unixMs int64) {
	if piece.Offset > 0 || len(piece.Facts) == 0 || taskstore.IsTombstone(piece.Facts) {
		return 0
	}
	return ledger.BornAtMs(piece.Facts)
}

// lastLogged follows readLogs. It is the time of a late entry of the partition, or zero. Whatever was acknowledged before
// then is in earlier entries. That its nodes ran on shows nothing: the logs may have lost their ends, or be old copies.
//
// Nor does a state that shows entries past the logs' end only in part, since a checkpoint may leave busy tasks out.
func (s *salvager) lastLogged(p *Partition, logs *groupLogs) (at time.Time, whyUnknown string) {
	bornMs, shownInPart := logs.lastBirthMs, uint64(0)
	for _, from := range s.sources {
		if group, found := from.groups[p.ID]; found {
			bornMs = max(bornMs, from.lastBirthMs[group.Space])
			if config := new(wire.Config); config.UnmarshalVT(group.Mark.Config) == nil {
				shownInPart = max(shownInPart, config.AheadUntil)
			}
		}
	}
	if shownInPart <= max(logs.last, logs.highestMark) {
		return timeOrZero(cmp.Or(timeRecord(p.Served).GetNowMs(), bornMs)), ""
	}
	if at = timeOrZero(cmp.Or(logs.lastServed().GetNowMs(), logs.lastBirthMs)); at.IsZero() {
		return at, "its logs have lost their ends, and nothing shows since when"
	}
	return at, ""
}

func timeOrZero(unixMs int64) time.Time {
	if unixMs == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMs)
}

// lastWrite is a time at which the node still ran, or zero.
func (from *source) lastWrite() time.Time {
	if seen := timeRecord(from.ClockRecord); seen != nil {
		return timeOrZero(clock.LastSeenMs(seen))
	}
	return timeOrZero(slices.Max(slices.AppendSeq([]int64{0}, maps.Values(from.lastBirthMs))))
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
