package backup

import (
	"cmp"
	"context"
	"math/bits"
	"slices"
)

// A backup that follows adds a file each second. Files of one range and of like size are merged
// once there are enough, so their number grows with the logarithm of the data.
const (
	mergeAtLeast = 8
	mergeAtMost  = 64
	// Files below this size are all alike. Above it, each class is eight times the last.
	smallFileBytes = 128 << 10
)

// mostMergedBytes keeps tasks of different ages apart, so that erasing the oldest rewrites little of a folder.
func mostMergedBytes(folderBytes int64) int64 { return min(max(folderBytes/64, 256<<20), 4<<30) }

type fileClass struct {
	Range
	size int
}

func classOf(file File) fileClass {
	return fileClass{file.Range, (bits.Len64(uint64(file.Size/smallFileBytes)) + 2) / 3}
}

// dueForMerge returns the smallest files that should be merged, or none.
func dueForMerge(files []File) []File {
	classes := map[fileClass][]File{}
	most := mostMergedBytes(sizeOf(files))
	for _, file := range files {
		if file.Size*mergeAtLeast <= most {
			classes[classOf(file)] = append(classes[classOf(file)], file)
		}
	}
	var due []File
	for _, class := range classes {
		if len(class) >= mergeAtLeast && (due == nil || class[0].Size < due[0].Size) {
			due = class
		}
	}
	for due = due[:min(len(due), mergeAtMost)]; sizeOf(due) > most; {
		due = due[:len(due)-1]
	}
	return due
}

// mergeDue merges files until none are due. Only one call may run at a time.
func (f *Folder) mergeDue(ctx context.Context) error {
	for {
		due := dueForMerge(f.Manifest().Files)
		if len(due) == 0 {
			return nil
		}
		if err := f.merge(ctx, due); err != nil {
			return err
		}
	}
}

func (f *Folder) merge(ctx context.Context, files []File) error {
	merged, err := f.rewrite(ctx, files, func(change) (bool, error) { return true, nil })
	if err != nil {
		return err
	}
	if !mayHide(files) {
		markErased(merged)
	}
	return f.replace(files, merged)
}

// rewrite puts the changes to keep from some files of one range into one new file, if there are any.
func (f *Folder) rewrite(ctx context.Context, files []File, keeps func(change) (bool, error)) ([]File, error) {
	w, err := f.newFile(files[0].Range)
	if err != nil {
		return nil, err
	}
	defer w.discard()
	err = f.eachIn(files, files[0].Range, func(c change) error {
		if keep, err := keeps(c); err != nil || !keep {
			return err
		}
		return cmp.Or(ctx.Err(), w.add(c.Change))
	})
	if err != nil {
		return nil, err
	}
	return w.finish()
}

func (f *Folder) replace(old, rewritten []File) error {
	return f.update(func(m *Manifest) {
		m.Files = slices.DeleteFunc(m.Files, func(file File) bool {
			return slices.ContainsFunc(old, func(o File) bool { return o.Name == file.Name })
		})
		m.Files = append(m.Files, rewritten...)
	})
}
