package mend_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/mend"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/storage/memdisk"
	"intentledger/internal/server/wire"
)

const (
	taskCount = 12
	mark      = 7
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// histories returns tasks of very different sizes. Their names recur in two namespaces.
func histories() map[ledger.Key][]byte {
	all := map[ledger.Key][]byte{}
	for i := range taskCount {
		key := ledger.Key{Namespace: []string{"", "acme"}[i%2], Name: fmt.Sprint("trip-", i/2)}
		task := ledger.New(&ledger.Env{}, key)
		for step := range 1 + i*i {
			begin := &v1.BeginRequest{Task: key.Name, Step: fmt.Sprint("step-", step), AttemptId: "a", LeaseMs: 1000}
			task.Apply(wire.ForOp(key.Namespace, wire.OpOf(begin)), 1, false)
		}
		all[key] = task.Export(0)
	}
	return all
}

type replica struct {
	*storage.GroupState
	env ledger.Env
}

// newReplica lays the tasks out in its own way.
func newReplica(t *testing.T, rng *rand.Rand, tasks map[ledger.Key][]byte, index uint64) replica {
	disk, err := memdisk.New(rng.Uint64()).Open(storage.Options{})
	must(t, err)
	state := disk.State.Group(1)
	tuning := &ledger.Tuning{FirstSummaryFacts: 1 + rng.IntN(60), SummaryBytes: 1 << 20, ChunkBytes: 32 + rng.IntN(300)}
	r := replica{state, ledger.Env{Store: state, Tuning: tuning}}
	batch := r.NewBatch()
	for key, history := range tasks {
		must(t, ledger.Rebuild(r.env, key, history, batch))
	}
	must(t, r.Write(batch, storage.Mark{Point: storage.Point{Index: index}}))
	return r
}

// bounds returns distinct places in the key space, in order: keys, cut short or lengthened.
func (r replica) bounds(rng *rand.Rand, count int) [][]byte {
	var keys, bounds [][]byte
	r.Scan(nil, nil, func(key, _ []byte) bool {
		keys = append(keys, bytes.Clone(key))
		return true
	})
	for range count {
		key := keys[rng.IntN(len(keys))]
		bounds = append(bounds, append(bytes.Clone(key[:1+rng.IntN(len(key))]), byte(rng.IntN(2)*rng.IntN(256))))
	}
	slices.SortFunc(bounds, bytes.Compare)
	return slices.CompactFunc(bounds, bytes.Equal)
}

// mendFrom makes one pass over the holes, as a replica does.
func (r replica) mendFrom(t *testing.T, pageBytes int, peers ...replica) {
	r.mendUntil(t, pageBytes, func() bool { return false }, peers...)
}

// mendUntil asks after each page of a large task whether to give that task up.
func (r replica) mendUntil(t *testing.T, pageBytes int, givesUp func() bool, peers ...replica) {
	sources := append([]replica{r}, peers...)
	for todo := mend.Widen(r.Holes()); len(todo) > 0; {
		assembly := mend.NewAssembly(todo, r.Mark().Index, nil, 2*pageBytes)
		for i, source := range sources {
			for keys := assembly.Lacking(); len(keys) > 0; {
				request := &wire.SalvageRequest{Keys: mend.ToWire(keys)}
				page, err := mend.Read(source.GroupState, request, pageBytes)
				must(t, err)
				keys = assembly.Add(mend.Source(i), request, page)
			}
		}
		batch := r.NewBatch()
		large, err := assembly.Write(batch, r.env)
		must(t, err)
		must(t, r.Write(batch, r.Mark()))
		for _, task := range large {
			for goesOn := true; goesOn; goesOn = goesOn && !task.Done() && !givesUp() {
				source, keys := task.Next()
				page, err := mend.Read(sources[source].GroupState, &wire.SalvageRequest{Keys: mend.ToWire(keys)}, pageBytes)
				must(t, err)
				goesOn, err = task.Write(r.GroupState, r.Mark(), page)
				must(t, err)
			}
		}
		todo = storage.Subtract(todo, assembly.Keys())
	}
}

// readable checks each task that no hole touches, and counts them.
func (r replica) readable(t *testing.T, tasks map[ledger.Key][]byte) (count int) {
	t.Helper()
	for key, want := range tasks {
		lo, hi := taskstore.TaskBounds(key)
		if !r.Whole(storage.KeyRange{Lo: lo, Hi: hi}) {
			continue
		}
		count++
		if got := ledger.Open(&r.env, key).Export(0); !bytes.Equal(got, want) {
			t.Fatalf("%v has a history of %d bytes that differs from the true one of %d", key, len(got), len(want))
		}
	}
	return count
}

func TestWhateverTheHolesATaskIsTrueOrStaysAHole(t *testing.T) {
	tasks := histories()
	var mended, leftOpen int
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var replicas []replica
		for range 3 {
			r := newReplica(t, rng, tasks, mark)
			for hole := range slices.Chunk(r.bounds(rng, 8), 2) {
				must(t, r.MarkHole(storage.KeyRange{Lo: hole[0], Hi: hole[len(hole)-1]}))
			}
			replicas = append(replicas, r)
		}
		r := replicas[0]
		before := r.readable(t, tasks)
		r.mendFrom(t, 1+rng.IntN(2000), replicas[1:]...)
		after := r.readable(t, tasks)
		if after < before {
			t.Fatalf("seed %d: %d tasks were readable, and now %d", seed, before, after)
		}
		mended, leftOpen = mended+after-before, leftOpen+taskCount-after

		r.mendFrom(t, 1+rng.IntN(2000), newReplica(t, rng, tasks, mark))
		if r.readable(t, tasks) != taskCount || len(r.Holes()) > 0 {
			t.Fatalf("seed %d: a whole peer left the holes %v", seed, r.Holes())
		}
	}
	if mended == 0 || leftOpen == 0 {
		t.Errorf("%d tasks were mended and %d left, so one outcome was never tried", mended, leftOpen)
	}
}

func TestLargeTasksWhoseMendingIsCutShortLoseNothing(t *testing.T) {
	tasks, cuts := histories(), 0
	for seed := range uint64(150) {
		var counts [2]int
		for cutShort := range counts {
			rng := rand.New(rand.NewPCG(seed, 0))
			var rs []replica
			for range 3 {
				r := newReplica(t, rng, tasks, mark)
				for hole := range slices.Chunk(r.bounds(rng, 8), 2) {
					must(t, r.MarkHole(storage.KeyRange{Lo: hole[0], Hi: hole[len(hole)-1]}))
				}
				rs = append(rs, r)
			}
			for i := range 6 * cutShort {
				rs[i%3].mendUntil(t, 1+rng.IntN(200), func() bool { cuts++; return rng.IntN(3) == 0 }, rs[(i+1)%3], rs[(i+2)%3])
				rs[i%3].readable(t, tasks)
			}
			rs[0].mendFrom(t, 1<<20, rs[1:]...)
			counts[cutShort] = rs[0].readable(t, tasks)
		}
		if counts[1] < counts[0] {
			t.Fatalf("seed %d: %d tasks could be mended, and after the cuts only %d", seed, counts[0], counts[1])
		}
	}
	if cuts == 0 {
		t.Error("no task was large")
	}
}

func TestAHalfMendedTaskShowsNoFalseEnd(t *testing.T) {
	tasks, rng, looks := histories(), rand.New(rand.NewPCG(1, 0)), 0
	beginnings := map[ledger.Key][]byte{}
	for key, history := range tasks {
		beginnings[key] = ledger.CutHistory(history, 1)[0]
	}
	r := newReplica(t, rng, beginnings, mark)
	for key := range tasks {
		must(t, r.MarkHole(storage.OneKey(taskstore.ChunkKey(key, 0))))
	}
	r.mendUntil(t, 1, func() bool {
		looks++
		page, err := mend.Read(r.GroupState, &wire.SalvageRequest{Keys: []*wire.KeyRange{{}}}, 1<<30)
		must(t, err)
		for _, p := range page.Pieces {
			if end, want := int(p.Offset)+len(p.Facts), len(tasks[ledger.Key{Namespace: p.Namespace, Name: p.Task}]); p.Last && end != want {
				t.Fatalf("%s is said to end at %d of %d", p.Task, end, want)
			}
		}
		return false
	}, newReplica(t, rng, tasks, mark+1))
	if count := r.readable(t, tasks); count != taskCount || looks == 0 {
		t.Errorf("%d tasks were mended, with %d looks between pages", count, looks)
	}
}

func TestAnOlderStoreClosesNoHoleByItself(t *testing.T) {
	tasks, rng := histories(), rand.New(rand.NewPCG(1, 0))
	r := newReplica(t, rng, tasks, mark)
	must(t, r.MarkHole(storage.KeyRange{}))
	r.mendFrom(t, 1000, newReplica(t, rng, tasks, mark-1))
	if count := r.readable(t, tasks); count > 0 {
		t.Errorf("%d tasks were taken from a store that may not show their latest facts", count)
	}
}
