package backup

import (
	"bytes"
	"errors"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// A taskStore keeps a large task's records on disk while a salvage folds its history. It is a ledger.Store and a
// ledger.Writer, so a failure panics.
type taskStore struct {
	db  *pebble.DB
	dir string
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func newTaskStore(in *Folder) (*taskStore, error) {
	dir := in.path("task")
	db, err := pebble.Open(dir, &pebble.Options{DisableWAL: true, Logger: quietLogger{pebble.DefaultLogger}})
	return &taskStore{db, dir}, err
}

func (s *taskStore) remove() error { return errors.Join(s.db.Close(), os.RemoveAll(s.dir)) }

func orPanic(err error) {
	if err != nil {
		panic(err)
	}
}

func (s *taskStore) Put(key, value []byte)                 { orPanic(s.db.Set(key, value, pebble.NoSync)) }
func (s *taskStore) PutLasting(key []byte, parts [][]byte) { s.Put(key, slices.Concat(parts...)) }
func (s *taskStore) Delete(key []byte)                     { orPanic(s.db.Delete(key, pebble.NoSync)) }
func (s *taskStore) Erase(lo, hi []byte)                   { orPanic(s.db.DeleteRange(lo, hi, pebble.NoSync)) }

func (s *taskStore) Get(key []byte) (found []byte) {
	s.Scan(key, append(bytes.Clone(key), 0), func(_, value []byte) bool {
		found = append([]byte{}, value...)
		return false
	})
	return found
}

func (s *taskStore) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	s.walk(lo, hi, (*pebble.Iterator).First, (*pebble.Iterator).Next, visit)
}

func (s *taskStore) ScanBack(lo, hi []byte, visit func(key, value []byte) bool) {
	s.walk(lo, hi, (*pebble.Iterator).Last, (*pebble.Iterator).Prev, visit)
}

func (s *taskStore) walk(lo, hi []byte, start, step func(*pebble.Iterator) bool, visit func(key, value []byte) bool) {
	records, err := s.db.NewIter(&pebble.IterOptions{LowerBound: lo, UpperBound: hi})
	orPanic(err)
	for more := start(records); more && visit(records.Key(), records.Value()); {
		more = step(records)
	}
	orPanic(records.Close())
}
