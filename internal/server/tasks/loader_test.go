package tasks

import (
	"log/slog"
	"strings"
	"testing"

	"intentledger/internal/server/ledger"
)

// slowReader holds the ends of its reads back.
type slowReader struct{ done []func() }

func (r *slowReader) AtEndOfPass(do func()) { do() }

func (r *slowReader) FetchBig(read, done func()) { r.Fetch(read, done) }

func (r *slowReader) Fetch(read, done func()) {
	read()
	r.done = append(r.done, done)
}

func TestALoadIsDroppedIfItsTaskChangedMeanwhile(t *testing.T) {
	c, reader, ended := newStoredCache(t), &slowReader{}, 0
	task := ledger.Key{Namespace: namespace, Name: "trip"}
	l := NewLoader(&c.Cache, reader, slog.Default(), func() int { return 0 }, func(ledger.Key) { ended++ })
	l.Want(task, ForWrite)

	c.setBudget(task, 7)
	c.checkpoint(func() {})
	c.Evict(0, func(ledger.Key) bool { return false })

	reader.done[0]()
	if got := budgetOf(&c.Get(task).Task); got != 7 || ended != 1 {
		t.Fatalf("the budget is %d, and the load ended %d times", got, ended)
	}
}

type buggyStore struct{ ledger.Store }

func (buggyStore) Get([]byte) []byte { panic("a bug") }

func (s buggyStore) Scan(lo, _ []byte, _ func(key, value []byte) bool) { s.Get(lo) }

func (s buggyStore) ScanBack(lo, _ []byte, _ func(key, value []byte) bool) { s.Get(lo) }

func TestAPanicInALoadIsLoggedWithItsStack(t *testing.T) {
	c, reader, ended := newStoredCache(t), &slowReader{}, 0
	c.Env.Store = buggyStore{}
	var logged strings.Builder
	l := NewLoader(&c.Cache, reader, slog.New(slog.NewTextHandler(&logged, nil)), func() int { return 0 }, func(ledger.Key) { ended++ })
	l.Want(ledger.Key{Namespace: namespace, Name: "trip"}, ForLater)
	reader.done[0]()
	if text := logged.String(); !strings.Contains(text, "a bug") || !strings.Contains(text, "buggyStore.Get") || ended != 1 {
		t.Errorf("the load ended %d times, and logged %q", ended, text)
	}
}
