package storage

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"
)

var (
	modelShrink = flag.Int64("shrink", 512, "what divides the sizes of files and memtables in BenchmarkScaleModel")
	modelUpToGB = flag.Int("up-to-gb", 64, "the largest store that BenchmarkScaleModel stands for")
)

// BenchmarkScaleModel grows a small store that has as many files and levels as a large one. At each doubling it reports
// its memory, the time to open it, and what two erasures write: that of the oldest 30th of its tasks, and that of ten scattered ones.
// Run it with -benchtime 1x. The model of 1 TB takes 4 GB.
func BenchmarkScaleModel(b *testing.B) {
	s := newOldStore(b, Options{HistoryFileSize: 32 << 20 / *modelShrink, CacheBytes: max(128<<20 / *modelShrink, 1<<20)})
	const bytesPerTask = 500
	erased := 0
	for gb := 32; gb <= *modelUpToGB; gb *= 2 {
		b.Run(fmt.Sprint(gb, "GB"), func(b *testing.B) {
			s.B = b
			s.growTo(int(int64(gb) * 1e9 / bytesPerTask / *modelShrink))
			check(b, s.disk.Close())
			began := time.Now()
			s.open()
			b.ReportMetric(time.Since(began).Seconds(), "open-s")
			var heap runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&heap)
			b.ReportMetric(float64(heap.HeapAlloc)/1e6, "heap-MB")
			b.ReportMetric(float64(len(s.disk.State.files.files.finished)), "files")
			s.reportErasure("oldest", s.tasks/30, func() int { erased++; return erased })
			s.reportErasure("ten", 10, func() int { return erased + 1 + rand.IntN(s.tasks-erased-1) })
			b.ReportMetric(0, "ns/op")
		})
	}
}

func (s *oldStore) reportErasure(name string, tasks int, next func() int) {
	for range tasks {
		task := next()
		group, key := s.groupOf(task), oldTaskKey(task, 'h', 0)
		batch := group.NewBatch()
		batch.Erase(key, OneKey(key).Hi)
		batch.Put(key, []byte{TombstoneTag})
		check(s, group.Write(batch, Mark{}))
	}
	// The compactions that the tombstones and the filling have left are not the erasure's.
	check(s, s.disk.State.Flush())
	for quiet := 0; quiet < 10; time.Sleep(10 * time.Millisecond) {
		if quiet++; s.disk.State.files.db.Metrics().Compact.NumInProgress > 0 {
			quiet = 0
		}
	}
	cpuBefore, writtenBefore, _ := usage()
	for erased := s.disk.State.Erasure.Begin(0); !erased(); {
		time.Sleep(10 * time.Millisecond)
	}
	check(s, s.disk.State.Erasure.Finish())
	cpu, written, _ := usage()
	s.ReportMetric((cpu - cpuBefore).Seconds(), name+"-cpu-s")
	s.ReportMetric((written-writtenBefore)/1e6, name+"-written-MB")
}
