package host

import (
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"
	"syscall"
	"time"

	"intentledger/internal/server/node"
	"intentledger/internal/server/storage"
)

// A run that meets damage ends, and the next opens the same folder, which isolates the damage and
// keeps the rest. These limits end the process where that could go on for ever.
const (
	// In a row, with no damage found by the opening.
	maxFruitlessOpenings = 3
	maxOpenings          = 100
	// A run this long shows that the last opening helped, so the counts start again.
	healthyAfter = 10 * time.Minute
)

const reopenFullAfter = 2 * time.Second

// reopenings counts the runs that damage has ended since the node was last healthy.
type reopenings struct {
	all, fruitless int
	lastAt         time.Time
}

// open starts the process's first run.
func (h *Host) open() (*nodeRun, error) {
	run, err := newRun(h)
	if err != nil {
		return h.reopen(err)
	}
	return run, nil
}

// mayReopen is true of damage, and of a full disk where the write could not wait, as in a sync.
func mayReopen(err error) bool { return errors.Is(err, storage.ErrDamaged) || storage.IsFull(err) }

// reopen starts a run after one has ended with an error. Unless mayReopen is true of that, it returns the
// error and moves nothing.
func (h *Host) reopen(err error) (run *nodeRun, _ error) {
	for mayReopen(err) {
		if !errors.Is(err, storage.ErrDamaged) {
			h.room.Await(err)
			time.Sleep(reopenFullAfter)
			run, err = newRun(h)
			continue
		}
		if stop := h.reopenings.count(time.Now()); stop != nil {
			return nil, fmt.Errorf("%w, so the node stops and leaves its data as it is: %w", stop, err)
		}
		if errors.Is(err, storage.ErrBeyondRepair) || errors.Is(err, node.ErrFormerMember) {
			h.config.Log.Error("the data cannot be used; setting it aside, to be rebuilt from the other replicas", "error", err)
			if failed := h.discard(); failed != nil {
				return nil, errors.Join(err, failed)
			}
		} else {
			h.config.Log.Error("the data is damaged; opening it again, to keep all the rest", "error", err)
		}
		run, err = newRun(h)
	}
	return run, err
}

func (h *Host) discard() error {
	for {
		err := storage.Discard(h.config.Dir)
		if !storage.IsFull(err) {
			return err
		}
		h.room.Await(err)
	}
}

func (r *reopenings) count(now time.Time) error {
	if now.Sub(r.lastAt) > healthyAfter {
		*r = reopenings{}
	}
	r.all, r.fruitless, r.lastAt = r.all+1, r.fruitless+1, now
	switch {
	case r.fruitless > maxFruitlessOpenings:
		return errors.New("opening the data folder again does not cure this")
	case r.all > maxOpenings:
		return errors.New("new damage keeps appearing on this disk")
	}
	return nil
}

// openDisk opens the folder, and reports the damage that this finds.
func (h *Host) openDisk() (disk *storage.Disk, err error) {
	options := storage.Options{CacheBytes: h.config.StoreCacheBytes, CacheFilled: h.config.CacheFilled, AwaitRoom: h.room.Await, WitnessDir: h.config.WitnessDir}
	err = h.room.Open(func() (err error) {
		disk, err = options.Open(h.config.Dir, h.config.PeerAddr)
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, damage := range disk.Damage() {
		h.reopenings.fruitless = 0
		h.config.Log.Error("found damage, and kept all the rest", "error", damage)
	}
	if holes := disk.State.Holes(); holes > 0 {
		h.config.Log.Warn("some records must be mended from other replicas", "holes", holes)
	}
	return disk, nil
}

// catchFailure turns the panic of a read that the disk failed into an error. A bug's panic keeps its
// stack: it goes on, or if its cause is an error, that is returned with the stack in its message.
func catchFailure(f func() error) (err error) {
	defer func() {
		cause := recover()
		if cause == nil {
			return
		}
		err, _ = cause.(error)
		if _, bug := cause.(runtime.Error); bug || err == nil {
			panic(cause)
		}
		if _, fromSystem := errors.AsType[syscall.Errno](err); !fromSystem && !errors.Is(err, storage.ErrDamaged) {
			err = fmt.Errorf("panic: %w\n\n%s", err, debug.Stack())
		}
	}()
	return f()
}
