package storage

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"
)

// BenchmarkErasure stores 2 GB, deletes some records, and runs a round that does not rest. Values of
// 200 bytes lie in tables, and those of 4,000 in blob files. Run it with -benchtime 1x.
func BenchmarkErasure(b *testing.B) {
	const storeBytes, batchBytes = 2e9, 400_000
	noise := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	for _, size := range []int{200, 4000} {
		b.Run(fmt.Sprint(size, "B"), func(b *testing.B) {
			d := benchDisk(b, filepath.Join(b.TempDir(), "data"))
			g, perBatch := d.State.Group(1), batchBytes/size
			count := storeBytes / batchBytes * perBatch
			for n := 0; n < count; n += perBatch {
				batch := g.NewBatch()
				for i := n; i < n+perBatch; i++ {
					batch.Put(benchKey(nil, i, 'h'), noise[rand.IntN(len(noise)-size):][:size])
				}
				check(b, g.Write(batch, Mark{}))
			}
			// The first round also does the compactions that the filling left undone.
			for round, deleted := range []int{1, 1, 10_000} {
				batch := g.NewBatch()
				for range deleted {
					key := benchKey(nil, rand.IntN(count), 'h')
					batch.Erase(key, OneKey(key).Hi)
				}
				check(b, g.Write(batch, Mark{}))
				reportRound(b, d, fmt.Sprintf("round%d-of-%d", round+1, deleted))
			}
			check(b, d.Close())
		})
	}
}

func reportRound(b *testing.B, d *Disk, name string) {
	began := time.Now()
	cpuBefore, writtenBefore, _ := usage()
	for erased := d.State.Erasure.Begin(0); !erased(); {
		time.Sleep(10 * time.Millisecond)
	}
	cpu, written, _ := usage()
	b.ReportMetric(time.Since(began).Seconds(), name+"-s")
	b.ReportMetric((cpu - cpuBefore).Seconds(), name+"-cpu-s")
	b.ReportMetric((written-writtenBefore)/1e9, name+"-written-GB")
}
