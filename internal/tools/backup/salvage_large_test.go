package backup

import (
	"bytes"
	"fmt"
	"runtime"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/release"
	"intentledger/internal/server/facts"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

// mostLiveBytes is how far the heap that is in use grows during some work.
func mostLiveBytes(work func()) (most int64) {
	live := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before, done := live(), make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	for {
		select {
		case <-done:
			return most
		case <-time.After(time.Millisecond):
			most = max(most, min(live(), live())-before)
		}
	}
}

func TestALargeTaskIsSalvagedInLittleMemory(t *testing.T) {
	key, scratch := ledger.Key{Namespace: "n", Name: "trip"}, newFolder(t)
	task, pieces := ledger.New(&ledger.Env{Level: release.Level}, key), pieceBuffer{to: scratch}
	for step := 0; task.End() < 300<<20; step++ {
		from, begin := task.End(), &v1.BeginRequest{Task: key.Name, Step: fmt.Sprint("step-", step), AttemptId: "a", LeaseMs: 1000}
		attempt := task.Apply(wire.ForOp(key.Namespace, wire.OpOf(begin)), 1, true).Result.GetBegin().Attempt
		task.Apply(wire.ForOp(key.Namespace, wire.OpOf(&v1.FinishRequest{Attempt: attempt, Result: make([]byte, 200_000)})), 1, false)
		for range 1 + step%2 {
			must(t, pieces.add(facts.Change{Namespace: key.Namespace, Task: key.Name, Offset: from, Facts: task.Export(from)}))
		}
	}
	must(t, pieces.spill())
	history := task.Export(0)
	for _, lost := range []uint64{0, 1} {
		s := &salvager{ctx: t.Context(), progress: &Progress{}, scratch: scratch, directory: &wire.Directory{}, level: release.Level}
		s.reached = map[ledger.Key]uint64{key: uint64(len(history)) + lost}
		to := newFolder(t)
		var files []File
		var err error
		if most := mostLiveBytes(func() { files, err = s.writeTasks(to, allTasks, pieces.files) }); most > int64(len(history)) {
			t.Errorf("a history of %d MiB took %d", len(history)>>20, most>>20)
		}
		must(t, err)
		saved := ledger.New(&ledger.Env{}, key)
		must(t, to.eachIn(files, allTasks, func(c change) error { return saved.Follow(c.Offset, c.Facts) }))
		if !bytes.HasPrefix(saved.Export(0), history) || saved.Closed() != (lost > 0) {
			t.Errorf("with %d bytes lost, it saved %d of %d, and closed %v", lost, saved.End(), len(history), s.result.Closed)
		}
	}
}
