package storage_test

import (
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"intentledger/internal/server/storage"
)

// badSectors is a file system on which some sectors of one file fail as a disk's do. They cannot be
// read, or written in part. One that is written whole is good again, and so is a new file of that name.
type badSectors struct {
	vfs.FS
	mu       sync.Mutex
	path     string
	from, to int64
	healed   map[int64]bool
}

func (fs *badSectors) spoil(path string, from, to int64) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.path, fs.from, fs.to, fs.healed = path, from, to, map[int64]bool{}
}

func (fs *badSectors) access(path string, offset int64, size int, writes bool) error {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	end := offset + int64(size)
	for at := max(fs.from, offset/sector*sector); path == fs.path && at < min(fs.to, end); at += sector {
		if writes && at >= offset && at+sector <= end {
			fs.healed[at] = true
		}
		if !fs.healed[at] {
			return syscall.EIO
		}
	}
	return nil
}

func (fs *badSectors) Rename(from, to string) error {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if to == fs.path {
		fs.path = ""
	}
	return fs.FS.Rename(from, to)
}

func (fs *badSectors) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return &badFile{File: file, fs: fs, path: path}, nil
}

func (fs *badSectors) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(path, category, options...)
	if err != nil {
		return nil, err
	}
	return &badFile{File: file, fs: fs, path: path}, nil
}

type badFile struct {
	vfs.File
	fs     *badSectors
	path   string
	offset int64
}

func (f *badFile) Read(b []byte) (int, error) {
	n, err := f.ReadAt(b, f.offset)
	f.offset += int64(n)
	return n, err
}

func (f *badFile) ReadAt(b []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(b, offset)
	if bad := f.fs.access(f.path, offset, n, false); bad != nil {
		copy(b, strings.Repeat("?", n))
		return 0, bad
	}
	return n, err
}

func (f *badFile) WriteAt(b []byte, offset int64) (int, error) {
	if err := f.fs.access(f.path, offset, len(b), true); err != nil {
		return 0, err
	}
	return f.File.WriteAt(b, offset)
}

func TestUnreadableSectorsOfAnyStateFileAreMended(t *testing.T) {
	t.Parallel()
	s := newSample(t)
	for name, contents := range s.files {
		if contents == "" {
			continue
		}
		size := int64(len(contents))
		middle, last := size/2/sector*sector, (size-1)/sector*sector
		for _, bad := range [][2]int64{{0, sector}, {middle, middle + 3*sector}, {last, size}, {0, size}} {
			t.Run(fmt.Sprint(name, bad), func(t *testing.T) {
				t.Parallel()
				dir, fs := s.copy(t), &badSectors{FS: vfs.Default}
				fs.spoil(filepath.Join(dir, "state", name), bad[0], bad[1])
				open := func() (*storage.Disk, error) { return storage.OpenOn(fs, dir, tiny) }
				d, finds := reopenUntil(t, open, func(d *storage.Disk) error {
					s.check(t, d)
					_, err := scrubState(d)
					return err
				})
				isData := strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".blob")
				if isData && finds == 0 {
					t.Error("the damage was not reported")
				}
				if beyondParity := isData && bad[1]-bad[0] > 124<<10; !beyondParity {
					same(t, s.check(t, d), 0)
				}
				s.mend(t, d)
				must(t, d.Close())
			})
		}
	}
}

func TestAnUnreadableSectorOfTheLogCostsOnlyItsEntries(t *testing.T) {
	t.Parallel()
	const entries, segment = 40, "/data/log/0000000001.log"
	options, mem := storage.Options{SegmentSize: 1 << 20}, vfs.NewCrashableMem()
	d, err := storage.OpenOn(mem, "/data", options)
	must(t, err)
	payload := func(index uint64) string { return strings.Repeat(fmt.Sprintf("%03d", index), 300) }
	for index := range uint64(entries) {
		write(t, d, payload(index+1))
	}
	size := d.Log.Size()
	must(t, d.Close())

	for at := int64(0); at < size+sector; at += sector {
		fs := &badSectors{FS: mem.CrashClone(vfs.CrashCloneCfg{})}
		fs.spoil(segment, at, at+sector)
		d, err := storage.OpenOn(fs, "/data", options)
		must(t, err)
		g, kept := d.Log.Group(1), 0
		for index := uint64(1); index <= g.Last().Index; index++ {
			if read, ok := g.Excerpt(index, index, 0).Read(); ok && read[0] != nil {
				same(t, string(read[0].GetData()), payload(index))
				kept++
			}
		}
		if kept < entries-6 { // A sector holds parts of six at most.
			t.Errorf("a bad sector at %d left %d of %d entries", at, kept, entries)
		}
		write(t, d, "next")
		must(t, d.Close())

		d, err = storage.OpenOn(fs, "/data", options)
		must(t, err)
		last := d.Log.Group(1).Last().Index
		read, err := d.Log.Group(1).Entries(last, last+1, math.MaxUint64)
		must(t, err)
		same(t, string(read[0].GetData()), "next")
		must(t, d.Close())
	}
}

func TestTheScrubFindsAnUnreadableSectorOfTheLog(t *testing.T) {
	t.Parallel()
	fs := &badSectors{FS: vfs.NewMem()}
	d, err := storage.OpenOn(fs, "/data", storage.Options{})
	must(t, err)
	write(t, d, strings.Repeat("a", 3*sector))
	must(t, d.Close())
	d, err = storage.OpenOn(fs, "/data", storage.Options{})
	must(t, err)
	fs.spoil("/data/log/0000000001.log", sector, 2*sector)
	_, finds := scrub(t, d.Log, 1<<20)
	same(t, []int{len(finds), int(d.Log.DamagedThrough())}, []int{1, 1})
	must(t, d.Close())
}

func TestReadsThatFailOnceOrEverywhereAreNotDamage(t *testing.T) {
	t.Parallel()
	mem, want := filledFolder(t)

	for _, failing := range []int64{1, 2, math.MaxInt32} {
		for first, reached := int64(1), true; reached; first++ {
			fs := mem.CrashClone(vfs.CrashCloneCfg{})
			var reads atomic.Int64
			d, err := storage.OpenOn(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind != errorfs.OpFileReadAt {
					return nil
				}
				if n := reads.Add(1); n >= first && n < first+failing {
					return syscall.EIO
				}
				return nil
			})), "/data", tiny)
			reached = reads.Load() >= first
			if err == nil {
				same(t, len(d.Damage()), 0)
				_ = d.Close()
			} else if errors.Is(err, storage.ErrDamaged) || !errors.Is(err, syscall.EIO) {
				t.Fatalf("%d failures from read %d: %v", failing, first, err)
			}
			d, err = storage.OpenOn(fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: newRand(1)}), "/data", tiny)
			must(t, err)
			same(t, records(d.State.Group(1)), want)
			if !slices.Equal(payloads(d), []string{"kept"}) || len(d.Damage()) > 0 || d.Kept() != (storage.Kept{}) {
				t.Fatalf("%d failures from read %d left %q and %v", failing, first, payloads(d), d.Damage())
			}
			must(t, d.Close())
		}
	}
}
