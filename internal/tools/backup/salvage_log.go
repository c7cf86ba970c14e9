package backup

import (
	"bytes"
	"errors"
	"math"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/facts"
	"intentledger/internal/server/format1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/replica/standing"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// groupLogs is what the sources' logs have of one Raft group.
type groupLogs struct {
	all []*storage.GroupLog
	// best is the one that would win an election. It has every acknowledged write if a majority is here, and a new leader would commit all of it.
	best        *storage.GroupLog
	first, last uint64     // Of the entries to read.
	committed   uint64     // The highest index that any log knows to be.
	highestMark uint64     // Of the states.
	lastMissing uint64     // The highest index that readLogs has not had the facts of.
	hold        *wire.Hold // The last that readLogs has met.
	holdIndex   uint64
	lastBirthMs int64
}

func logsOf(sources []*source, group uint32) *groupLogs {
	logs := &groupLogs{first: math.MaxUint64}
	for _, from := range sources {
		logs.highestMark = max(logs.highestMark, from.groups[group].Mark.Index)
		if from.log == nil || from.log.Group(group).Last().Index == 0 {
			continue
		}
		log := from.log.Group(group)
		first, _ := log.FirstIndex()
		logs.all, logs.first = append(logs.all, log), min(logs.first, first)
		if logs.best == nil || standing.Behind(logs.best.Last(), log.Last()) {
			logs.best = log
		}
		_, _, commit := log.HardState()
		logs.committed = max(logs.committed, commit)
	}
	if logs.best != nil {
		logs.last = max(logs.committed, logs.best.Last().Index)
	}
	logs.lastMissing = min(logs.first-1, logs.last)
	if logs.highestMark > logs.last {
		logs.lastMissing = logs.highestMark
	}
	return logs
}

// entries returns the good copies that differ of the best log's entry, and of any that its own log knows to be committed.
// There are several only if a folder is from a history that was given up.
func (logs *groupLogs) entries(index uint64) (found []*pb.Entry) {
	for _, log := range logs.all {
		term, err := log.Term(index)
		at := storage.Point{Index: index, Term: term}
		if _, _, commit := log.HardState(); err != nil || index > commit && !logs.best.Has(at) {
			continue
		}
		if e := log.Entry(at); e != nil && !slices.ContainsFunc(found, func(other *pb.Entry) bool { return bytes.Equal(e.Data, other.Data) }) {
			found = append(found, e)
		}
	}
	return found
}

// readLogs returns files with the pieces that the entries hold.
func (s *salvager) readLogs(logs *groupLogs) ([]File, error) {
	pieces := pieceBuffer{to: s.scratch}
	var lookupErr error
	judge := format1.NewJudge(s.directory.Cluster, func(namespace, name string) []byte {
		history, err := s.storedHistory(ledger.Key{Namespace: namespace, Name: name})
		lookupErr = errors.Join(lookupErr, err)
		return history
	})
	if s.directory.Cluster == "" { // Tokens follow from that.
		judge = nil
	}
	for index := logs.first; index <= logs.last; index++ {
		entries := logs.entries(index)
		if len(entries) == 0 {
			logs.lastMissing = max(logs.lastMissing, index)
		}
		for _, e := range entries {
			changes, err := logs.changesOf(e, judge)
			for _, c := range changes {
				err = errors.Join(err, pieces.add(c))
				logs.lastBirthMs = max(logs.lastBirthMs, birthIn(c))
			}
			if err := errors.Join(err, lookupErr, s.ctx.Err()); err != nil {
				return nil, err
			}
		}
	}
	err := pieces.spill()
	return pieces.files, err
}

// changesOf takes the entries in order. One of format 1 holds commands, which can be judged only in turn,
// from a state that shows just the earlier ones.
func (logs *groupLogs) changesOf(e *pb.Entry, judge *format1.Judge) ([]facts.Change, error) {
	switch {
	case e.GetType() != pb.EntryNormal:
	case !facts.IsFormat1(e.Data):
		var entry facts.Entry
		if hold := (&wire.Hold{}); len(e.Data) > 0 && entry.Decode(e.Data) == nil && entry.Record != nil && hold.UnmarshalVT(entry.Record) == nil {
			logs.hold, logs.holdIndex = hold, e.GetIndex()
		}
		return decode(e.Data)
	case judge != nil && e.GetIndex() > logs.highestMark && logs.highestMark > 0 && logs.lastMissing <= logs.highestMark:
		return judge.Convert(e.GetTerm(), e.Data)
	default:
		logs.lastMissing = max(logs.lastMissing, e.GetIndex())
	}
	return nil, nil
}
