package storage_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/storage"
	"intentledger/internal/server/storage/memdisk"
)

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
		d = openMem(t, m)
		if !slices.Equal(payloads(d), want) || !d.Log.Witnessed() || d.Log.DamagedThrough() != 0 {
			t.Fatalf("seed %d: entries %q, witnessed %v, damage %v", seed, payloads(d), d.Log.Witnessed(), d.Log.Damage())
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
