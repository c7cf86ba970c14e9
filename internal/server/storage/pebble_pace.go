package storage

import (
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
