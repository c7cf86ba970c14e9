package storage

import (
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Go looks at the network only when a processor has nothing else to run, or every 10 ms. On a small
// machine the loop keeps one busy, and a flush or a compaction would keep the other. Each of a
// request's dozen hops could then take 10 ms. So such work rests between short stints.
const (
	stint = 300 * time.Microsecond
	rest  = 50 * time.Microsecond // In an idle process it lasts about a millisecond.
)

// roomyCores leave a processor free beside the shards, a flush and a compaction. Resting there
// would only slow flushes until writes to the store stall.
const roomyCores = 6

func paced(file vfs.File) vfs.File {
	if runtime.GOMAXPROCS(0) >= roomyCores {
		return file
	}
	return &pacedFile{File: file, restedAt: time.Now()}
}

// pacedFile is a table or blob file that is being written.
type pacedFile struct {
	vfs.File
	restedAt time.Time
}

func (f *pacedFile) Write(p []byte) (int, error) {
	if time.Since(f.restedAt) > stint {
		time.Sleep(rest)
		f.restedAt = time.Now()
	}
	return f.File.Write(p)
}
