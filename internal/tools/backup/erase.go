package backup

import (
	"context"
	"slices"
	"time"
)

// A tombstone only hides its task's older changes from a reader. To remove them takes a rewrite of the
// whole folder, so a backup that follows does it the more seldom the larger the folder is.
const (
	eraseBytesPerS                     = 2 << 20
	minEraseInterval, maxEraseInterval = 10 * time.Second, 12 * time.Hour
)

func eraseInterval(m Manifest) time.Duration {
	return min(max(time.Duration(m.Size()/eraseBytesPerS)*time.Second, minEraseInterval), maxEraseInterval)
}

// erase rewrites the folder if any file holds changes to a task that has a tombstone. It must not run
// beside mergeDue. If it is interrupted, the next backup removes the files that it had written.
func (f *Folder) erase(ctx context.Context) error {
	m := f.Manifest()
	if !mayHide(m.Files) {
		return nil
	}
	if owed, err := f.holdsErased(ctx, m); err != nil {
		return err
	} else if !owed {
		return f.replace(m.Files, markErased(slices.Clone(m.Files)))
	}
	var rewritten []File
	for _, p := range m.Partitions {
		file, err := f.rewrite(ctx, m.Files, p.Range)
		if err != nil {
			return err
		}
		rewritten = append(rewritten, file...)
	}
	return f.replace(m.Files, markErased(rewritten))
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

func (f *Folder) holdsErased(ctx context.Context, m Manifest) (bool, error) {
	for _, p := range m.Partitions {
		r, err := f.readFiles(m.Files, p.Range)
		if err != nil {
			return false, err
		}
		err = r.each(func(change) error { return ctx.Err() })
		r.close()
		if err != nil {
			return false, err
		}
		if r.sawErased {
			return true, nil
		}
	}
	return false, nil
}

// tidy merges files until ctx ends. In a backup that follows, it also erases.
func (f *Folder) tidy(ctx context.Context, follow bool) error {
	var eraseAt time.Time // The first is due at once, or frequent restarts could put it off for ever.
	return every(ctx, saveEvery, func() error {
		if follow && time.Now().After(eraseAt) {
			if err := f.erase(ctx); err != nil {
				return err
			}
			eraseAt = time.Now().Add(eraseInterval(f.Manifest()))
		}
		return f.mergeDue(ctx)
	})
}
