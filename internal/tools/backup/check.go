package backup

import (
	"cmp"
	"context"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"intentledger/internal/server/facts"
	"intentledger/internal/server/ledger"
)

// maxCheckers bounds the memory of a check: a block of every file, for each.
const maxCheckers = 4

// Check reads every byte of the backup. It fails with ErrDamaged if a file is missing or has
// changed, or if a history has a gap or makes no sense.
func (f *Folder) Check(ctx context.Context, progress *Progress) error {
	return f.check(ctx, f.Manifest().Partitions, progress)
}

func (f *Folder) check(ctx context.Context, partitions []Partition, progress *Progress) error {
	if _, err := f.readCatalog(); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), maxCheckers))
	for _, p := range partitions {
		group.Go(func() error {
			for _, file := range f.Manifest().Files {
				if !p.holds(uint64(file.First)) {
					continue
				}
				if _, err := f.readContents(file); err != nil {
					return err
				}
			}
			var histories historyCheck
			return f.each(p.Range, func(c change) error {
				progress.count(c)
				return cmp.Or(ctx.Err(), histories.add(c.Change))
			})
		})
	}
	return group.Wait()
}

// mostFoldedBytes of a history are folded, which keeps them in memory. The rest is only decoded.
const mostFoldedBytes = 16 << 20

// A historyCheck reads histories as the node that restores them will. A file's checksums say only that
// it is as it was written, and an earlier release could write parts of two histories into one.
type historyCheck struct{ task *ledger.Task }

// add takes whole histories, in order.
func (h *historyCheck) add(c facts.Change) (err error) {
	defer func() {
		if cause := recover(); cause != nil { // A fold trusts its facts.
			err = fmt.Errorf("%v", cause)
		}
		if err != nil {
			err = fmt.Errorf("%w: the history of task %q in namespace %q cannot be read: %w", ErrDamaged, c.Task, c.Namespace, err)
		}
	}()
	if c.Offset == 0 {
		h.task = ledger.New(&ledger.Env{}, keyOf(c))
	}
	if c.Offset >= mostFoldedBytes {
		return ledger.CheckFacts(c.Offset, c.Facts)
	}
	return h.task.Follow(c.Offset, c.Facts)
}

// each visits the whole histories of the tasks in a range.
func (f *Folder) each(tasks Range, visit func(change) error) error {
	r, err := f.read(tasks)
	if err != nil {
		return err
	}
	defer r.close()
	return r.each(visit)
}

// eachIn visits what some files hold of a range.
func (f *Folder) eachIn(files []File, tasks Range, visit func(change) error) error {
	r, err := f.readFiles(files, tasks)
	if err != nil {
		return err
	}
	defer r.close()
	return r.each(visit)
}
