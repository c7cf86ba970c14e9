package backup

import (
	"errors"
	"slices"

	"intentledger/internal/common/release"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/wire"
)

// With no directory, a salvage knows neither the cluster nor its partitions. It still has the histories, which name their tasks.

func (s *salvager) doWithoutDirectory() {
	s.directory, s.level, s.result.CatalogInDoubt = &wire.Directory{}, release.Level, true
	s.catalogs = append(s.catalogs, s.directory)
}

func (s *salvager) salvageAsOnePartition(f *Folder, m *Manifest) (err error) {
	pieces, groups := slices.Clone(s.pieces), map[uint32]bool{}
	for _, from := range s.sources {
		if from.log != nil {
			for _, group := range from.log.Groups() {
				groups[group] = true
			}
		}
	}
	delete(groups, directory.Group)
	for group := range groups {
		logged, err := s.readLogs(logsOf(s.sources, group))
		if err != nil {
			return err
		}
		pieces = append(pieces, logged...)
	}
	if len(pieces)+len(s.reached) == 0 {
		return errors.Join(append(s.result.Unreadable, errors.New("no folder has a task or a directory that can be read; restore a backup"))...)
	}
	s.result.Doubts = []Doubt{{Partition: 1, Lacked: "no folder has a readable directory, so it stands for all partitions, and nothing shows that the folders are of one cluster"}}
	m.Partitions, m.MayLackOlder = []Partition{{ID: 1, Range: allTasks}}, true
	m.Files, err = s.writeTasks(f, allTasks, pieces)
	return err
}
