package format1_test

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"flag"
	"io"
	"iter"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/google/go-cmp/cmp"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/facts"
	"intentledger/internal/server/format1"
	"intentledger/internal/server/wire"
)

var recordings = flag.String("recordings", "testdata", "the folder that testdata/record.sh wrote")

// recorded yields what the first release's own code wrote to a recording.
func recorded[T any](t *testing.T, name string) iter.Seq2[int, T] {
	file, err := os.Open(filepath.Join(*recordings, name+".gob.gz"))
	check(t, err)
	t.Cleanup(func() { file.Close() })
	unpacked, err := gzip.NewReader(file)
	check(t, err)
	decoder := gob.NewDecoder(unpacked)
	return func(yield func(int, T) bool) {
		for i := 0; ; i++ {
			var value T
			err := decoder.Decode(&value)
			if errors.Is(err, io.EOF) && i > 0 {
				return
			}
			check(t, err)
			if !yield(i, value) {
				return
			}
		}
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type recordedEntry struct {
	Term    uint64
	Data    []byte
	Changes []facts.Change
}

// histories plays a partition's part.
type histories map[[2]string][]byte

func (h histories) get(namespace, task string) []byte { return h[[2]string{namespace, task}] }

func (h histories) follow(changes []facts.Change) {
	for _, c := range changes {
		key := [2]string{c.Namespace, c.Task}
		if isTombstone(c) {
			h[key] = nil
		}
		h[key] = append(h[key], c.Facts...)
	}
}

func isTombstone(c facts.Change) bool { return c.Facts[0] == 0xff }

func TestJudgeWritesTheBytesThatTheFirstReleaseDid(t *testing.T) {
	t.Parallel()
	stored := histories{}
	var judge *format1.Judge
	var changes, tombstones int
	for i, entry := range recorded[recordedEntry](t, "ledger") {
		if i%20 == 0 { // Each replica's state stops at another entry.
			judge = format1.NewJudge("cluster", stored.get)
		}
		got, err := judge.Convert(entry.Term, entry.Data)
		check(t, err)
		clear(entry.Data)
		if !reflect.DeepEqual(got, entry.Changes) {
			t.Fatalf("entry %d (-then +now):\n%s", i, cmp.Diff(entry.Changes, got))
		}
		stored.follow(got)
		for _, c := range got {
			changes++
			if isTombstone(c) {
				tombstones++
			}
		}
	}
	t.Logf("%d changes to %d tasks, of which %d shrank", changes, len(stored), tombstones)
}

func TestDirectoryChangesAsInTheFirstRelease(t *testing.T) {
	t.Parallel()
	var state *wire.Directory
	for i, entry := range recorded[struct{ Data, After []byte }](t, "directory") {
		want := &wire.Directory{}
		check(t, want.UnmarshalVT(entry.After))
		if startsRun := len(entry.Data) == 0; !startsRun {
			before := state.CloneVT()
			got, err := format1.Directory(state, entry.Data)
			check(t, err)
			if !got.EqualVT(want) {
				t.Fatalf("entry %d:\n got %v\nwant %v", i, got, want)
			}
			if !state.EqualVT(before) {
				t.Fatalf("entry %d changed the directory that it was given", i)
			}
		}
		state = want
	}
}

func entryOf(requests ...any) []byte {
	batch := &wire.Batch{UnixMs: 1_800_000_000_000}
	for _, r := range requests {
		batch.Commands = append(batch.Commands, wire.ForOp("ns", wire.OpOf(r)))
	}
	return wire.Encode(batch)
}

func TestJudgeRefusesWhatItCannotRead(t *testing.T) {
	t.Parallel()
	begin := entryOf(&v1.BeginRequest{Task: "trip", Step: "hotel", AttemptId: "a", LeaseMs: 1})
	changes, err := format1.NewJudge("cluster", histories{}.get).Convert(1, begin)
	check(t, err)
	history := changes[0].Facts
	for name, c := range map[string]struct{ history, entry []byte }{
		"a cut entry":           {nil, begin[:len(begin)-1]},
		"a read":                {nil, entryOf(&v1.GetTaskRequest{Task: "trip"})},
		"a cut history":         {history[:len(history)-1], begin},
		"a fact of a later day": {[]byte{99, 0, 0}, begin},
		"a stray reference":     {[]byte{1, 0, 1, 0, 4, 0, 2, 1, 0}, begin},
	} {
		judge := format1.NewJudge("cluster", func(_, _ string) []byte { return c.history })
		if changes, err := judge.Convert(1, c.entry); err == nil {
			t.Errorf("%s became %v", name, changes)
		}
	}
}
