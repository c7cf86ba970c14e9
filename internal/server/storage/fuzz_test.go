package storage_test

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/storage"
	"intentledger/internal/server/storage/memdisk"
)

const firstSegment = "0000000001.log"

// seedLog returns a closed disk with every kind of record, and its segment's first
// frame, that frame's outline, and the second frame.
func seedLog(f *testing.F) (m *memdisk.Disk, frames [][]byte) {
	m = memdisk.New(1)
	d := openMem(f, m)
	must(f, put(d.State.Group(1), math.MaxUint64))
	d.Log.Group(1).Reset(storage.Point{Index: 4, Term: 1})
	d.Log.Group(1).Append([]*raftpb.Entry{entry(5, 1, []byte("a")), entry(6, 2, nil)})
	d.Log.Group(2).SetStanding([]byte("b"))
	d.Log.Drop(2)
	d.Log.Group(1).SetHardState(2, 1, 5)
	must(f, errors.Join(syncLog(d.Log), d.Close()))
	for rest := m.Files()[firstSegment]; len(frames) < 3; {
		size := 32 + binary.LittleEndian.Uint32(rest[20:])
		frames, rest = append(frames, rest[:size:size]), rest[size:]
	}
	return m, frames
}

// exercise requires a segment to be refused, or to make a log that can be used and reopened.
func exercise(t *testing.T, m *memdisk.Disk, segment []byte) {
	m = m.Clone()
	m.SetFile(firstSegment, segment)
	for range 2 {
		d, err := m.Open(tiny)
		if err == nil {
			err = errors.Join(caught(func() { payloads(d) }), syncLog(d.Log), d.Close())
		}
		if err != nil && !errors.Is(err, storage.ErrMalformedLog) {
			wantError(t, err, storage.ErrDamaged)
		}
	}
}

func FuzzSegment(f *testing.F) {
	m, _ := seedLog(f)
	f.Add(m.Files()[firstSegment])
	f.Fuzz(func(t *testing.T, segment []byte) { exercise(t, m, segment) })
}

// FuzzRecords gets past the checksum, which stops nearly all that FuzzSegment tries.
func FuzzRecords(f *testing.F) {
	m, frames := seedLog(f)
	first := frames[0]
	f.Add(frames[2][32:])
	f.Add(first[32:])
	f.Fuzz(func(t *testing.T, records []byte) {
		sum, salt := binary.LittleEndian.Uint64(first), binary.LittleEndian.Uint64(first[8:])
		exercise(t, m, append(first, storage.Frame(salt, uint32(len(first)), sum, records)...))
	})
}

func FuzzPage(f *testing.F) {
	source := openMem(f, memdisk.New(1)).State.Group(1)
	fill(f, source)
	for _, page := range exportPages(f, source, 100)[:3] {
		f.Add(page[:len(page)-4])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		d := openMem(t, memdisk.New(1))
		must(t, put(d.State.Group(1), 1, "a", "b"))
		page := binary.LittleEndian.AppendUint32(body, crc32.Checksum(body, crc32.MakeTable(crc32.Castagnoli)))
		if err := install(d.State.Group(2), [][]byte{page}, mark(7)); err != nil {
			wantError(t, err, storage.ErrBadPage)
			same(t, records(d.State.Group(2)), map[string]string{})
		}
		same(t, records(d.State.Group(1)), map[string]string{"a": "b"})
	})
}
