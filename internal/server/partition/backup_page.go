package partition

import (
	"fmt"
	"sync"

	"github.com/cespare/xxhash/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/release"
	"intentledger/internal/server/facts"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/replica"
)

const (
	// taskPageBytes of the store take about a millisecond to read, during which no checkpoint is written.
	taskPageBytes = 512 << 10
	// chunkCostBytes makes a page of many small chunks take no longer than one of large ones.
	chunkCostBytes = 256
)

// A taskPage walks the stored histories beside the list of those that a backup has copied. It takes
// what the backup lacks, and fails if the backup has anything that the store does not.
type taskPage struct {
	budget     int
	copied     []*v1.CopiedTask // Those that lie ahead.
	moreCopied bool

	task ledger.Key
	// has is what the backup has of the task, or nil. It is unconfirmed until the store has shown the same.
	has         *v1.CopiedTask
	unconfirmed bool
	sum         xxhash.Digest

	entry facts.Entry
	data  []byte // The entry's facts.
	next  *v1.HistoryPosition
	err   error
}

// pageBuffers halve a page's garbage. On a busy node it is the collector that makes requests wait.
var pageBuffers = sync.Pool{New: func() any { return new(make([]byte, 0, 2*taskPageBytes)) }}

func readTaskPage(store ledger.Store, request *v1.ReadTasksRequest, maxBytes int) (*v1.ReadTasksResponse, error) {
	p := &taskPage{budget: maxBytes, copied: request.Copied, moreCopied: request.MoreCopied}
	buffer := pageBuffers.Get().(*[]byte)
	defer pageBuffers.Put(buffer)
	p.data = *buffer
	var from *ledger.Key
	if at := request.From; at != nil {
		from = &ledger.Key{Namespace: at.Namespace, Name: at.Task}
		if err := p.begin(*from); err != nil {
			return nil, err
		}
		confirmedByLastPage := at.Offset > 0 && at.Offset >= p.has.GetLength()
		p.unconfirmed = p.unconfirmed && !confirmedByLastPage
	}
	taskstore.ScanHistories(store, from, request.From.GetOffset(), func(task ledger.Key, at uint64, chunk []byte) bool {
		p.err = p.visit(task, at, chunk)
		return p.err == nil && p.next == nil
	})
	if p.err == nil && p.next == nil {
		p.err = p.end()
	}
	if p.err != nil {
		return nil, p.err
	}
	p.entry.Level = release.FirstLevel
	return &v1.ReadTasksResponse{Entry: p.entry.Encode(), Next: p.next}, nil
}

func (p *taskPage) visit(task ledger.Key, at uint64, chunk []byte) error {
	newTask := task != p.task
	if newTask && p.unconfirmed {
		return lacks(p.has)
	}
	insideChecksum := p.unconfirmed && at > p.has.CheckedFrom
	pastList := newTask && p.moreCopied && len(p.copied) == 0
	if pastList || p.budget <= 0 && !insideChecksum {
		p.next = &v1.HistoryPosition{Namespace: task.Namespace, Task: task.Name, Offset: at}
		return p.checkNonePassed(task)
	}
	if newTask {
		if err := p.begin(task); err != nil {
			return err
		}
	}
	p.budget -= chunkCostBytes + len(chunk)
	if taskstore.IsTombstone(chunk) {
		p.unconfirmed = false
		if !p.has.GetTombstone() {
			p.take(0, chunk)
		}
		return nil
	}
	if err := p.compare(at, chunk); err != nil {
		return err
	}
	from := max(at, p.has.GetLength())
	p.take(from, within(chunk, at, from, at+uint64(len(chunk))))
	return nil
}

func (p *taskPage) begin(task ledger.Key) error {
	p.task, p.has = task, nil
	if len(p.copied) > 0 && copiedKey(p.copied[0]) == task {
		p.has, p.copied = p.copied[0], p.copied[1:]
	} else if err := p.checkNonePassed(task); err != nil {
		return err
	}
	p.unconfirmed = p.has != nil
	p.sum.Reset()
	return nil
}

// checkNonePassed fails if the backup's next task should have come before this one.
func (p *taskPage) checkNonePassed(task ledger.Key) error {
	if len(p.copied) > 0 && taskstore.CompareTasks(copiedKey(p.copied[0]), task) < 0 {
		return lacks(p.copied[0])
	}
	return nil
}

// end follows the store's last chunk.
func (p *taskPage) end() error {
	switch {
	case p.unconfirmed:
		return lacks(p.has)
	case len(p.copied) > 0:
		return lacks(p.copied[0])
	case p.moreCopied:
		return fmt.Errorf("%w: there are tasks after the store's last", replica.ErrNotExtended)
	}
	return nil
}

func (p *taskPage) compare(at uint64, chunk []byte) error {
	if !p.unconfirmed {
		return nil
	}
	if p.has.Tombstone {
		return lacks(p.has)
	}
	_, _ = p.sum.Write(within(chunk, at, p.has.CheckedFrom, p.has.Length)) // It cannot fail.
	if at+uint64(len(chunk)) < p.has.Length {
		return nil
	}
	if p.sum.Sum64() != p.has.Checksum {
		return lacks(p.has)
	}
	p.unconfirmed = false
	return nil
}

// within returns the part of a chunk at an offset that lies in [from, to).
func within(chunk []byte, at, from, to uint64) []byte {
	from, to = max(from, at), min(to, at+uint64(len(chunk)))
	if from >= to {
		return nil
	}
	return chunk[from-at : to-at]
}

func (p *taskPage) take(at uint64, part []byte) {
	if len(part) == 0 {
		return
	}
	start := len(p.data)
	p.data = append(p.data, part...)
	p.entry.Changes = append(p.entry.Changes, facts.Change{Namespace: p.task.Namespace, Task: p.task.Name, Offset: at, Facts: p.data[start:]})
}

func copiedKey(c *v1.CopiedTask) ledger.Key { return ledger.Key{Namespace: c.Namespace, Name: c.Task} }

func lacks(c *v1.CopiedTask) error {
	return fmt.Errorf("%w: the history of task %q in namespace %q does not continue the backup's", replica.ErrNotExtended, c.Task, c.Namespace)
}
