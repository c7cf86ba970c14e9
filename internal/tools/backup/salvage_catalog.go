package backup

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/directory"
	"intentledger/internal/server/facts"
	"intentledger/internal/server/wire"
)

// readDirectory brings the states' directories up to date, since those are a second or two behind their logs.
// Each first takes its own node's log, because two folders may be from different histories.
func (s *salvager) readDirectory() {
	for _, from := range s.sources {
		if from.directory != nil {
			d, _ := logsOf([]*source{from}, directory.Group).replay(from.directory, true)
			s.takeDirectory(d)
		}
	}
	d, whole := logsOf(s.sources, directory.Group).replay(s.directory, false)
	s.takeDirectory(d)
	s.result.CatalogInDoubt = !whole || !s.hasMostLogs(directory.Group, d.Placements[directory.Group].Holders())
}

func (s *salvager) takeDirectory(d *wire.Directory) {
	if s.catalogs = append(s.catalogs, d); d.Version > s.directory.GetVersion() {
		s.directory = d
	}
}

// replay reports whether the result has every entry that the logs should hold.
func (logs *groupLogs) replay(d *wire.Directory, onlyCommitted bool) (_ *wire.Directory, whole bool) {
	last := logs.last
	if onlyCommitted {
		last = logs.committed
	}
	whole = logs.first <= logs.highestMark+1
	for index := logs.first; index <= last; index++ {
		stored := index <= logs.highestMark
		applied := slices.ContainsFunc(logs.entries(index), func(e *pb.Entry) bool {
			// An entry of format 1 does not say whether d has it, so it is applied in only one of the two passes.
			if e.GetType() != pb.EntryNormal || len(e.Data) == 0 || facts.IsFormat1(e.Data) && (stored || onlyCommitted) {
				return true
			}
			next, err := directory.Replay(d, e.Data)
			if err == nil {
				d = next
			}
			return err == nil
		})
		whole = whole && (applied || stored)
	}
	return d, whole
}
