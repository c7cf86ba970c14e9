package storage_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/storage"
	"intentledger/internal/storage/memdisk"
)

// history returns a closed disk whose log has recycled files, its entries and its segments' names.
func history(t *testing.T) (m *memdisk.Disk, entries, segments []string) {
	m = memdisk.New(1)
	d := openMem(t, m)
	must(t, put(d.State.Group(1), 1000))
	for i := range 75 {
		d.Log.Compact(func(uint32) uint64 { return 1000 })
		write(t, d, fmt.Sprintf("<entry %03d>", i))
	}
	entries = payloads(d)
	must(t, d.Close())
	segments = slices.DeleteFunc(slices.Sorted(maps.Keys(m.Files())), func(name string) bool { return !strings.HasSuffix(name, ".log") })
	if newest := m.Files()[segments[len(segments)-1]]; len(entries) == 75 || !bytes.Contains(newest, []byte(entries[len(entries)-3])) {
		t.Fatal("the history must be compacted, and have several frames in its newest segment")
	}
	return m, entries, segments
}

// outcome opens a tampered disk and returns how many entries it lost, or -1 if it was found damaged.
// It must never hold other entries, nor be witnessed with fewer.
func outcome(t *testing.T, m *memdisk.Disk, want []string) int {
	t.Helper()
	d, err := m.Open(tiny)
	if errors.Is(err, storage.ErrDamaged) {
		return -1
	}
	must(t, err)
	got := payloads(d)
	if !slices.Equal(got, want[:len(got)]) || d.Log.Witnessed() != (len(got) == len(want)) {
		t.Fatalf("entries %q, witnessed %v", got, d.Log.Witnessed())
	}
	return len(want) - len(got)
}

func TestAFlippedBitIsDamageUnlessItIsInTheLastFrame(t *testing.T) {
	m, want, segments := history(t)
	outcomes := map[int]int{}
	for _, name := range segments {
		for at := range m.Files()[name] {
			c := m.Clone()
			c.Files()[name][at] ^= 1 << (at % 8)
			lost := outcome(t, c, want)
			if outcomes[lost]++; lost > 1 || lost == 1 && name != segments[len(segments)-1] {
				t.Fatalf("a flip at %s:%d lost %d entries with no error", name, at, lost)
			}
		}
	}
	if outcomes[-1] < int(tiny.Retention) || outcomes[1] == 0 || outcomes[1] > 64 {
		t.Errorf("entries lost, and how often: %v", outcomes)
	}
}

func TestTruncationIsDamageUnlessItIsAtTheEnd(t *testing.T) {
	m, want, segments := history(t)
	outcomes := map[int]int{}
	for _, name := range segments {
		data := m.Files()[name]
		for size := range data {
			c := m.Clone()
			c.SetFile(name, data[:size])
			lost := outcome(t, c, want)
			if outcomes[min(lost, 1)]++; lost > 0 && name != segments[len(segments)-1] {
				t.Fatalf("cutting %s to %d bytes lost %d entries with no error", name, size, lost)
			}
		}
	}
	if outcomes[-1] == 0 || outcomes[1] == 0 {
		t.Errorf("entries lost, and how often: %v", outcomes)
	}
}

func TestAMissingOrMisplacedSegmentIsDamage(t *testing.T) {
	m, want, segments := history(t)
	for i, name := range segments {
		for _, replacement := range [][]byte{nil, m.Files()[segments[(i+1)%len(segments)]]} {
			c := m.Clone()
			if c.SetFile(name, replacement); outcome(t, c, want) != -1 {
				t.Errorf("%s was replaced by %d bytes with no error", name, len(replacement))
			}
		}
	}
	for _, name := range segments {
		m.SetFile(name, nil)
	}
	if outcome(t, m, want) != -1 {
		t.Error("the whole log went missing with no error")
	}
}

func TestAPayloadDoesNotPassForAFrame(t *testing.T) {
	torn := 0
	for seed := range 200 {
		m := memdisk.New(1)
		d := openMem(t, m)
		write(t, d, "a")
		// The payload holds the log's own frames, and forged ones for every place it might land.
		payload := bytes.Clone(m.Files()["0000000001.log"])
		for offset := range uint32(40) {
			payload = append(payload, storage.Frame(7, 500+offset*34, 0, []byte{1})...)
		}
		d.Log.Group(1).Append([]*raftpb.Entry{entry(2, 1, payload)})
		m.Fail(1)
		wantError(t, syncLog(d.Log), memdisk.ErrInjected)
		m.Crash(newRand(seed))
		d = openMem(t, m)
		if len(payloads(d)) == 1 {
			torn++
		}
		write(t, d, "b")
		want := payloads(d)
		must(t, d.Close())
		if lost := outcome(t, m, want); lost != 0 {
			t.Fatalf("seed %d: outcome %d", seed, lost)
		}
	}
	if torn == 0 {
		t.Error("no frame was torn")
	}
}

// With frames of one size, a recycled file has an intact stale frame just where the next is due. At
// some sizes, no padding overwrites it.
func TestAStaleFrameDoesNotPassForTheNext(t *testing.T) {
	for size := range 64 {
		m := memdisk.New(1)
		for i := range uint64(100) {
			d := openMem(t, m)
			same(t, d.Log.Group(1).Last().Index, i)
			must(t, put(d.State.Group(1), i))
			d.Log.Compact(func(uint32) uint64 { return i })
			write(t, d, strings.Repeat("x", size))
			must(t, d.Close())
		}
	}
}

func TestAnEntryThatRotsAfterOpenIsDamage(t *testing.T) {
	m := memdisk.New(1)
	d := openMem(t, m)
	write(t, d, "payload")
	d.Log.Group(1).Release(1)
	file := m.Files()["0000000001.log"]
	file[bytes.Index(file, []byte("payload"))] ^= 1
	wantError(t, caught(func() { payloads(d) }), storage.ErrDamaged)
}

func TestAStateMayBeAheadOfItsLogButNotBehind(t *testing.T) {
	for index, want := range map[uint64]error{9: storage.ErrDamaged, 10: nil, 11: nil} {
		m := memdisk.New(1)
		d := openMem(t, m)
		d.Log.Group(1).Reset(storage.Point{Index: 10, Term: 1})
		must(t, errors.Join(put(d.State.Group(1), index), syncLog(d.Log), d.Close()))
		_, err := m.Open(tiny)
		wantError(t, err, want)
	}
}

func TestRandomCorruptionIsNeverAWrongAnswer(t *testing.T) {
	m, want, _ := history(t)
	found := 0
	for seed := range 500 {
		c := m.Clone()
		c.Corrupt(newRand(seed))
		spoiled := c.Spoiled()
		if outcome(t, c, want) == -1 || c.Spoiled() < spoiled {
			found++
		}
	}
	if found < 250 {
		t.Errorf("only %d corruptions were found", found)
	}
}
