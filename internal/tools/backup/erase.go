package backup

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"intentledger/internal/server/ledger/taskstore"
)

// A tombstone only hides its task's older changes from a reader. To remove them takes a look at
// every file, so a backup that follows does it the more seldom the larger the folder is.
const (
	eraseBytesPerS                     = 2 << 20
	minEraseInterval, maxEraseInterval = 10 * time.Second, 12 * time.Hour
)

func eraseInterval(m Manifest) time.Duration {
	return min(max(time.Duration(m.Size()/eraseBytesPerS)*time.Second, minEraseInterval), maxEraseInterval)
}

// erase rewrites the files that hold changes to a task that has a tombstone. It must not run
// beside mergeDue. If it is interrupted, the next backup removes the files that it had written.
func (f *Folder) erase(ctx context.Context) error {
	files := f.Manifest().Files
	hiding := slices.DeleteFunc(slices.Clone(files), func(file File) bool { return file.HidesNothing })
	if len(hiding) == 0 {
		return nil
	}
	owed, err := f.hiddenBy(ctx, hiding, files)
	if err != nil {
		return err
	}
	sizes, err := f.store.list()
	if err != nil {
		return err
	}
	f.noteOtherRuns(sizes)
	var erased []File
	for i, file := range files {
		kept := []File{file}
		if owed[i] {
			if kept, err = f.rewriteWithout(ctx, file, hiding); err != nil {
				return err
			}
		}
		erased = append(erased, kept...)
	}
	return f.replace(files, markErased(erased))
}

func mayHide(files []File) bool {
	return slices.ContainsFunc(files, func(file File) bool { return !file.HidesNothing })
}

func markErased(files []File) []File {
	for i := range files {
		files[i].HidesNothing = true
	}
	return files
}

// hiddenBy says for each file whether it holds payloads of a task with a tombstone in one of the hiding files.
func (f *Folder) hiddenBy(ctx context.Context, hiding, files []File) (owed []bool, err error) {
	const hashesAtOnce = 4 << 20
	var tombstones []uint64
	owed = make([]bool, len(files))
	lookUp := func() (err error) {
		for i := 0; i < len(files) && len(tombstones) > 0 && err == nil && ctx.Err() == nil; i++ {
			if !owed[i] {
				owed[i], err = f.holdsAny(files[i], tombstones)
			}
		}
		tombstones = tombstones[:0]
		return cmp.Or(err, ctx.Err())
	}
	err = f.eachIn(hiding, allTasks, func(c change) error {
		if taskstore.IsTombstone(c.Facts) {
			tombstones = append(tombstones, c.hash)
		}
		if len(tombstones) == hashesAtOnce {
			return lookUp()
		}
		return ctx.Err()
	})
	return owed, cmp.Or(err, lookUp())
}

// rewriteWithout leaves out the payloads of the tasks with a tombstone in one of the hiding files.
func (f *Folder) rewriteWithout(ctx context.Context, file File, hiding []File) ([]File, error) {
	others, err := f.readFiles(hiding, file.Range)
	if err != nil {
		return nil, err
	}
	defer others.close()
	other, readErr := others.next()
	return f.rewrite(ctx, []File{file}, func(c change) (bool, error) {
		for readErr == nil && keyOf(other.Change) != keyOf(c.Change) && compareChanges(other, c) < 0 {
			other, readErr = others.next()
		}
		if errors.Is(readErr, io.EOF) {
			return true, nil
		}
		return taskstore.IsTombstone(c.Facts) || keyOf(other.Change) != keyOf(c.Change) || !taskstore.IsTombstone(other.Facts), readErr
	})
}

// tidy merges files until ctx ends. In a backup that follows, it also erases, and looks for damage.
func (f *Folder) tidy(ctx context.Context, follow bool) error {
	var eraseAt time.Time // The first is due at once, or frequent restarts could put it off for ever.
	patrol := patrol{Folder: f, lookedAt: time.Now()}
	return every(ctx, saveEvery, func() error {
		if follow {
			if err := patrol.step(ctx); err != nil {
				return err
			}
		}
		if follow && time.Now().After(eraseAt) {
			if err := f.erase(ctx); err != nil {
				return err
			}
			eraseAt = time.Now().Add(eraseInterval(f.Manifest()))
		}
		if err := f.mergeDue(ctx); err != nil {
			return err
		}
		return f.store.purge(false)
	})
}
