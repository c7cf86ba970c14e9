package memdisk_test

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/storage"
	"intentledger/internal/server/storage/memdisk"
)

// live runs a short life of 100 writes and some crashes. It returns the disk, and the last index
// of the log and of the state after each crash.
func live(t testing.TB, seed uint64) (m *memdisk.Disk, trace [][2]uint64) {
	m, rng := memdisk.New(seed), rand.New(rand.NewPCG(seed, 0))
	for range 5 {
		d, err := m.Open(storage.Options{Retention: 8 << 10})
		if err != nil {
			t.Fatal(err)
		}
		log, state := d.Log.Group(1), d.State.Group(1)
		trace = append(trace, [2]uint64{log.Last().Index, state.Mark().Index})
		for m.Fail(50 + rng.IntN(20)); err == nil; {
			at := storage.Point{Index: log.Last().Index + 1, Term: 1}
			log.Append([]*raftpb.Entry{{Index: &at.Index, Term: &at.Term, Data: make([]byte, 100)}})
			w := d.Log.Seal()
			if err = w.Run(); err == nil {
				d.Log.Done(w)
				err = state.Write(state.NewBatch(), storage.Mark{Point: at})
			}
		}
		m.Crash(rng)
	}
	return m, trace
}

func TestASeedReplaysExactly(t *testing.T) {
	stateFellBehind := false
	for seed := range uint64(20) {
		a, traceA := live(t, seed)
		b, traceB := live(t, seed)
		if !reflect.DeepEqual(a.Files(), b.Files()) || !reflect.DeepEqual(traceA, traceB) {
			t.Fatalf("seed %d gave two histories", seed)
		}
		stateFellBehind = stateFellBehind || traceA[1][1]+2 < traceA[1][0]
	}
	if !stateFellBehind {
		t.Error("no crash lost unflushed state")
	}
}

func TestAKilledProcessCannotTouchTheDisk(t *testing.T) {
	m := memdisk.New(1)
	d, err := m.Open(storage.Options{})
	if err != nil {
		t.Fatal(err)
	}
	w := d.Log.Seal()
	m.Kill(rand.New(rand.NewPCG(1, 0)))
	if w.Run() == nil || d.State.Flush() == nil {
		t.Error("it wrote")
	}
}

func BenchmarkShortLife(b *testing.B) {
	for seed := uint64(0); b.Loop(); seed++ {
		live(b, seed)
	}
}
