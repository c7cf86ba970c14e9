package backup

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/cespare/xxhash/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/tools/apiclient"
)

const (
	// copiedPerPage is how many of the folder's tasks one request describes.
	copiedPerPage = 256
	// scanBufferBytes of the log wait in memory during a scan.
	scanBufferBytes = 16 << 20
)

// A scan copies what a partition's store holds and the folder lacks.
//
// Its pages come from different moments, and perhaps from different replicas. That does no harm,
// since it also reads the log from the first page's moment on. It does so between pages, because
// a scan can take longer than the log is kept, and because only the log can show a later leader to have
// the history that the pages came from.
type scan struct {
	*copier
	reached Partition // How far the log has been read. Its Index is 0 before the first page.
	began   uint64    // The index that it was read from.
	log     logBuffer
}

// scan returns the files that bring a partition from p to the present. They join the backup only
// together: the last page may yet show that the cluster does not extend what the folder has.
func (c *copier) scan(ctx context.Context, p Partition) (_ Partition, _ []File, err error) {
	s := &scan{copier: c, reached: Partition{ID: p.ID, Range: p.Range}}
	defer func() {
		if err != nil {
			c.folder.discard(s.log.files)
		}
	}()
	if err = s.readByTime(ctx, p); errors.Is(err, errMustCompare) {
		err = s.compare(ctx, p)
	}
	if err == nil {
		err = s.log.spill(c.folder, p.Range)
	}
	return s.reached, s.log.files, err
}

// compare has the node read every task, beside the list of those that the folder has.
func (s *scan) compare(ctx context.Context, p Partition) error {
	old, err := s.folder.read(p.Range)
	if err != nil {
		return err
	}
	defer old.close()
	w, err := s.folder.newFile(p.Range)
	if err != nil {
		return err
	}
	defer w.discard()
	if err := s.readPages(ctx, max(p.Index, s.began), &copiedTasks{reader: old}, w); err != nil {
		return err
	}
	files, err := w.finish()
	s.log.files = append(s.log.files, files...)
	return err
}

// readPages writes what is new in the store, which must have come at least as far as minIndex.
func (s *scan) readPages(ctx context.Context, minIndex uint64, copied *copiedTasks, w *fileWriter) error {
	request := &v1.ReadTasksRequest{Cluster: s.id, Partition: s.reached.ID, MinIndex: minIndex}
	for {
		var err error
		if request.Copied, request.MoreCopied, err = copied.from(request.From); err != nil {
			return err
		}
		page, rest, err := s.readPage(ctx, request)
		if err != nil {
			return err
		}
		changes, err := decode(page.Entry)
		if err != nil {
			return err
		}
		for _, c := range changes {
			if err := w.add(c); err != nil {
				return err
			}
			s.Progress.Bytes.Add(int64(len(c.Facts)))
		}
		if page.Next == nil {
			return nil
		}
		request.From = page.Next
		if err := sleep(ctx, rest); err != nil {
			return err
		}
	}
}

// readPage returns a page of the store, once the log has been read past it under the same leader. Pages by time all come
// from one opening of one store, so the last vouches for the others. They need not each wait for the log, which halves a long link's rate.
func (s *scan) readPage(ctx context.Context, request *v1.ReadTasksRequest) (_ *v1.ReadTasksResponse, rest time.Duration, _ error) {
	for {
		asked := time.Now()
		page, err := call(ctx, s.cluster, s.reached.ID, func(ctx context.Context, client *apiclient.Client) (*v1.ReadTasksResponse, error) {
			return client.Backup.ReadTasks(ctx, request)
		})
		if err != nil {
			return nil, 0, err
		}
		restUntil := time.Now().Add(restAfter(page, time.Since(asked)))
		if s.reached.Index == 0 {
			// A later page from a replica that has stored less would lack what lies between.
			s.reached.moveTo(page.Stored, page.Stamp)
			request.MinIndex, s.began = s.reached.Index, s.reached.Index
		}
		if len(page.ByTime.GetNext()) > 0 && time.Since(s.reached.Time) < behindAfter/2 {
			return page, time.Until(restUntil), nil
		}
		if err := s.readLog(ctx); err != nil || s.reached.ledBy(page.Stamp) {
			return page, time.Until(restUntil), err
		}
	}
}

func (s *scan) readLog(ctx context.Context) error {
	return s.cluster.readLog(ctx, &s.reached, func(changes []change) error {
		s.log.add(changes)
		return s.spillIfFull()
	})
}

func (s *scan) spillIfFull() error {
	if s.log.bytes < scanBufferBytes {
		return nil
	}
	return s.log.spill(s.folder, s.reached.Range)
}

// copiedTasks describes the folder's tasks to a partition, a page at a time.
type copiedTasks struct {
	reader *reader
	page   []*v1.CopiedTask // The last may still grow, until the reader has ended.
	sum    xxhash.Digest    // Of the last.
	ended  bool
}

// from returns the next tasks, starting where the partition's last page ended.
func (t *copiedTasks) from(position *v1.HistoryPosition) (page []*v1.CopiedTask, more bool, err error) {
	// The partition has compared only the tasks that it was sent. Any other must stay, even if the
	// page went past it: that is how a task that the cluster has lost is noticed.
	for sent := min(len(t.page), copiedPerPage); sent > 0 && passed(t.page[0], position); sent-- {
		t.page = t.page[1:]
	}
	for len(t.page) <= copiedPerPage && !t.ended {
		c, err := t.reader.next()
		switch {
		case err == nil:
			t.add(c)
		case errors.Is(err, io.EOF):
			t.ended = true
		default:
			return nil, false, err
		}
	}
	return t.page[:min(len(t.page), copiedPerPage)], len(t.page) > copiedPerPage, nil
}

func passed(task *v1.CopiedTask, position *v1.HistoryPosition) bool {
	return taskstore.CompareTasks(ledger.Key{Namespace: task.Namespace, Name: task.Task}, ledger.Key{Namespace: position.Namespace, Name: position.Task}) < 0
}

// add counts a change into its task. The checksum covers only the end of a long history, so that
// one page can verify it. That end starts with a fact's time, which a repeat would not share.
func (t *copiedTasks) add(c change) {
	if c.Offset == 0 {
		t.page = append(t.page, &v1.CopiedTask{Namespace: c.Namespace, Task: c.Task, Tombstone: taskstore.IsTombstone(c.Facts)})
	}
	task := t.page[len(t.page)-1]
	if c.Offset == 0 || c.Offset-task.CheckedFrom >= pieceBytes {
		task.CheckedFrom = c.Offset
		t.sum.Reset()
	}
	_, _ = t.sum.Write(c.Facts) // It cannot fail.
	task.Length, task.Checksum = endOf(c.Change), t.sum.Sum64()
}
