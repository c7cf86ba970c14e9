package backup

import (
	"container/heap"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/taskstore"
)

// A reader goes through several files at once, in the order of compareChanges. It returns each
// byte of a history once, and of a task with a tombstone only that.
type reader struct {
	files []*fileReader
	heads heads
	// whole says that these are all the files with tasks in the range, so no history may have a gap.
	whole bool

	task      ledger.Key // Of the last change returned.
	end       uint64
	tombstone bool
}

// A head is a file's next change.
type head struct {
	change
	from *fileReader
}

// heads implements heap.Interface.
type heads []*head

func (h heads) Len() int           { return len(h) }
func (h heads) Less(i, j int) bool { return compareChanges(h[i].change, h[j].change) < 0 }
func (h heads) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *heads) Push(x any)        { *h = append(*h, x.(*head)) }

func (h *heads) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// read returns the whole histories of the tasks in a range.
func (f *Folder) read(tasks Range) (*reader, error) {
	r := &reader{whole: true}
	f.mu.Lock()
	err := r.open(f.store, f.Manifest().Files, tasks)
	f.mu.Unlock()
	return r.started(err)
}

func (f *Folder) readFiles(files []File, tasks Range) (*reader, error) {
	r := &reader{}
	return r.started(r.open(f.store, files, tasks))
}

func (r *reader) open(s store, files []File, tasks Range) error {
	for _, listed := range files {
		if _, overlaps := listed.overlap(tasks); !overlaps {
			continue
		}
		file, err := s.open(listed)
		if err != nil {
			return err
		}
		r.files = append(r.files, &fileReader{file: file, listed: listed, within: tasks})
	}
	return nil
}

// startedAtOnce hides a bucket's round trips.
const startedAtOnce = 16

// started reads each file's first change. If that fails, or the opening had, it closes the reader.
func (r *reader) started(opening error) (*reader, error) {
	if opening != nil {
		r.close()
		return nil, opening
	}
	var group errgroup.Group
	group.SetLimit(startedAtOnce)
	r.heads = make(heads, len(r.files))
	for i, file := range r.files {
		group.Go(func() error {
			if err := file.start(); err != nil {
				return err
			}
			first, err := file.next()
			if errors.Is(err, io.EOF) {
				return nil
			}
			r.heads[i] = &head{first, file}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		r.close()
		return nil, err
	}
	r.heads = slices.DeleteFunc(r.heads, func(h *head) bool { return h == nil })
	heap.Init(&r.heads)
	return r, nil
}

func (r *reader) close() {
	for _, file := range r.files {
		_ = file.file.Close()
	}
}

// next returns io.EOF after the last change. What it returns stays valid.
func (r *reader) next() (change, error) {
	for {
		c, err := r.pop()
		if err != nil {
			return c, err
		}
		if task := keyOf(c.Change); task != r.task {
			r.task, r.end, r.tombstone = task, 0, false
		}
		switch {
		case r.tombstone:
			continue
		case taskstore.IsTombstone(c.Facts):
			r.tombstone, c.Offset = true, 0
			return c, nil
		case endOf(c.Change) <= r.end:
			continue
		case c.Offset < r.end: // Both changes hold whole facts, so this cuts none in two.
			c.Facts, c.Offset = c.Facts[r.end-c.Offset:], r.end
		case c.Offset > r.end && r.whole:
			return c, fmt.Errorf("%w: no file has bytes %d to %d of the history of task %q in namespace %q",
				ErrDamaged, r.end, c.Offset, c.Task, c.Namespace)
		}
		r.end = endOf(c.Change)
		return c, nil
	}
}

func (r *reader) pop() (change, error) {
	if len(r.heads) == 0 {
		return change{}, io.EOF
	}
	top := r.heads[0]
	least := top.change
	var err error
	top.change, err = top.from.next()
	switch {
	case err == nil:
		heap.Fix(&r.heads, 0)
	case errors.Is(err, io.EOF):
		heap.Pop(&r.heads)
	default:
		return change{}, err
	}
	return least, nil
}

// each calls visit with every change that is left.
func (r *reader) each(visit func(change) error) error {
	for {
		c, err := r.next()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = visit(c)
		}
		if err != nil {
			return err
		}
	}
}
