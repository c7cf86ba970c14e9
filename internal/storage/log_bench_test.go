package storage

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// batchShape is what one sync carries: an entry of that size for each of that many groups.
type batchShape struct{ entries, size int }

var batchShapes = []batchShape{{1, 300}, {16, 1 << 10}, {48, 8 << 10}}

func (s batchShape) String() string { return fmt.Sprintf("%dx%dB", s.entries, s.size) }

// benchLog is the part of the log's API that the benchmarks use.
type benchLog interface {
	append(group uint32, e *raftpb.Entry)
	sync() error
}

type segmentLog struct{ *Log }

func (l segmentLog) append(group uint32, e *raftpb.Entry) {
	g := l.Group(group)
	g.Append([]*raftpb.Entry{e})
	g.SetHardState(1, 1, e.GetIndex()-1)
	g.Release(e.GetIndex())
}

func (l segmentLog) sync() error {
	l.Compact(func(id uint32) uint64 { return l.Group(id).Last().Index })
	w := l.Seal()
	defer l.Done(w)
	return w.Run()
}

// feeder appends incompressible entries to the groups in turn.
type feeder struct {
	log   benchLog
	noise []byte
	count uint64
}

func newFeeder(l benchLog) *feeder {
	f := &feeder{log: l, noise: make([]byte, 1<<20)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(f.noise)
	return f
}

func (f *feeder) write(b *testing.B, s batchShape) {
	for range s.entries {
		data := f.noise[rand.IntN(len(f.noise)-s.size):][:s.size]
		f.log.append(uint32(f.count%benchGroups), &raftpb.Entry{Index: new(f.count/benchGroups + 1), Term: new(uint64(1)), Data: data})
		f.count++
	}
	check(b, f.log.sync())
}

func (f *feeder) fill(b *testing.B, s batchShape, bytes int) {
	for range bytes / (s.entries * s.size) {
		f.write(b, s)
	}
}

// measure times syncs, at no more than 80 MB/s.
func (f *feeder) measure(b *testing.B, s batchShape) {
	var took []time.Duration
	cpuBefore, _, _ := usage()
	for began := time.Now(); b.Loop(); {
		start := time.Now()
		f.write(b, s)
		took = append(took, time.Since(start))
		time.Sleep(time.Until(began.Add(time.Duration(len(took)*s.entries*s.size) * time.Microsecond / 80)))
	}
	cpu, _, _ := usage()
	bytes := float64(len(took) * s.entries * s.size)
	b.ReportMetric((cpu-cpuBefore).Seconds()*1e6/float64(len(took)), "cpu-µs/op")
	b.ReportMetric((cpu-cpuBefore).Seconds()*1e9/bytes, "cpu-s/GB")
	reportLatency(b, "sync", took)
}

// benchmarkLog measures a log while it is new, and once it is past its retention.
func benchmarkLog(b *testing.B, l benchLog) {
	f := newFeeder(l)
	for _, age := range []string{"new", "full"} {
		for _, s := range batchShapes {
			b.Run(fmt.Sprint(age, "/", s), func(b *testing.B) { f.measure(b, s) })
		}
		f.fill(b, batchShapes[2], 600<<20)
	}
}

func BenchmarkLog(b *testing.B) {
	d := benchDisk(b, filepath.Join(b.TempDir(), "data"))
	benchmarkLog(b, segmentLog{d.Log})
	check(b, d.Close())
}

func BenchmarkOpenFullLog(b *testing.B) {
	for _, s := range []batchShape{{4800, 100}, {480, 8 << 10}} {
		b.Run(fmt.Sprint(s.size, "B"), func(b *testing.B) {
			dir := filepath.Join(b.TempDir(), "data")
			d := benchDisk(b, dir)
			newFeeder(segmentLog{d.Log}).fill(b, s, 560<<20)
			for _, id := range d.Log.Groups() {
				g := d.State.Group(id)
				check(b, g.Write(g.NewBatch(), Mark{Point: d.Log.Group(id).Last()}))
			}
			check(b, d.Close())
			for b.Loop() {
				check(b, benchDisk(b, dir).Close())
			}
		})
	}
}
