package mending

import (
	"bytes"
	"fmt"
	"runtime"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/storage/memdisk"
	"intentledger/internal/server/wire"
)

func longHistory() []byte {
	task := ledger.New(&ledger.Env{}, trip)
	for n := range 200 {
		begin := &v1.BeginRequest{Task: trip.Name, Step: fmt.Sprint("step-", n), AttemptId: "a", LeaseMs: 1000}
		attempt := task.Apply(wire.ForOp("", wire.OpOf(begin)), 1, true).Result.GetBegin().GetAttempt()
		task.Apply(wire.ForOp("", wire.OpOf(&v1.FinishRequest{Attempt: attempt, Result: bytes.Repeat([]byte{byte(n)}, 40<<10)})), 1, false)
	}
	return task.Export(0)
}

// storeThatLacks has lost a tenth of the history, from an offset on.
func storeThatLacks(t *testing.T, history []byte, from int, index uint64) *storage.GroupState {
	disk, err := memdisk.New(1).Open(storage.Options{})
	must(t, err)
	state, mark := disk.State.Group(1), storage.Mark{Point: storage.Point{Index: index, Term: 1}}
	whole, loss := state.NewBatch(), state.NewBatch()
	must(t, ledger.Rebuild(ledger.Env{}, trip, history, whole))
	must(t, state.Write(whole, mark))
	lost := storage.KeyRange{Lo: taskstore.ChunkKey(trip, uint64(from)), Hi: taskstore.ChunkKey(trip, uint64(from+len(history)/10))}
	loss.Mend(lost)
	must(t, state.Write(loss, mark))
	must(t, state.MarkHole(lost))
	return state
}

// A weigher notes the most memory that is in use between two pieces of work.
type weigher struct {
	*owner
	calls, most int
}

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func (w *weigher) Work(m *Mending, work func() error, done func()) {
	if w.calls++; w.calls%16 == 0 {
		w.most = max(w.most, liveBytes())
	}
	w.owner.Work(m, work, done)
}

func TestALargeTaskIsMendedInLittleMemoryThoughNoReplicaIsWhole(t *testing.T) {
	history := longHistory()
	size := len(history)
	if size < 8_000_000 {
		t.Fatalf("the history has only %d bytes", size)
	}
	for _, renews := range []bool{false, true} {
		o := &owner{t: t, state: storeThatLacks(t, history, size/5, ownMark), peers: map[uint64]*storage.GroupState{
			2: storeThatLacks(t, history, size/4, ownMark+1), 3: storeThatLacks(t, history, size/2, ownMark+1),
		}}
		w, config, before := &weigher{owner: o}, o.config(), liveBytes()
		config.Replica = w
		m := OfHoles(config, ownMark, o.state.Holes())
		if renews {
			m = Renewal(config, ownMark+1)
		}
		o.run(m)
		if o.reopened == "" || !bytes.Equal(ledger.Open(&ledger.Env{Store: o.state}, trip).Export(0), history) {
			t.Fatalf("renews %v: the task is not mended, and it waits for %s", renews, m.WaitsFor(name))
		}
		if took := w.most - before; took > size/2 {
			t.Errorf("renews %v: a task of %d bytes took %d", renews, size, took)
		}
	}
}
