// Package storage keeps a node's Raft logs and the state of its groups.
//
// A node has one loop and two ordered lanes beside it, one for the log and one for the state.
// Methods marked LANE do slow work and run on their lane. All others run on the loop.
//
// The log and the state are written independently, and one rule ties them together: a group's
// durable state is never behind the start of its log. So the caller makes a state durable before
// it resets or compacts the log up to it, and makes the drop of a log durable before it drops the
// state. A state that is ahead of its log is legal.
package storage

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// ErrDamaged means that the disk does not hold what was written to it. Reads that have no error
// result panic with an error that wraps it, or that wraps the I/O error.
var ErrDamaged = errors.New("stored data is damaged")

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrDamaged, fmt.Errorf(format, args...))
}

// ErrBeyondRepair is damage that Open cannot isolate. It wraps ErrDamaged. Only Discard helps.
var ErrBeyondRepair = fmt.Errorf("%w beyond repair", ErrDamaged)

func beyondRepair(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrBeyondRepair, fmt.Errorf(format, args...))
}

// Point is the position of an entry in a group's log.
type Point struct{ Index, Term uint64 }

// Options size the log and the cache. A zero field takes its default.
type Options struct {
	// Retention is how many bytes of log stay after the state has caught up, so that a peer can
	// return from a short absence without a snapshot. The default is 512 MiB.
	Retention int64
	// Ceiling is the size at which the log keeps no more entries for a snapshot. The default is 896 MiB.
	Ceiling int64
	// SegmentSize is the size past which the next frame starts a new file. The default is a
	// sixteenth of Retention.
	SegmentSize int64
	// HistoryFileSize is the size past which a group begins a new history file. The default is 32 MiB.
	HistoryFileSize int64
	// CacheBytes is the most memory for the state's blocks and unflushed writes. A small state takes
	// less: see blockCache. The default is 128 MiB. The groups' filters of names may take as much again.
	CacheBytes int64
	// CacheFilled, which may be nil, hears how much of that is in use, after each flush and compaction.
	CacheFilled func(bytes int64)
	// AwaitRoom follows each change that found the disk full, which is then tried again. If it is nil, the change fails.
	AwaitRoom func(cause error)
	// WitnessDir, unless it is empty, is where Open keeps a LastingWitness.
	WitnessDir string
}

func (o Options) withDefaults() Options {
	o.Retention = cmp.Or(o.Retention, 512<<20)
	o.Ceiling = cmp.Or(o.Ceiling, 896<<20)
	o.SegmentSize = min(cmp.Or(o.SegmentSize, o.Retention/16), maxSegmentSize)
	o.HistoryFileSize = cmp.Or(o.HistoryFileSize, 32<<20)
	o.CacheBytes = cmp.Or(o.CacheBytes, 128<<20)
	return o
}

// Disk is an open data folder.
type Disk struct {
	Log   *Log
	State *State

	folder     *folder // Nil after Mount alone.
	kept       Kept
	newLog     bool // This opening has created it.
	hasFormat1 bool
	releases   []func() error // Of what Open took beyond the Parts.
}

// Mount recovers the log and the state that p holds, or creates both. It takes over p.KV, and
// closes it on failure.
func Mount(p Parts, o Options) (*Disk, error) {
	d := &Disk{Log: newLog(p, o.withDefaults()), State: newState(p, o.withDefaults())}
	err := d.Log.loadLasting(p.Lasting)
	if err == nil {
		err = d.recover()
	}
	if err != nil {
		return nil, errors.Join(err, d.Log.close(), p.KV.Close())
	}
	return d, nil
}

// recover pairs the log with the state. The log is created first and its id is then stored in
// the state, so only a log that was never written to may lack a state.
func (d *Disk) recover() error {
	lost, err := d.State.lost()
	if err != nil {
		return err
	}
	owner, err := d.State.owner()
	if err != nil {
		return err
	}
	d.Log.id = owner
	frames, err := d.Log.recover()
	switch {
	case errors.Is(err, ErrDamaged):
		return beyondRepair("%w", err)
	case err != nil:
		return err
	case owner == 0 && frames > 1:
		return beyondRepair("there is a log, but its state is missing")
	case owner != 0 && frames == 0:
		return beyondRepair("there is a state, but its log is missing")
	case owner != 0 && owner != d.Log.id:
		return beyondRepair("the state belongs to another log")
	case frames == 0:
		d.newLog = true
		if err := d.Log.create(); err != nil {
			return err
		}
	}
	if owner == 0 {
		if err := d.State.setOwner(d.Log.id); err != nil {
			return err
		}
	}
	if err := d.State.Erasure.load(d.State.kv); err != nil {
		return err
	}
	if err := d.State.recover(lost); err != nil {
		return err
	}
	for _, id := range d.Log.Groups() {
		if have, need := d.State.Group(id).Mark().Index, d.Log.Group(id).base.Index; have < need {
			return beyondRepair("group %d has state up to index %d, but its log starts after %d", id, have, need)
		}
	}
	d.Log.consultWitness()
	return d.State.loadScrubRecord(len(d.Damage()))
}

// Damage lists what Open found, and has mended or isolated.
func (d *Disk) Damage() []error { return slices.Concat(d.State.kv.Damage(), d.Log.Damage()) }

// Close flushes the state and releases the folder. What is staged in the log is lost. Both lanes
// must be idle.
func (d *Disk) Close() error {
	err := errors.Join(d.State.Flush(), d.State.kv.Close(), d.Log.close())
	for _, release := range d.releases {
		err = errors.Join(err, release())
	}
	return err
}

// CatchDamage turns the panic of a read that found damage into an error.
func CatchDamage(f func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			if err, _ = cause.(error); !errors.Is(err, ErrDamaged) {
				panic(cause)
			}
		}
	}()
	return f()
}
