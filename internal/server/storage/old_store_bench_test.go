package storage

import (
	"encoding/binary"
	"errors"
	"flag"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
)

var (
	oldStoreAges = flag.String("ages", "0.1,0.5", "the millions of tasks at which BenchmarkOldStore measures, in rising order")
	effectBytes  = flag.Int("effect-bytes", 280, "the history of one effect in BenchmarkOldStore; about 1,100 with payloads of 256 bytes")
	format2      = flag.Bool("format-2", false, "keep the histories in Pebble, in BenchmarkOldStore and BenchmarkScaleModel")
	cacheMiB     = flag.Int64("cache-mib", 1024, "the limit of the cache in BenchmarkOldStore; a node with 8 GiB gives it this much")
)

const (
	oldStoreGroups = 12
	// One task in ten has five effects, and the others have one.
	longTaskEvery, longTaskEffects = 10, 5
	tasksPerCheckpoint             = 200
)

// oldStore writes cold tasks as a node does: one record each, under a key that begins with a hash of
// the task's name, in checkpoints of one partition at a time.
type oldStore struct {
	*testing.B
	dir            string
	options        Options
	disk           *Disk
	noise          []byte
	tasks, effects int
	retried        map[int]bool
	writes         []time.Duration
}

// BenchmarkOldStore grows one store through the sizes of -ages, and reports at each:
//
//   - for the tasks added since the last size, their CPU and the bytes written, compactions included;
//   - while writes go on, the time to learn that a new task is absent, and to load an old one, of which some were retried.
//
// Run it with -benchtime 1x and GOMAXPROCS=2. With the default sizes, a million tasks take 450 MB.
func BenchmarkOldStore(b *testing.B) {
	s := newOldStore(b, Options{CacheBytes: *cacheMiB << 20})
	for age := range strings.SplitSeq(*oldStoreAges, ",") {
		millions, err := strconv.ParseFloat(age, 64)
		check(b, err)
		b.Run("millions="+age, func(b *testing.B) {
			if s.B = b; s.tasks >= int(millions*1e6) {
				b.Skip("the store has passed this size: use -benchtime 1x, and rising -ages")
			}
			s.growTo(int(millions * 1e6))
			s.measureReads()
			b.ReportMetric(0, "ns/op")
		})
	}
}

func newOldStore(b *testing.B, o Options) *oldStore {
	s := &oldStore{B: b, dir: filepath.Join(b.TempDir(), "data"), options: o, retried: map[int]bool{}, noise: make([]byte, 1<<20)}
	for i := range s.noise {
		s.noise[i] = byte(rand.IntN(pointerTag))
	}
	s.open()
	b.Cleanup(func() { check(b, errors.Join(s.disk.Close(), ForgetWitness(s.dir))) })
	return s
}

func (s *oldStore) open() {
	var err error
	s.disk, err = s.options.Open(s.dir, s.dir)
	if check(s, err); !*format2 {
		check(s, s.disk.State.UseHistoryFiles())
	}
}

func (s *oldStore) growTo(tasks int) {
	tasksBefore, effectsBefore, began := s.tasks, s.effects, time.Now()
	cpuBefore, writtenBefore, _ := usage()
	s.writes = nil
	for s.tasks < tasks {
		s.checkpoint()
	}
	cpu, written, _ := usage()
	added := float64(s.tasks - tasksBefore)
	s.ReportMetric(added/time.Since(began).Seconds(), "tasks/s")
	s.ReportMetric(float64((cpu-cpuBefore).Microseconds())/added, "cpu-µs/task")
	s.ReportMetric((written-writtenBefore)/float64(s.effects-effectsBefore), "written-B/effect")
	s.ReportMetric(float64(s.disk.State.files.files.bytes())/float64(s.effects), "kept-B/effect")
	reportLatency(s.B, "write", s.writes)
}

func (s *oldStore) checkpoint() {
	group := s.groupOf(s.tasks)
	batch := group.NewBatch()
	for range tasksPerCheckpoint {
		batch.PutLasting(oldTaskKey(s.tasks, 'h', 0), [][]byte{s.history(s.tasks)})
		s.effects += effectsOf(s.tasks)
		s.tasks++
	}
	began := time.Now()
	check(s, group.Write(batch, Mark{}))
	s.writes = append(s.writes, time.Since(began))
}

// retry appends an effect to an old task, as a late redelivery would.
func (s *oldStore) retry(task int) {
	if s.retried[task] {
		return
	}
	s.retried[task] = true
	group := s.groupOf(task)
	batch := group.NewBatch()
	batch.PutLasting(oldTaskKey(task, 'h', len(s.history(task))), [][]byte{s.noise[:*effectBytes]})
	check(s, group.Write(batch, Mark{}))
}

// measureReads looks up as many new tasks as it writes, and loads one old task for every ten. It retries one in twenty of those.
func (s *oldStore) measureReads() {
	var absent, old []time.Duration
	for began, stored := time.Now(), s.tasks; len(old) < 10_000 && time.Since(began) < 10*time.Second; s.checkpoint() {
		for task := s.tasks; task < s.tasks+tasksPerCheckpoint; task++ {
			absent = append(absent, s.timeLoad(task, nil))
		}
		for range tasksPerCheckpoint / 10 {
			task := rand.IntN(stored)
			old = append(old, s.timeLoad(task, s.wholeHistory(task)))
		}
		task := rand.IntN(stored)
		s.retry(task)
		old = append(old, s.timeLoad(task, s.wholeHistory(task)))
	}
	reportLatency(s.B, "absent", absent)
	reportLatency(s.B, "old", old)
}

// timeLoad makes the reads that load a small task: its first chunk, its summary and its next chunk.
func (s *oldStore) timeLoad(task int, want []byte) time.Duration {
	group, began := s.groupOf(task), time.Now()
	history := group.Get(oldTaskKey(task, 'h', 0))
	if history != nil {
		history = append(history, group.Get(oldTaskKey(task, 'z', 0))...)
		history = append(history, group.Get(oldTaskKey(task, 'h', len(history)))...)
	}
	took := time.Since(began)
	if string(history) != string(want) {
		s.Fatalf("task %d has %d bytes that differ from the %d written", task, len(history), len(want))
	}
	return took
}

func (s *oldStore) groupOf(task int) *GroupState {
	return s.disk.State.Group(uint32(1 + task/tasksPerCheckpoint%oldStoreGroups))
}

func (s *oldStore) history(task int) []byte {
	return s.noise[task%(len(s.noise)/2):][:effectsOf(task)**effectBytes]
}

func (s *oldStore) wholeHistory(task int) []byte {
	if s.retried[task] {
		return slices.Concat(s.history(task), s.noise[:*effectBytes])
	}
	return s.history(task)
}

func effectsOf(task int) int {
	if task%longTaskEvery == 0 {
		return longTaskEffects
	}
	return 1
}

func oldTaskKey(task int, family byte, offset int) []byte {
	name := strconv.AppendInt(append(make([]byte, 0, 24), "trip-"...), 1e12+int64(task), 10)
	key := binary.BigEndian.AppendUint64(append(make([]byte, 0, 64), 'T'), xxhash.Sum64(name))
	key = appendBytes(appendBytes(key, []byte("default")), name)
	return binary.BigEndian.AppendUint64(append(key, family), uint64(offset))
}
