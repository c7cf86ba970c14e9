package room

import (
	"cmp"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	mib = 1 << 20
	// The default reserve is a tenth of the disk, up to this. It covers the largest compaction, and the work under way.
	mostDefaultReserve = 1024 * mib

	lookEvery, retryEvery = 200 * time.Millisecond, 50 * time.Millisecond
	refusedFor            = time.Second
)

// A ballast is an empty file with blocks set aside for it, so a copy of the folder does not grow by them.
// It keeps room from whatever else may fill the disk.
type ballast struct {
	name  string
	bytes int64
}

var (
	// forWork lets the work under way end, and forStart lets the folder be opened once that room is used up too.
	forWork, forStart = ballast{"ballast", 32 * mib}, ballast{"ballast-for-start", 4 * mib}
	// forErasing lets a replica that has moved away be erased, which takes writes before it frees anything. It must cover
	// the entries that wait ahead of those, in the log and again in the state. A small disk gives it twice its reserve.
	forErasing = ballast{"ballast-for-erasing", 128 * mib}
	// Most of forStart is left for the elections that follow a start on a full disk.
	forNextStart = ballast{forStart.name, mib}
)

// A Keeper looks after the room of one data folder. Any goroutine may use it.
type Keeper struct {
	dir     string
	reserve int64
	log     *slog.Logger

	space     atomic.Pointer[Space]
	refusedAt atomic.Pointer[time.Time]
	erasing   atomic.Bool

	mu               sync.Mutex // Held while the ballast changes.
	opening, isLaid  bool
	isLaidForErasing bool
}

// NewKeeper takes the reserve in bytes, or 0 for the default.
func NewKeeper(dir string, reserve int64, log *slog.Logger) *Keeper {
	k := &Keeper{dir: dir, reserve: reserve, log: log}
	k.space.Store(&Space{})
	k.refusedAt.Store(&time.Time{})
	return k
}

// Space does not wait for the disk. It is as of the last look.
func (k *Keeper) Space() Space { return *k.space.Load() }

// Open runs an opening of the folder, which may use all the ballast.
func (k *Keeper) Open(open func() error) error {
	k.mu.Lock()
	k.opening = true
	k.mu.Unlock()
	if err := open(); err != nil {
		return err
	}
	k.mu.Lock()
	k.opening = false
	_ = k.lay(forNextStart) // On a full disk it takes what it can get.
	k.mu.Unlock()
	k.look()
	return nil
}

// Watch looks at the disk until done is closed.
func (k *Keeper) Watch(done <-chan struct{}) {
	ticks := time.NewTicker(lookEvery)
	defer ticks.Stop()
	for {
		select {
		case <-done:
			return
		case <-ticks.C:
			k.look()
		}
	}
}

func (k *Keeper) look() {
	s := Space{Refused: k.wasJustRefused()}
	if usage, err := vfs.Default.GetDiskUsage(k.dir); err == nil && usage.TotalBytes > 0 { // Some file systems tell nothing.
		s.Free, s.Reserve = int64(usage.AvailBytes), cmp.Or(k.reserve, min(int64(usage.TotalBytes/10), mostDefaultReserve))
	}
	k.space.Store(&s)

	k.mu.Lock()
	defer k.mu.Unlock()
	if erasing := (ballast{forErasing.name, min(forErasing.bytes, 2*s.Reserve)}); !k.isLaidForErasing && !k.opening && !s.Refused && s.Free > 2*erasing.bytes {
		k.isLaidForErasing = true // It comes back before the others, since more replicas may follow.
		k.layOrNote(erasing)
	}
	work := ballast{forWork.name, min(forWork.bytes, s.Reserve/4)}
	if !k.isLaid && !k.opening && !s.Refused && s.Free > s.Reserve+2*(work.bytes+forStart.bytes) {
		k.isLaid = true
		k.layOrNote(forStart)
		k.layOrNote(work)
	}
}

func (k *Keeper) layOrNote(b ballast) {
	if err := k.lay(b); err != nil {
		k.log.Debug("no room could be set aside for a full disk", "error", err)
	}
}

// SetErasing says whether a replica waits to be erased. It does not wait for the disk.
func (k *Keeper) SetErasing(erasing bool) { k.erasing.Store(erasing) }

func (k *Keeper) wasJustRefused() bool { return time.Since(*k.refusedAt.Load()) < refusedFor }

func (k *Keeper) lay(b ballast) error {
	file, err := vfs.Default.OpenReadWrite(filepath.Join(k.dir, b.name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Preallocate(0, b.bytes), file.Close())
}

// Await follows a write that found no room, and returns when that is worth another try.
func (k *Keeper) Await(cause error) {
	isNews := !k.wasJustRefused()
	k.refusedAt.Store(new(time.Now()))
	if isNews {
		k.log.Error("the disk is full: the node gives up its ballast, and then its writes wait for room", "error", cause)
	}
	if !k.dropBallast() {
		time.Sleep(retryEvery)
	}
}

func (k *Keeper) dropBallast() (dropped bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.isLaid = false
	drop := func(b ballast) bool { return os.Remove(filepath.Join(k.dir, b.name)) == nil }
	if drop(forWork) || k.opening && drop(forStart) {
		return true
	}
	if !k.erasing.Load() {
		return false
	}
	k.isLaidForErasing = false
	return drop(forErasing)
}
