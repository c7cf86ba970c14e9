package storage

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"
)

const benchGroups = 48

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// usage is what the process has used so far. The last two are in Linux's units.
func usage() (cpu time.Duration, writtenBytes, peakMB float64) {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()), float64(u.Oublock) * 512, float64(u.Maxrss) / 1e3
}

func reportLatency(b *testing.B, name string, took []time.Duration) {
	slices.Sort(took)
	var sum time.Duration
	for _, one := range took {
		sum += one
	}
	b.ReportMetric(float64(sum.Nanoseconds())/1e3/float64(len(took)), name+"-mean-µs")
	b.ReportMetric(float64(took[len(took)/2].Nanoseconds())/1e3, name+"-p50-µs")
	b.ReportMetric(float64(took[len(took)*99/100].Nanoseconds())/1e3, name+"-p99-µs")
	b.ReportMetric(float64(took[len(took)-1].Nanoseconds())/1e3, name+"-max-µs")
}

func benchDisk(b *testing.B, dir string) *Disk {
	d, err := Open(dir, dir)
	check(b, err)
	b.Cleanup(func() { check(b, ForgetWitness(dir)) })
	return d
}

func benchKey(b []byte, n int, family byte) []byte {
	b = fmt.Appendf(b[:0], "t\x07default\x15trip-%016x", uint64(n)*0x9e3779b97f4a7c15)
	return binary.BigEndian.AppendUint64(append(b, family), 0)
}

// BenchmarkState stores, for each op, a value of 1 to 5 KB and two small keys, all in random order
// and at three times the rate of a node at 60,000 effects/s. Then it reopens the state and reads
// it. -benchtime 3000000x makes 9 GB.
func BenchmarkState(b *testing.B) {
	const perBatch, perSecond = 125, 45_000
	dir := filepath.Join(b.TempDir(), "data")
	d := benchDisk(b, dir)
	noise := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	var key []byte
	var writes []time.Duration
	var bytes int
	group := func(n int) *GroupState { return d.State.Group(uint32(n / perBatch % benchGroups)) }
	began := time.Now()
	cpuBefore, writtenBefore, _ := usage()
	for n := 0; n < b.N; n += perBatch {
		batch := group(n).NewBatch()
		for i := n; i < n+perBatch; i++ {
			key = benchKey(key, i, 'h')
			batch.Put(key, noise[rand.IntN(len(noise)-5000):][:1000+rand.IntN(4000)])
			for _, family := range []byte("cs") {
				key = benchKey(key, rand.IntN(1<<40), family)
				batch.Put(key, noise[:6])
			}
		}
		bytes += batch.Size()
		start := time.Now()
		check(b, group(n).Write(batch, Mark{}))
		writes = append(writes, time.Since(start))
		time.Sleep(time.Until(began.Add(time.Duration(n) * time.Second / perSecond)))
	}
	check(b, d.State.Flush())
	b.StopTimer()
	cpu, written, _ := usage()
	m := d.State.files.db.Metrics()
	b.ReportMetric((cpu-cpuBefore).Seconds()/(float64(bytes)/1e9), "cpu-s/GB")
	b.ReportMetric((written-writtenBefore)/float64(bytes), "written/B")
	b.ReportMetric(float64(m.DiskSpaceUsage())/float64(bytes), "disk/B")
	reportLatency(b, "write", writes)

	check(b, d.Close())
	began = time.Now()
	d = benchDisk(b, dir)
	b.ReportMetric(time.Since(began).Seconds(), "open-s")
	for _, read := range []struct {
		name string
		ok   func(n int) bool
	}{
		{"hit", func(n int) bool { return group(n).Get(benchKey(key, n, 'h')) != nil }},
		{"miss", func(n int) bool { return group(n).Get(benchKey(key, n, 'z')) == nil }},
		{"scan", func(n int) (found bool) {
			group(n).Scan(benchKey(nil, n, 'h'), benchKey(nil, n, 'i'), func(_, _ []byte) bool { found = true; return true })
			return found
		}},
	} {
		took := make([]time.Duration, 20_000)
		for i := range took {
			start := time.Now()
			if !read.ok(rand.IntN(b.N)) {
				b.Fatalf("a %s gave a wrong answer", read.name)
			}
			took[i] = time.Since(start)
		}
		reportLatency(b, read.name, took)
	}
	b.ReportMetric(exportRate(b, group(0))/1e6, "export-MB/s")
	_, _, peak := usage()
	b.ReportMetric(peak, "peak-MB")
	check(b, d.Close())
}

func exportRate(b *testing.B, g *GroupState) float64 {
	began, bytes, e := time.Now(), 0, g.Export()
	for cursor, more := []byte(nil), true; more; more = len(cursor) > 0 {
		data, next, err := e.Page(cursor, 512<<10)
		check(b, err)
		bytes, cursor = bytes+len(data), next
	}
	check(b, e.Close())
	return float64(bytes) / time.Since(began).Seconds()
}
