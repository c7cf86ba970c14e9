package storage_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/storage"
	"intentledger/internal/server/storage/memdisk"
)

// tiny makes a few writes roll and recycle segments.
var tiny = storage.Options{Retention: 1500, SegmentSize: 500}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t testing.TB, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got error %v, want %v", err, want)
	}
}

// caught returns the error that f panics with.
func caught(f func()) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = cause.(error)
		}
	}()
	f()
	return nil
}

func newRand(seed int) *rand.Rand { return rand.New(rand.NewPCG(uint64(seed), 1)) }

func randomBytes(rng *rand.Rand, n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(rng.Uint32())
	}
	return b
}

func openMem(t testing.TB, m *memdisk.Disk) *storage.Disk {
	t.Helper()
	d, err := m.Open(tiny)
	must(t, err)
	return d
}

// realDir returns the path of a new data folder, which is also its identity.
func realDir(t testing.TB) string {
	dir := filepath.Join(t.TempDir(), "data")
	t.Cleanup(func() { must(t, storage.ForgetWitness(dir)) })
	return dir
}

func openReal(t testing.TB, dir string) *storage.Disk {
	t.Helper()
	d, err := tiny.Open(dir, dir)
	must(t, err)
	return d
}

func syncLog(l *storage.Log) error {
	w := l.Seal()
	err := w.Run()
	if err == nil {
		l.Done(w)
	}
	return err
}

func entry(index, term uint64, data []byte) *raftpb.Entry {
	return &raftpb.Entry{Index: &index, Term: &term, Data: data}
}

// write durably appends one entry to group 1.
func write(t testing.TB, d *storage.Disk, data string) {
	t.Helper()
	g := d.Log.Group(1)
	g.Append([]*raftpb.Entry{entry(g.Last().Index+1, 1, []byte(data))})
	must(t, syncLog(d.Log))
}

// payloads returns the data of all of group 1's entries.
func payloads(d *storage.Disk) []string {
	g := d.Log.Group(1)
	first, _ := g.FirstIndex()
	entries, _ := g.Entries(first, g.Last().Index+1, math.MaxUint64)
	var all []string
	for _, e := range entries {
		all = append(all, string(e.GetData()))
	}
	return all
}

func mark(index uint64) storage.Mark {
	return storage.Mark{Point: storage.Point{Index: index, Term: 1}, Config: fmt.Append(nil, "config ", index)}
}

// put writes pairs of keys and values, and moves the group's mark to index.
func put(g *storage.GroupState, index uint64, pairs ...string) error {
	b := g.NewBatch()
	for i := 0; i < len(pairs); i += 2 {
		b.Put([]byte(pairs[i]), []byte(pairs[i+1]))
	}
	return g.Write(b, mark(index))
}

func records(g *storage.GroupState) map[string]string {
	all := map[string]string{}
	g.Scan(nil, nil, func(key, value []byte) bool {
		all[string(key)] = string(value)
		return true
	})
	return all
}
