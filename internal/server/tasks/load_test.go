package tasks

import (
	"log/slog"
	"testing"

	"intentledger/internal/server/ledger"
)

type countedGets struct {
	ledger.Store
	onLoop, aside int
	isAside       bool
}

func (s *countedGets) Get(key []byte) []byte {
	if s.isAside {
		s.aside++
	} else {
		s.onLoop++
	}
	return s.Store.Get(key)
}

// pacedReader does the read that is out whenever it is given a turn.
type pacedReader struct{ read, done func() }

func (r *pacedReader) AtEndOfPass(do func())      { do() }
func (r *pacedReader) FetchBig(read, done func()) { r.Fetch(read, done) }
func (r *pacedReader) Fetch(read, done func())    { r.read, r.done = read, done }

func (r *pacedReader) takeTurn(store *countedGets) {
	out := *r
	if *r = (pacedReader{}); out.read != nil {
		store.isAside = true
		out.read()
		store.isAside = false
		out.done()
	}
}

func TestReadersAndTheLoopShareTheLiveTasksAndMissNone(t *testing.T) {
	const count = 3 * batchTasks
	p := newPair(t)
	for i := range count {
		p.begin(numbered("live", i), 0)
	}
	c := p.follower
	c.checkpoint(func() {})
	store, reader := &countedGets{Store: c.Env.Store}, &pacedReader{}
	c.Env.Store = store

	c.Load()
	loader := c.NewLiveLoader(reader, slog.Default())
	for step := 1; !c.LoadStep(loader); step++ {
		if step%100 == 0 {
			reader.takeTurn(store)
		}
	}
	loader.Close()
	if store.onLoop == 0 || store.aside < store.onLoop {
		t.Errorf("%d reads were on the loop, and %d beside it", store.onLoop, store.aside)
	}
	c.Evict(0, func(ledger.Key) bool { return false })
	for i := range count {
		task := numbered("live", i)
		if s := c.lookUp(task); s == nil || !s.listed || c.Digest(task) != p.leader.Digest(task) {
			t.Fatalf("%s is not in memory as a live task", task.Name)
		}
	}
}
