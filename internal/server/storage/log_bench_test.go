package storage

import (
	"fmt"
	"math"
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

// feeder appends incompressible entries to the groups in turn.
type feeder struct {
	log   *Log
	noise []byte
	count uint32
}

func newFeeder(l *Log) *feeder {
	f := &feeder{log: l, noise: make([]byte, 1<<20)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(f.noise)
	return f
}

func (f *feeder) write(b *testing.B, s batchShape) {
	for range s.entries {
		data := f.noise[rand.IntN(len(f.noise)-s.size):][:s.size]
		g := f.log.Group(f.count % benchGroups)
		index := g.Last().Index + 1
		g.Append([]*raftpb.Entry{{Index: &index, Term: new(uint64(1)), Data: data}})
		g.SetHardState(1, 1, index-1)
		g.Release(index)
		f.count++
	}
	f.log.Compact(func(uint32) uint64 { return math.MaxUint64 })
	w := f.log.Seal()
	check(b, w.Run())
	f.log.Done(w)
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

// BenchmarkLog measures a log while it is new, and once it is past its retention.
func BenchmarkLog(b *testing.B) {
	d := benchDisk(b, filepath.Join(b.TempDir(), "data"))
	f := newFeeder(d.Log)
	for _, age := range []string{"new", "full"} {
		for _, s := range batchShapes {
			b.Run(fmt.Sprint(age, "/", s), func(b *testing.B) { f.measure(b, s) })
		}
		f.fill(b, batchShapes[2], 600<<20)
	}
	check(b, d.Close())
}

func BenchmarkOpenFullLog(b *testing.B) {
	for _, s := range []batchShape{{4800, 100}, {480, 8 << 10}} {
		b.Run(fmt.Sprint(s.size, "B"), func(b *testing.B) {
			dir := filepath.Join(b.TempDir(), "data")
			d := benchDisk(b, dir)
			newFeeder(d.Log).fill(b, s, 560<<20)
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

// BenchmarkReplay times what a replica does after it has stopped leading: it reads its recent
// entries back one at a time, on its loop.
func BenchmarkReplay(b *testing.B) {
	for _, shape := range batchShapes[1:] {
		b.Run(shape.String(), func(b *testing.B) { timeReplay(b, shape) })
	}
}

func timeReplay(b *testing.B, shape batchShape) {
	d := benchDisk(b, filepath.Join(b.TempDir(), "data"))
	newFeeder(d.Log).fill(b, shape, 48<<20)
	g := d.Log.Group(0)
	var took []time.Duration
	for index := uint64(1); index <= g.Last().Index; index++ {
		began := time.Now()
		_, err := g.Entries(index, index+1, 0)
		check(b, err)
		took = append(took, time.Since(began))
	}
	reportLatency(b, "entry", took)
	b.ReportMetric(0, "ns/op")
	check(b, d.Close())
}
