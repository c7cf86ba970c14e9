package backup

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/facts"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

// A ClosedTask has lost part of its history, so a retry could book in it again. It keeps the part before the loss.
type ClosedTask struct {
	ledger.Key
	Why string
}

// A joinedTask is a history as far as its pieces reach from its start, and agree.
type joinedTask struct {
	key     ledger.Key
	history []byte // Or its tombstone.
	flaw    string
}

const flawGap, flawConflict, flawSenseless = "part of its history is lost", "its copies disagree", "its history cannot be read"

// add takes pieces in the order of compareChanges.
func (t *joinedTask) add(piece facts.Change) {
	at := int(piece.Offset)
	switch {
	case t.flaw != "" || ledger.IsTombstone(t.history):
	case ledger.IsTombstone(piece.Facts):
		t.history = piece.Facts
	case at > len(t.history):
		t.flaw = flawGap
	default:
		shared := min(len(t.history)-at, len(piece.Facts))
		if !bytes.Equal(t.history[at:at+shared], piece.Facts[:shared]) {
			t.history, t.flaw = t.history[:at], flawConflict
			return
		}
		t.history = append(t.history, piece.Facts[shared:]...)
	}
}

// joinTasks visits each task of which the files have a piece.
func (s *salvager) joinTasks(files []File, tasks Range, visit func(*joinedTask) error) error {
	r, err := s.scratch.readFiles(files, tasks)
	if err != nil {
		return err
	}
	defer r.close()
	piece, err := r.pop()
	for err == nil {
		task := &joinedTask{key: keyOf(piece.Change)}
		for ; err == nil && keyOf(piece.Change) == task.key; piece, err = r.pop() {
			task.add(piece.Change)
		}
		if task.flaw == "" && !ledger.IsTombstone(task.history) && s.reached[task.key] > uint64(len(task.history)) {
			task.flaw = flawGap
		}
		if err := cmp.Or(s.ctx.Err(), visit(task)); err != nil {
			return err
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// storedHistory is nil if the states lack any of it.
func (s *salvager) storedHistory(key ledger.Key) (history []byte, err error) {
	hash := number(hashOf(key.Name))
	err = s.joinTasks(s.pieces, Range{hash, hash}, func(t *joinedTask) error {
		if t.key == key && t.flaw == "" {
			history = t.history
		}
		return nil
	})
	return history, err
}

// writeTasks also writes the tasks of which only the names are left.
func (s *salvager) writeTasks(f *Folder, tasks Range, pieces []File) ([]File, error) {
	w, err := f.newFile(tasks)
	if err != nil {
		return nil, err
	}
	defer w.discard()
	err = s.joinTasks(pieces, tasks, func(t *joinedTask) error {
		delete(s.reached, t.key)
		return s.finishTask(t, w.add)
	})
	if err != nil {
		return nil, err
	}
	files, err := w.finish()
	if err != nil {
		return nil, err
	}
	var namesOnly []change
	for _, key := range slices.SortedFunc(maps.Keys(s.reached), ledger.CompareTasks) {
		if tasks.holds(hashOf(key.Name)) && err == nil {
			err = s.finishTask(&joinedTask{key: key, flaw: flawGap}, func(c facts.Change) error {
				namesOnly = append(namesOnly, hashed(c))
				return nil
			})
		}
	}
	more, writeErr := f.writeSorted(namesOnly, tasks)
	return append(files, more...), errors.Join(err, writeErr)
}

// finishTask closes a task that has a flaw, and writes it in pieces of whole facts.
func (s *salvager) finishTask(t *joinedTask, write func(facts.Change) error) error {
	s.progress.Tasks.Add(1)
	whole := facts.Change{Namespace: t.key.Namespace, Task: t.key.Name, Facts: t.history}
	if len(t.history) > 0 && new(historyCheck).add(whole) != nil {
		whole.Facts, t.flaw = nil, flawSenseless
	}
	if t.flaw != "" {
		s.result.Closed = append(s.result.Closed, ClosedTask{t.key, t.flaw})
		var err error
		if whole.Facts, err = s.closed(t.key, whole.Facts, t.flaw); err != nil {
			return fmt.Errorf("close task %q in namespace %q: %w", t.key.Name, t.key.Namespace, err)
		}
	}
	for _, piece := range ledger.CutHistory(whole.Facts, pieceBytes) {
		whole.Facts = piece
		if err := write(whole); err != nil {
			return err
		}
		whole.Offset += uint64(len(piece))
	}
	return nil
}

// closed returns a history that ends with a close, after which no attempt begins.
func (s *salvager) closed(key ledger.Key, history []byte, why string) ([]byte, error) {
	task := ledger.New(&ledger.Env{Cluster: s.directory.Cluster, Level: s.level}, key)
	if err := task.Follow(0, history); err != nil || task.Closed() {
		return history, err
	}
	request := &v1.CloseTaskRequest{Task: key.Name, Note: "A salvage closed it, because " + why + ". Ask the providers what it has booked."}
	command := wire.ForReview(key.Namespace, &wire.Review{Kind: &wire.Review_Close{Close: request}})
	command.Actor = "salvage"
	if refusal := task.Apply(command, time.Now().UnixMilli(), true).Result.GetError(); refusal != nil {
		return nil, errors.New(refusal.Message)
	}
	return task.Export(0), nil
}
