package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/apiclient"
)

// askForSealEvery is the pause between two reads of a log while clients wait for a switch.
const askForSealEvery = 5 * time.Millisecond

// A link carries one partition of the first cluster, its source, to those of the standby that share its tasks.
type link struct {
	*Relay
	id      uint32
	read    Partition // How far it has been read.
	targets []target
	loaded  atomic.Pointer[Partition] // How far every target has come. Nil before this relay's first load.

	feedsReached   atomic.Bool
	feedsSealedFor atomic.Uint64
}

type target struct {
	id    uint32
	tasks Range  // Those that it shares with the source.
	index uint64 // It is known to have the source's log up to here.
}

func newLink(r *Relay, p Partition, all []Partition) *link {
	s := &link{Relay: r, id: p.ID, read: p}
	for _, to := range all {
		if tasks, overlaps := p.overlap(to.Range); overlaps {
			s.targets = append(s.targets, target{id: to.ID, tasks: tasks})
		}
	}
	return s
}

func (s *link) follow(ctx context.Context) error {
	if err := s.resume(ctx); err != nil {
		return err
	}
	for {
		began := time.Now()
		err := s.first.readLog(ctx, &s.read, func(changes []change) error { return s.loadPage(ctx, changes) })
		if errors.Is(err, errNeedsScan) {
			err = s.catchUp(ctx)
		}
		if err != nil && !errors.Is(err, errNeedsScan) { // That one has the next turn scan again.
			return err
		}
		if err := s.rest(ctx, began, s.read.sealedFor); err != nil {
			return err
		}
	}
}

func (s *link) rest(ctx context.Context, began time.Time, sealedFor uint64) error {
	hurry := s.sealing
	if sealedFor != 0 {
		hurry = nil
	}
	select {
	case <-ctx.Done():
	case <-hurry:
		time.Sleep(askForSealEvery)
	case <-time.After(s.readEvery() - time.Since(began)):
	}
	return ctx.Err()
}

// readEvery is longer while partitions wait in line for a scan. A scan is many calls in a row, and on busy
// nodes each would wait behind the reads of all the partitions that are up to date already.
func (r *Relay) readEvery() time.Duration {
	const readsPerS, longest = 50, 10 * time.Second
	if r.inLine.Load() == 0 {
		return readLogEvery
	}
	return min(max(readLogEvery, time.Duration(len(r.links))*time.Second/readsPerS), longest)
}

// resume goes on from the target that has the least. The one that has the most is the first to show a loss.
func (s *link) resume(ctx context.Context) error {
	positions := make([]*v1.LogPosition, len(s.targets))
	err := s.atTargets(ctx, func(ctx context.Context, i int) error {
		response, err := s.standby.copyTasks(ctx, &v1.CopyTasksRequest{Partition: s.targets[i].id})
		for _, c := range response.GetCopies() {
			if number(c.FirstHash) == s.read.First {
				positions[i], s.targets[i].index = c.Position, c.Position.GetIndex()
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	slices.SortFunc(positions, func(a, b *v1.LogPosition) int { return cmp.Compare(a.GetIndex(), b.GetIndex()) })
	s.read.moveTo(positions[0], 0)
	return s.checkContinues(ctx, positions[len(positions)-1])
}

func (s *link) checkContinues(ctx context.Context, copied *v1.LogPosition) error {
	if copied.GetIndex() == 0 {
		return nil
	}
	_, err := call(ctx, s.first.cluster, s.read.ID, func(ctx context.Context, client *apiclient.Client) (*v1.ReadTasksResponse, error) {
		return client.Backup.ReadTasks(ctx, &v1.ReadTasksRequest{Cluster: s.first.id, Partition: s.read.ID, MinIndex: copied.Index, Continues: copied})
	})
	return err
}

func (s *link) atTargets(ctx context.Context, do func(ctx context.Context, i int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxLoads)
	for i := range s.targets {
		group.Go(func() error { return do(ctx, i) })
	}
	return group.Wait()
}

func (s *link) loadPage(ctx context.Context, changes []change) error {
	if s.read.level > s.catalog.Load().level { // That fails unless the standby can read the new level's facts.
		if err := s.copyCatalog(ctx); err != nil {
			return err
		}
	}
	return s.load(ctx, func(tasks Range, visit func(change) error) error {
		for _, c := range changes {
			if !tasks.holds(c.hash) {
				continue
			}
			if err := visit(c); err != nil {
				return err
			}
		}
		return nil
	})
}

// catchUp copies what the log no longer holds. A scan brings the parts of a history in any order, and
// a partition takes them only in order. So they are sorted on this machine's disk.
func (s *link) catchUp(ctx context.Context) error {
	turns := s.catchUps
	if s.read.Index == 0 {
		turns = s.first.scans
	}
	s.inLine.Add(1)
	err := turns.Acquire(ctx, 1)
	if s.inLine.Add(-1); err != nil {
		return err
	}
	defer turns.Release(1)
	if s.read.Index == 0 { // Another relay may have made the first copy meanwhile.
		if err := s.resume(ctx); err != nil || s.read.Index > 0 {
			return err
		}
	}
	reached, files, err := s.first.scan(ctx, s.read)
	if err != nil {
		return err
	}
	defer s.first.folder.discard(files)
	if err := s.checkContinues(ctx, s.read.position()); err != nil {
		return err
	}
	if err := s.copyCatalog(ctx); err != nil { // A scan does not show the level of its facts.
		return err
	}
	s.read = reached
	readers := make(pageLine, loadsPerNode) // Each has all the files open.
	return s.load(ctx, func(tasks Range, visit func(change) error) error {
		if err := readers.join(ctx); err != nil {
			return err
		}
		defer readers.leave()
		sorted, err := s.first.folder.readFiles(files, tasks)
		if err != nil {
			return err
		}
		defer sorted.close()
		return sorted.each(visit)
	})
}

// load brings every target as far as the source has been read. each visits the changes that a range of tasks needs for that.
func (s *link) load(ctx context.Context, each func(Range, func(change) error) error) error {
	p := s.read
	// Once the standby has every seal, the ledger may move, and the first cluster then shows its catalog no more.
	if p.sealedFor > s.catalog.Load().version {
		if err := s.copyCatalog(ctx); err != nil {
			return err
		}
	}
	reached := &v1.SourceCopy{
		FirstHash: uint64(p.First), LastHash: uint64(p.Last), Position: p.position(),
		WholeBeforeMs: max(p.timeWith(*s.catalog.Load()).UnixMilli(), 0), Floors: p.floors, SealedFor: p.sealedFor, Served: p.Served, Held: p.held,
	}
	err := s.atTargets(ctx, func(ctx context.Context, i int) error {
		to := &s.targets[i]
		send := func(entry []byte, reached *v1.SourceCopy) error {
			return s.stores.load(ctx, func(onlyAsk bool) (unsaved, error) {
				if onlyAsk {
					return s.standby.copyTasks(ctx, &v1.CopyTasksRequest{Partition: to.id})
				}
				return s.standby.copyTasks(ctx, &v1.CopyTasksRequest{Partition: to.id, Entry: entry, Reached: reached, AfterIndex: to.index})
			})
		}
		load := batcher{level: s.catalog.Load().level, send: func(entry []byte) error { return send(entry, nil) }}
		err := each(to.tasks, load.add)
		if err == nil {
			err = send(load.take(), reached)
		}
		to.index = max(to.index, p.Index)
		return err
	})
	if err == nil {
		s.loaded.Store(&p)
	}
	return err
}
