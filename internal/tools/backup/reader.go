package backup

import (
	"container/heap"
	"errors"
	"fmt"
	"io"

	"intentledger/internal/server/ledger"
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
	f.mu.Lock()
	defer f.mu.Unlock()
	r, err := f.readFiles(f.Manifest().Files, tasks)
	if err != nil {
		return nil, err
	}
	r.whole = true
	return r, nil
}

func (f *Folder) readFiles(files []File, tasks Range) (_ *reader, err error) {
	r := &reader{}
	defer func() {
		if err != nil {
			r.close()
		}
	}()
	for _, listed := range files {
		if _, overlaps := listed.overlap(tasks); !overlaps {
			continue
		}
		file, err := openFile(f.path(listed.Name), listed, tasks)
		if err != nil {
			return nil, err
		}
		r.files = append(r.files, file)
		switch first, err := file.next(); {
		case err == nil:
			heap.Push(&r.heads, &head{first, file})
		case !errors.Is(err, io.EOF):
			return nil, err
		}
	}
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
		case ledger.IsTombstone(c.Facts):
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
