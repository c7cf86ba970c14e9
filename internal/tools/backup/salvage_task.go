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
	"intentledger/internal/server/ledger/taskstore"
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
	rival   []byte // Another history, once a piece has disagreed. See salvage_rivals.go.
	// dropped is how many bytes before history are no longer in memory. eachPiece reads those from the files again.
	dropped int
	files   []File
}

func (t *joinedTask) end() uint64 { return uint64(t.dropped + len(t.history)) }

const flawGap, flawConflict, flawSenseless = "part of its history is lost", "its copies disagree", "its history cannot be read"

// add takes pieces in the order of compareChanges.
func (t *joinedTask) add(piece facts.Change) {
	at := int(piece.Offset) - t.dropped
	switch {
	case t.rival != nil:
		t.extendOneCopy(piece)
	case t.flaw != "" || taskstore.IsTombstone(t.history):
	case taskstore.IsTombstone(piece.Facts):
		t.history = piece.Facts
	case at > len(t.history):
		t.flaw = flawGap
	default:
		shared := min(len(t.history)-at, len(piece.Facts))
		if !bytes.Equal(t.history[at:at+shared], piece.Facts[:shared]) {
			if t.flaw = flawConflict; t.dropped == 0 {
				t.rival = slices.Concat(t.history[:at], piece.Facts)
			}
			return
		}
		t.history = append(t.history, piece.Facts[shared:]...)
		if len(t.history) > mostFoldedBytes {
			t.history, t.dropped = slices.Delete(t.history, 0, at), t.dropped+at
		}
	}
}

// eachPiece visits a joined history in order, in pieces of whole facts.
func (s *salvager) eachPiece(t *joinedTask, visit func(facts.Change) error) error {
	next := facts.Change{Namespace: t.key.Namespace, Task: t.key.Name}
	if t.dropped == 0 {
		next.Facts = t.history
		return cut(next, visit)
	}
	hash := number(hashOf(t.key.Name))
	r, err := s.scratch.readFiles(t.files, Range{hash, hash})
	if err != nil {
		return err
	}
	defer r.close()
	for at := uint64(0); err == nil && at < t.end(); at = endOf(next) {
		var piece change
		if piece, err = r.pop(); err == nil && keyOf(piece.Change) == t.key && endOf(piece.Change) > at {
			next.Offset, next.Facts = at, piece.Facts[at-piece.Offset:min(endOf(piece.Change), t.end())-piece.Offset]
			err = cmp.Or(s.ctx.Err(), visit(next))
		}
	}
	return err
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
		task := &joinedTask{key: keyOf(piece.Change), files: files}
		for ; err == nil && keyOf(piece.Change) == task.key; piece, err = r.pop() {
			task.add(piece.Change)
		}
		task.keepBetterCopy()
		if task.flaw == "" && !taskstore.IsTombstone(task.history) && s.reached[task.key] > task.end() {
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
		if t.key != key || t.flaw != "" {
			return nil
		}
		return s.eachPiece(t, func(piece facts.Change) error {
			history = append(history, piece.Facts...)
			return nil
		})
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
	for _, key := range slices.SortedFunc(maps.Keys(s.reached), taskstore.CompareTasks) {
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

// finishTask writes a task in pieces of whole facts, and closes it if it has a flaw.
func (s *salvager) finishTask(t *joinedTask, write func(facts.Change) error) error {
	s.progress.Tasks.Add(1)
	if sound, err := s.makesSense(t); err != nil {
		return err
	} else if !sound {
		t = &joinedTask{key: t.key, flaw: flawSenseless}
	}
	if err := s.eachPiece(t, write); err != nil || t.flaw == "" {
		return err
	}
	s.result.Closed = append(s.result.Closed, ClosedTask{t.key, t.flaw})
	closing, err := s.closingOf(t)
	if err != nil {
		return fmt.Errorf("close task %q in namespace %q: %w", t.key.Name, t.key.Namespace, err)
	}
	return cut(facts.Change{Namespace: t.key.Namespace, Task: t.key.Name, Offset: t.end(), Facts: closing}, write)
}

func cut(c facts.Change, visit func(facts.Change) error) error {
	for _, c.Facts = range ledger.CutFacts(c.Offset, c.Facts, pieceBytes) {
		if err := visit(c); err != nil {
			return err
		}
		c.Offset = endOf(c)
	}
	return nil
}

func (s *salvager) makesSense(t *joinedTask) (sound bool, err error) {
	var check historyCheck
	if t.dropped == 0 { // It could not be cut otherwise.
		return check.add(facts.Change{Namespace: t.key.Namespace, Task: t.key.Name, Facts: t.history}) == nil, nil
	}
	sound = true
	err = s.eachPiece(t, func(piece facts.Change) error {
		sound = sound && check.add(piece) == nil
		return nil
	})
	return sound, err
}

// closingOf returns the facts after which no attempt begins in a task. It needs none if it is closed already.
func (s *salvager) closingOf(t *joinedTask) (_ []byte, err error) {
	env := &ledger.Env{Cluster: s.directory.Cluster, Level: s.level}
	var store *taskStore
	if t.dropped > 0 {
		if store, err = newTaskStore(s.scratch); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, store.remove()) }()
		env.Store = store
	}
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v", cause)
		}
	}()
	task := ledger.New(env, t.key)
	err = s.eachPiece(t, func(piece facts.Change) error {
		if store != nil && piece.Offset > 0 {
			task.Save(store)
			task.Saved()
		}
		return task.Follow(piece.Offset, piece.Facts)
	})
	if err != nil || task.Closed() {
		return nil, err
	}
	request := &v1.CloseTaskRequest{Task: t.key.Name, Note: "A salvage closed it, because " + t.flaw + ". Ask the providers what it has booked."}
	command := wire.ForReview(t.key.Namespace, &wire.Review{Kind: &wire.Review_Close{Close: request}})
	command.Actor = "salvage"
	if refusal := task.Apply(command, time.Now().UnixMilli(), true).Result.GetError(); refusal != nil {
		return nil, errors.New(refusal.Message)
	}
	return task.Export(t.end()), nil
}
