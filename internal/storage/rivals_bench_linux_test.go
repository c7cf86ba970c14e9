package storage

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"
)

// pebbleLog keeps the Raft logs in a Pebble of their own: a synced batch for each Write, and range
// deletions for Compact, with the segment log's retention.
type pebbleLog struct {
	db     *pebble.DB
	staged *pebble.Batch
	last   [benchGroups]uint64
	size   int                   // Since the last cut.
	cuts   [][benchGroups]uint64 // The last indexes at every 32 MiB.
	buffer []byte
}

func logKey(kind byte, group uint32, index uint64) []byte {
	return binary.BigEndian.AppendUint64(appendKey(make([]byte, 0, 13), kind, group, nil), index)
}

func (l *pebbleLog) append(group uint32, e *raftpb.Entry) {
	l.buffer, _ = proto.MarshalOptions{}.MarshalAppend(l.buffer[:0], e)
	_ = l.staged.Set(logKey('e', group, e.GetIndex()), l.buffer, nil)
	_ = l.staged.Set(logKey('h', group, 0), appendNumbers(l.buffer[:0], 1, 1, e.GetIndex()-1), nil)
	l.last[group] = e.GetIndex()
}

func (l *pebbleLog) sync() error {
	if l.size += l.staged.Len(); l.size >= 32<<20 {
		l.size, l.cuts = 0, append(l.cuts, l.last)
	}
	if len(l.cuts) > 16 {
		for group, index := range l.cuts[0] {
			_ = l.staged.DeleteRange(logKey('e', uint32(group), 0), logKey('e', uint32(group), index+1), nil)
		}
		l.cuts = l.cuts[1:]
	}
	defer l.staged.Reset()
	return l.staged.Commit(pebble.Sync)
}

func BenchmarkPebbleLog(b *testing.B) {
	for _, separate := range []bool{false, true} {
		b.Run(fmt.Sprint("separate=", separate), func(b *testing.B) {
			o := pebbleOptions()
			o.DisableWAL, o.Logger = false, pebbleLogger{func(err error) { panic(err) }}
			if !separate {
				o.Experimental.ValueSeparationPolicy = nil
			}
			db, err := pebble.Open(b.TempDir(), o)
			check(b, err)
			benchmarkLog(b, &pebbleLog{db: db, staged: db.NewBatch()})
			check(b, db.Close())
		})
	}
}

// bareFile only writes and syncs, to compare ways of preparing a segment.
type bareFile struct {
	file   *os.File
	offset int64
	staged int
	page   int64 // Writes are aligned to it.
	buffer []byte
}

func (f *bareFile) append(_ uint32, e *raftpb.Entry) {
	f.staged += copy(f.buffer[f.staged:], e.GetData())
}

func (f *bareFile) sync() error {
	size := (int64(f.staged) + f.page - 1) / f.page * f.page
	if _, err := f.file.WriteAt(f.buffer[:size], f.offset); err != nil {
		return err
	}
	f.offset, f.staged = f.offset+size, 0
	return unix.Fdatasync(int(f.file.Fd()))
}

// BenchmarkBareFile needs a -benchtime of at most 1000x.
func BenchmarkBareFile(b *testing.B) {
	for _, s := range batchShapes {
		size := int64(1000 * max(4096, s.entries*s.size))
		for _, how := range []string{"appended", "allocated", "written", "written-uncached", "written-direct"} {
			b.Run(fmt.Sprint(s, "/", how), func(b *testing.B) {
				buffer, err := unix.Mmap(-1, 0, 1<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
				check(b, err)
				f, flags := &bareFile{page: 1, buffer: buffer}, os.O_RDWR|os.O_CREATE
				if how == "written-direct" {
					f.page, flags = 4096, flags|unix.O_DIRECT
				}
				f.file, err = os.OpenFile(filepath.Join(b.TempDir(), "segment"), flags, 0o600)
				check(b, err)
				if how == "allocated" {
					check(b, unix.Fallocate(int(f.file.Fd()), 0, 0, size))
				}
				for at := int64(0); how[0] == 'w' && at < size; at += growth {
					_, err := f.file.WriteAt(buffer[:growth], at)
					check(b, err)
				}
				check(b, f.file.Sync())
				if how == "written-uncached" {
					check(b, unix.Fadvise(int(f.file.Fd()), 0, 0, unix.FADV_DONTNEED))
				}
				newFeeder(f).measure(b, s)
				check(b, f.file.Close())
			})
		}
	}
}
