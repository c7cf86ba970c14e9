package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"intentledger/internal/server/directory"
	"intentledger/internal/server/facts"
	"intentledger/internal/server/format1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/taskstore"
	servernode "intentledger/internal/server/node"
	"intentledger/internal/server/partition"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// A replica serves only if it can prove that nothing is missing, and after some damage none can. A salvage needs no such
// proof, since its result is restored under a hold. A history only grows, so any piece of one that any folder has is true:
//
//  1. It reads the pieces in every state and backup (this file), and then those in the logs (salvage_log.go).
//  2. It joins each task's pieces, and closes a task that has a gap (salvage_task.go).
//  3. It joins the keys and settings of every state, log and backup (salvage_catalog.go).
//  4. It works out where whole tasks may be missing (salvage_doubt.go).

// Salvaged says what a salvage could not save.
type Salvaged struct {
	Unreadable []error      // Logs and states that gave nothing, and damaged files of backups.
	Closed     []ClosedTask // They have lost part of their histories.
	Doubts     []Doubt
	// CatalogInDoubt says that the last changes of keys and settings may be missing.
	CatalogInDoubt bool
}

type salvager struct {
	ctx      context.Context
	progress *Progress
	result   Salvaged

	scratch   *Folder // It has the pieces, in files that no manifest lists.
	pieces    []File
	sources   []*source
	directory *wire.Directory   // The newest.
	catalogs  []*wire.Directory // Of every source and backup.
	level     uint32            // The highest of those.
	// reached is how long some histories are known to be, by records whose values are lost.
	reached map[ledger.Key]uint64
}

// A source is one log and state.
type source struct {
	*storage.Remains
	groups    map[uint32]storage.FoundGroup
	log       *storage.Log // Nil if it cannot be read.
	closeLog  func() error
	directory *wire.Directory
	holds     map[uint32]storedHold // By space.
	member    uint64                // 0 if the record of it is lost.

	served      servedRecords
	lastBirthMs map[uint32]int64 // By space.

	unreadable []error
	pieces     pieceBuffer
	reached    map[ledger.Key]uint64
}

const scratchName = "salvage-in-progress"

// Salvage fills an empty folder with all that can be read from stopped nodes' folders, and from earlier backups of their cluster.
// It changes none of those.
func (f *Folder) Salvage(ctx context.Context, paths []string, progress *Progress) (Salvaged, error) {
	if f.Manifest().Cluster != "" {
		return Salvaged{}, fmt.Errorf("%s holds a backup already; salvage into a new folder", f.store)
	}
	scratch, err := Create(f.path(scratchName))
	if err != nil {
		return Salvaged{}, err
	}
	defer os.RemoveAll(scratch.store.String())
	defer scratch.Close()
	s := &salvager{ctx: ctx, progress: progress, scratch: scratch, reached: map[ledger.Key]uint64{}}
	var backups []string
	for _, path := range paths {
		if _, err := os.Stat(filepath.Join(path, manifestName)); err == nil {
			backups = append(backups, path)
			continue
		}
		all, unlock, err := storage.FindRemains(path)
		if err != nil {
			return s.result, err
		}
		defer func() { _ = unlock() }()
		for _, remains := range all {
			s.sources = append(s.sources, &source{
				Remains: remains, holds: map[uint32]storedHold{}, lastBirthMs: map[uint32]int64{}, pieces: pieceBuffer{to: scratch}, reached: map[ledger.Key]uint64{},
			})
		}
	}
	var reading errgroup.Group
	reading.SetLimit(min(runtime.GOMAXPROCS(0), maxCheckers))
	for _, from := range s.sources {
		reading.Go(func() error { return s.read(from) })
		defer from.close()
	}
	if err := reading.Wait(); err != nil {
		return s.result, err
	}
	if err := s.chooseCluster(); err != nil {
		return s.result, err
	}
	for _, path := range backups {
		if err := s.readBackup(path); err != nil {
			return s.result, fmt.Errorf("%s: %w", path, err)
		}
	}
	if err := s.writeTo(f); err != nil {
		return s.result, errors.Join(err, f.removeAllUnlisted())
	}
	return s.result, nil
}

// read goes on without a log or a state that is damaged beyond use.
func (s *salvager) read(from *source) error {
	unlessDamage := func(part string, err error) error {
		if err == nil {
			return nil
		}
		if err = fmt.Errorf("the %s in %s: %w", part, from.Path, err); !errors.Is(err, storage.ErrDamaged) {
			return err
		}
		from.unreadable = append(from.unreadable, err)
		return nil
	}
	links, err := os.MkdirTemp(s.scratch.store.String(), "state")
	if err != nil {
		return err
	}
	from.groups, err = from.ReadState(links, func(record storage.FoundRecord) error {
		s.progress.Bytes.Add(int64(len(record.Value)))
		return errors.Join(s.ctx.Err(), from.take(record))
	})
	if err := errors.Join(unlessDamage("state", err), from.pieces.spill()); err != nil {
		return err
	}
	from.log, from.closeLog, err = from.ReadLog()
	return unlessDamage("log", err)
}

func (from *source) close() {
	if from.log != nil {
		_ = from.closeLog() // It was only read.
	}
}

func (from *source) take(record storage.FoundRecord) error {
	key := format1.NewKey(record.Key)
	task, ofTask := taskstore.TaskAround(key)
	if !ofTask {
		from.noteTime(record)
		from.member = max(from.member, servernode.MemberIn(key, record.Value))
		if d := directory.FromRecord(key, record.Value); d.GetVersion() > from.directory.GetVersion() {
			from.directory = d
		}
		if hold := partition.HoldIn(key, record.Value); hold != nil && record.Sequence >= from.holds[record.Space].sequence {
			from.holds[record.Space] = storedHold{hold, record.Sequence}
		}
		return nil
	}
	at, ofHistory := taskstore.ChunkOffset(task, key)
	switch piece := record.Value; {
	case !ofHistory:
	case piece == nil:
		from.reached[task] = max(from.reached[task], at+uint64(record.Size))
	default:
		from.noteBirth(record.Space, facts.Change{Offset: at, Facts: piece})
		return from.pieces.add(facts.Change{Namespace: task.Namespace, Task: task.Name, Offset: at, Facts: exported(piece)})
	}
	return nil
}

// chooseCluster finds the newest directory, and leaves out what a node has set aside from an earlier cluster.
func (s *salvager) chooseCluster() error {
	for _, from := range s.sources {
		s.result.Unreadable = append(s.result.Unreadable, from.unreadable...)
	}
	at := slices.IndexFunc(s.sources, func(from *source) bool { return !from.SetAside && from.directory != nil })
	if at < 0 {
		at = slices.IndexFunc(s.sources, func(from *source) bool { return from.directory != nil })
	}
	if at < 0 {
		s.doWithoutDirectory()
	} else if err := s.keepClusterOf(s.sources[at]); err != nil {
		return err
	}
	for _, from := range s.sources {
		s.pieces = append(s.pieces, from.pieces.files...)
		for task, end := range from.reached {
			s.reached[task] = max(s.reached[task], end)
		}
	}
	return checkLevel(s.level)
}

func (s *salvager) keepClusterOf(first *source) error {
	foreign := func(from *source) bool {
		return from.directory != nil && from.directory.Cluster != first.directory.Cluster
	}
	for _, from := range s.sources {
		if foreign(from) && !from.SetAside {
			return fmt.Errorf("%s and %s belong to different clusters", first.Path, from.Path)
		}
	}
	s.sources = slices.DeleteFunc(s.sources, foreign)
	s.readDirectory()
	s.level = directory.LevelOf(s.directory)
	return nil
}

func (s *salvager) readBackup(path string) error {
	earlier, err := Open(path)
	if err != nil {
		return err
	}
	defer earlier.Close()
	if s.directory.Cluster = cmp.Or(s.directory.Cluster, earlier.Manifest().Cluster); earlier.Manifest().Cluster != s.directory.Cluster {
		return errors.New("it is a backup of another cluster")
	}
	passOver := func(unread error) {
		s.result.Unreadable = append(s.result.Unreadable, fmt.Errorf("%s: %w", path, unread))
	}
	if catalog, err := earlier.readCatalog(); err == nil {
		s.catalogs = append(s.catalogs, directory.OfCatalog(catalog, earlier.Manifest().CatalogVersion))
	} else {
		passOver(err)
		s.result.CatalogInDoubt = true
	}
	s.level = max(s.level, earlier.Manifest().Level)
	pieces := pieceBuffer{to: s.scratch}
	for _, file := range earlier.Manifest().Files { // Each alone, so that one's damage costs no other.
		unread := earlier.eachIn([]File{file}, allTasks, func(c change) error {
			err = errors.Join(s.ctx.Err(), pieces.add(c.Change))
			return err
		})
		if err != nil {
			break
		}
		if unread != nil {
			passOver(unread)
		}
	}
	err = errors.Join(err, pieces.spill())
	s.pieces = append(s.pieces, pieces.files...)
	return err
}

func (s *salvager) writeTo(f *Folder) error {
	// It is no longer that cluster's history, so no backup of the cluster may go on in this folder.
	m := Manifest{
		Cluster: fmt.Sprint(cmp.Or(s.directory.Cluster, "unknown"), "-salvaged-", time.Now().UnixMilli()),
		Level:   s.level, Time: stamp(s.oldestLastWrite()), CatalogVersion: s.directory.Version,
	}
	salvage := s.salvagePartitions
	if len(s.directory.Placements) == 0 {
		salvage = s.salvageAsOnePartition
	}
	if err := salvage(f, &m); err != nil {
		return err
	}
	var err error
	if m.Catalog, err = f.writeCatalog(wire.Encode(directory.JoinCatalogs(s.catalogs))); err != nil {
		return err
	}
	return f.update(func(empty *Manifest) { *empty = m })
}

func (s *salvager) salvagePartitions(f *Folder, m *Manifest) error {
	dir := directory.NewMap(s.directory)
	for i, tasks := range rangesOf(dir.Routes) {
		p := Partition{ID: dir.Routes[i].Partition, Range: tasks}
		files, err := s.salvagePartition(f, m, &p, dir)
		if err != nil {
			return fmt.Errorf("partition %d: %w", p.ID, err)
		}
		m.Partitions, m.Files = append(m.Partitions, p), append(m.Files, files...)
		s.progress.Partitions.Add(1)
	}
	return nil
}

// salvagePartition also corrects what the manifest says of the writes that it has.
func (s *salvager) salvagePartition(f *Folder, m *Manifest, p *Partition, dir *directory.Map) ([]File, error) {
	logs := logsOf(s.sources, p.ID)
	logged, err := s.readLogs(logs)
	if err != nil {
		return nil, err
	}
	p.Served = s.servedBy(p.ID, logs)
	doubt, inDoubt := s.doubtOf(*p, logs, dir.Replicas(p.ID))
	var lackedSince time.Time
	hold := s.holdOf(p.ID, logs)
	if lackedSince, doubt.Lacked = lackOf(dir, p.ID, hold); doubt.Lacked == "" && s.owesHold(p.ID, hold) {
		doubt.Lacked = "a folder was put back or vouched for, and it has not served since"
	}
	if lackedSince.IsZero() && doubt.Lacked == "" {
		lackedSince, doubt.Lacked = s.lastLogged(p, logs)
	}
	if inDoubt || doubt.Lacked != "" {
		s.result.Doubts = append(s.result.Doubts, doubt)
	}
	if !lackedSince.IsZero() && lackedSince.Before(m.Time) {
		m.Time = stamp(lackedSince)
	}
	m.MayLackOlder = m.MayLackOlder || doubt.Share > 0 || doubt.Lacked != ""
	return s.writeTasks(f, p.Range, slices.Concat(s.pieces, logged))
}

// oldestLastWrite is when the first of the nodes stopped writing. All of them ran until then.
func (s *salvager) oldestLastWrite() time.Time {
	oldest := time.Now()
	for _, from := range s.sources {
		if last := from.lastWrite(); !from.SetAside && !last.IsZero() && last.Before(oldest) {
			oldest = last
		}
	}
	return oldest
}

// A pieceBuffer gathers pieces of histories into sorted files.
type pieceBuffer struct {
	logBuffer
	to *Folder
}

func (b *pieceBuffer) add(piece facts.Change) error {
	piece.Facts, piece.Listing = slices.Clone(piece.Facts), facts.Unlisted
	if b.logBuffer.add([]change{hashed(piece)}); b.bytes < maxUnsavedBytes {
		return nil
	}
	return b.spill()
}

// spill notes the file's true range. A table's keys are in order, so few files are then open for one partition.
func (b *pieceBuffer) spill() error {
	tasks := Range{allTasks.Last, allTasks.First}
	for _, c := range b.changes {
		tasks = Range{min(tasks.First, number(c.hash)), max(tasks.Last, number(c.hash))}
	}
	return b.logBuffer.spill(b.to, tasks)
}
