package ledger_test

import (
	"io/fs"
	"math"
	"path/filepath"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/storage"
)

// A bench runs tasks on the real store. Its times include Save and Saved, and leave out the
// store's writes, which a node makes on another goroutine.
type bench struct {
	*testing.B
	*load
	dir   string
	disk  *storage.Disk
	group *storage.GroupState
	env   *ledger.Env
	batch *storage.Batch
	reads int
}

func newBench(b *testing.B, answer bool) *bench {
	dir := b.TempDir()
	disk, err := storage.Open(dir, "ledger benchmarks")
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = disk.Close() })
	x := &bench{B: b, dir: dir, disk: disk, group: disk.State.Group(1)}
	x.env, x.batch = &ledger.Env{Cluster: "cluster", Store: x}, x.group.NewBatch()
	x.load = newLoad(b, x.env, answer)
	return x
}

func (x *bench) Get(key []byte) []byte { x.reads++; return x.group.Get(key) }

func (x *bench) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	x.reads++
	x.group.Scan(lo, hi, visit)
}

func (x *bench) ScanBack(lo, hi []byte, visit func(key, value []byte) bool) {
	x.reads++
	x.group.ScanBack(lo, hi, visit)
}

// write empties the batch. Unless keep is set it drops it, so that compactions stay out of the way.
func (x *bench) write(keep bool) {
	x.StopTimer()
	if keep {
		if err := x.group.Write(x.batch, storage.Mark{}); err != nil {
			x.Fatal(err)
		}
	}
	x.batch = x.group.NewBatch()
	x.StartTimer()
}

func (x *bench) flush(t *ledger.Task) {
	t.Save(x.batch)
	x.write(true)
	t.Saved()
}

func (x *bench) bigTask(effects int) *ledger.Task {
	t := ledger.New(x.env, key)
	x.grow(t, effects, func() { x.flush(t) })
	if err := x.disk.State.Flush(); err != nil {
		x.Fatal(err)
	}
	x.reads = 0
	x.ResetTimer()
	return t
}

// smallTasks makes tasks of five effects, and saves each once.
func (x *bench) smallTasks(effects int, keep bool) {
	for i := range effects / 5 {
		t := ledger.New(x.env, ledger.Key{Namespace: "ns", Name: x.attempt.Step})
		for range 5 {
			x.run(t, opsPerEffect)
		}
		if t.Save(x.batch); i%200 == 199 {
			x.write(keep)
		}
		t.Saved()
	}
}

// BenchmarkEffect times one effect, which is five commands.
func BenchmarkEffect(b *testing.B) {
	for _, role := range []string{"follower", "leader"} {
		run := func(name string, prepare func(*bench) *ledger.Task) {
			b.Run(role+"/"+name, func(b *testing.B) {
				x := newBench(b, role == "leader")
				b.ReportAllocs()
				if t := prepare(x); t != nil {
					b.ResetTimer()
					x.grow(t, b.N, func() { x.flush(t) })
				} else {
					b.ResetTimer()
					x.smallTasks(b.N, false)
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*opsPerEffect), "ns/command")
				b.ReportMetric(float64(x.reads)/float64(b.N), "reads/op")
			})
		}
		run("new", func(*bench) *ledger.Task { return nil })
		run("100000-effects", func(x *bench) *ledger.Task { return x.bigTask(100_000) })
		run("100000-shuffled", func(x *bench) *ledger.Task {
			x.shuffled = true
			return x.bigTask(100_000)
		})
		run("200-open", func(x *bench) *ledger.Task {
			t := ledger.New(x.env, key)
			for range 200 {
				x.run(t, 3)
			}
			return t
		})
	}
}

// BenchmarkBigTask uses a task of 400,000 effects, and for comparison one that is never summarized.
func BenchmarkBigTask(b *testing.B) {
	b.Run("archived", func(b *testing.B) { benchBigTask(b, nil) })
	b.Run("history-only", func(b *testing.B) {
		benchBigTask(b, &ledger.Tuning{FirstSummaryFacts: math.MaxInt, SummaryBytes: math.MaxInt, RecentBytes: 128 << 10, ChunkBytes: 16 << 10})
	})
}

func benchBigTask(b *testing.B, tuning *ledger.Tuning) {
	x := newBench(b, true)
	x.env.Tuning = tuning
	t := x.bigTask(400_000)
	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			ledger.Open(x.env, key)
		}
		b.ReportMetric(float64(t.Footprint()), "footprint-B")
	})
	b.Run("open-and-first-effect", func(b *testing.B) {
		for b.Loop() {
			x.run(ledger.Open(x.env, key), opsPerEffect)
		}
	})
	b.Run("list-1000", func(b *testing.B) {
		list := &v1.ListEffectsRequest{Task: key.Name}
		for op := command(b, list).GetOp(); b.Loop(); list.AfterSeq = (list.AfterSeq + 77_777) % 399_000 {
			t.Read(op)
		}
	})
}

// BenchmarkDisk reports the bytes on disk for an effect beyond its payloads, which do not compress.
func BenchmarkDisk(b *testing.B) {
	const effects = 200_000
	for name, fill := range map[string]func(*bench){
		"small-tasks": func(x *bench) { x.smallTasks(effects, true) },
		"one-task":    func(x *bench) { x.bigTask(effects) },
		"one-task-with-subjects": func(x *bench) {
			x.commands[2].GetOp().GetClaim().Intent.Subject = "traveller-17"
			x.bigTask(effects)
		},
	} {
		b.Run(name, func(b *testing.B) {
			x := newBench(b, false)
			x.fresh = true
			fill(x)
			if err := x.disk.State.Flush(); err != nil {
				b.Fatal(err)
			}
			time.Sleep(3 * time.Second) // For compactions to delete their inputs.
			var size int64
			_ = filepath.WalkDir(x.dir, func(path string, entry fs.DirEntry, _ error) error {
				if info, err := entry.Info(); err == nil && (filepath.Ext(path) == ".sst" || filepath.Ext(path) == ".blob") {
					size += info.Size()
				}
				return nil
			})
			b.ReportMetric(float64(size)/effects-payloadsPerEffect, "overhead-B/effect")
		})
	}
}
