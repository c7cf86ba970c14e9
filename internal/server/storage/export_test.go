package storage

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// OpenOn is Open on another file system, with no lock and no witness.
func OpenOn(fs vfs.FS, dir string, o Options) (*Disk, error) {
	fs = patientIf(fs, o.AwaitRoom)
	f := folder{fs, dir}
	if err := errors.Join(fs.MkdirAll(dir, 0o700), f.sub("..").Sync()); err != nil {
		return nil, err
	}
	if err := f.claim(); err != nil {
		return nil, err
	}
	return f.mount(Parts{Witness: &Witness{}}, o)
}

// DiscardOn is Discard on another file system.
func DiscardOn(fs vfs.FS, dir string) error { return folder{fs, dir}.discard() }

// Cached counts the entries in memory.
func (g *GroupLog) Cached() int { return len(g.cached) }

// Frame returns an intact frame around any records.
func Frame(salt uint64, offset uint32, prev uint64, records []byte) []byte {
	frame := append(make([]byte, frameHeaderSize), records...)
	finishFrame(frame, frameHeader{salt, offset, prev})
	return frame
}

// CompactAll moves all of Pebble's tables to its last level.
func (d *Disk) CompactAll() error {
	p := d.State.files.pebbleKV
	return p.guard(func() error { return p.db.Compact(context.Background(), []byte{0}, []byte{0xff}, false) })
}

// CompactAll pushes all of a real state down to Pebble's last level.
func CompactAll(d *Disk) error {
	kv := d.State.files.pebbleKV
	return kv.reclaimer.compact(kv, pebble.KeyRange{Start: []byte{0}, End: []byte{0xff}})
}

// RewriteHistories is the part of an erasure that rewrites history files. It waits for no snapshot.
func RewriteHistories(d *Disk) error {
	return d.State.files.rewriteAll(d.State.files.allFiles(), &Progress{})
}
