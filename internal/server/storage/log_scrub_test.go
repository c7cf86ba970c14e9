package storage_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"intentledger/internal/server/storage"
	"intentledger/internal/server/storage/memdisk"
)

// scrub runs a whole pass.
func scrub(t *testing.T, l *storage.Log, budget int) (read int64, finds []error) {
	for {
		step := l.Scrub(budget)
		must(t, step.Run())
		result, err := step.Done()
		must(t, err)
		read += result.Bytes
		if result.Damage != nil {
			finds = append(finds, result.Damage)
		}
		if result.Finished {
			return read, finds
		}
	}
}

func TestTheScrubFindsAnyFlippedBitOnce(t *testing.T) {
	t.Parallel()
	h := newHistory(t, false)
	found := int64(0)
	for _, name := range segmentsOf(h.disk) {
		for at := range h.disk.Files()[name] {
			m := h.disk.Clone()
			d, err := m.Open(small)
			must(t, err)
			m.Files()[name][at] ^= 1 << (at % 8)
			_, finds := scrub(t, d.Log, 1+at%500)
			_, again := scrub(t, d.Log, 1000)
			if len(again) > 0 || (len(finds) > 0) != (d.Log.DamagedThrough() > 0) {
				t.Fatalf("%s:%d: found %v, and then %v", name, at, finds, again)
			}
			found += int64(len(finds))
		}
	}
	// The other bytes lie beyond the ends of the segments.
	intact := h.open(t)
	if read, finds := scrub(t, intact, 300); read != intact.Size() || found != read || len(finds) > 0 {
		t.Errorf("a pass read %d of %d bytes and found %v, and %d flips were found", read, intact.Size(), finds, found)
	}
}

// expire does what a node does to be rid of the segments up to through.
func expire(t *testing.T, l *storage.Log, through uint32) {
	l.Expire(through)
	for range 50 {
		l.Compact(func(uint32) uint64 { return 1000 })
		l.Tidy()
		if l.Staged() {
			must(t, syncLog(l))
		}
		if l.Erased(through) {
			return
		}
	}
	t.Fatalf("the segments up to %d stay", through)
}

func TestADamagedSegmentGoesAway(t *testing.T) {
	h := newHistory(t, false)
	for _, name := range segmentsOf(h.disk) {
		m := h.disk.Clone()
		d, err := m.Open(small)
		must(t, err)
		copy(m.Files()[name][100:], "bad sector")
		if _, finds := scrub(t, d.Log, 1000); len(finds) != 1 {
			t.Fatalf("%s: found %v", name, finds)
		}
		must(t, errors.Join(syncLog(d.Log), d.Close()))
		d, err = m.Open(small)
		must(t, err)
		same(t, d.Log.Damage(), []error(nil))
		expire(t, d.Log, d.Log.DamagedThrough())
		requireInNoFile(t, m, "bad sector")
		same(t, d.Log.DamagedThrough(), uint32(0))
	}
}

func TestTheScrubNoticesARemovedFile(t *testing.T) {
	h := newHistory(t, false)
	m, names := h.disk.Clone(), segmentsOf(h.disk)
	d, err := m.Open(small)
	must(t, err)
	m.SetFile(names[len(names)-1], nil)
	if _, finds := scrub(t, d.Log, 1000); len(finds) != 1 {
		t.Fatalf("found %v", finds)
	}
	expire(t, d.Log, d.Log.DamagedThrough())
	must(t, d.Close())
	same(t, isWitnessed(t, m), true)
}

func requireInNoFile(t *testing.T, m *memdisk.Disk, text string) {
	t.Helper()
	for name, file := range m.Files() {
		if bytes.Contains(file, []byte(text)) {
			t.Fatalf("%s holds %q", name, text)
		}
	}
}

func TestErasedSegmentsLeaveNoByteInASpareOrARecycledFile(t *testing.T) {
	for before := range 40 {
		m := memdisk.New(1)
		d := openMem(t, m)
		must(t, errors.Join(put(d.State.Group(1), 1000), d.State.Flush()))
		load := func(frames int, payload string) {
			for range frames {
				d.Log.Compact(func(uint32) uint64 { return 1000 })
				write(t, d, payload)
			}
		}
		load(before+1, strings.Repeat("secret", 10+before*5))
		through := d.Log.EndSegment()
		same(t, d.Log.Erased(through), false)
		load(before%20, "later")
		expire(t, d.Log, through)
		m.Crash(newRand(before))
		requireInNoFile(t, m, "secret")
		same(t, openMem(t, m).Log.Witnessed(), true)
	}
}

func TestAPassOfTheScrubEndsThoughTheLogGrowsFasterThanItReads(t *testing.T) {
	t.Parallel()
	l := newHistory(t, false).open(t)
	for range l.Size() {
		last := l.Group(0).Last()
		appendEntries(l, 0, last.Index, last.Term, 3)
		must(t, syncLog(l))
		step := l.Scrub(1)
		must(t, step.Run())
		result, err := step.Done()
		must(t, err)
		if result.Finished {
			return
		}
	}
	t.Error("the pass does not end")
}
