package backup

import (
	"context"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// Progress counts the work of a backup, a check or a restore. It may be read at any time.
type Progress struct {
	Bytes      atomic.Int64 // Of histories.
	Tasks      atomic.Int64 // Only a check and a restore count them.
	Partitions atomic.Int64 // Only a backup counts them: those that it has brought up to date.
	Rows       atomic.Int64 // Of an import.
	// Trouble is why a request last had to be repeated, until whoever shows it takes it.
	Trouble atomic.Pointer[error]
}

// count notes a change that a reader of whole histories has returned.
func (p *Progress) count(c change) {
	p.Bytes.Add(int64(len(c.Facts)))
	if c.Offset == 0 {
		p.Tasks.Add(1)
	}
}

// maxCheckers bounds the memory of a check: a block of every file, for each.
const maxCheckers = 4

// Check reads every byte of the backup. It fails with ErrDamaged if a file is missing or has
// changed, or if a history has a gap.
func (f *Folder) Check(ctx context.Context, progress *Progress) error {
	if _, err := f.readCatalog(); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), maxCheckers))
	for _, p := range f.Manifest().Partitions {
		group.Go(func() error {
			return f.each(p.Range, func(c change) error {
				progress.count(c)
				return ctx.Err()
			})
		})
	}
	return group.Wait()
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
