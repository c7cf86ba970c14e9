package storage

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"intentledger/internal/common/dirlock"
)

// witnessFile is a LastingWitness in a file of two slots, which are written in turn. Each is a sector that begins so:
//
//	0          8       16     24     32     40        44       48
//	+----------+-------+------+------+------+---------+--------+
//	| checksum | count | born | log  | sum  | segment | offset |
//	+----------+-------+------+------+------+---------+--------+
//
// born is the file's birth time, which a copy does not share. The slot with the higher count has the stamp.
//
// The other is nothing to fall back on, since it would vouch for an old disk: both must be intact. It is for a process that
// wakes from a snapshot between a Load and its Store. That Store then leaves a later stamp for the next Load to find.
type witnessFile struct {
	file vfs.File
	lock *os.File
	born int64

	slots []byte
	count uint64     // Of the newer slot, as of the last Load or Store. It is 0 unless both are intact.
	ahead chan error // The result of a read into slots that has been begun, or nil.
}

const witnessRecordSize = 48

// openWitnessFile does not make the folder, which is missing if its volume is not mounted.
func openWitnessFile(dir, dataDir, identity string) (w *witnessFile, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("witness in %s: %w", dir, err)
		}
	}()
	if err := checkApart(dir, dataDir); err != nil {
		return nil, err
	}
	name := sha256.Sum256([]byte(identity))
	path := filepath.Join(dir, fmt.Sprintf("intentledger-witness-%x", name[:16]))
	w = &witnessFile{slots: alignedSectors(2 * sectorSize)}
	if w.lock, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600); err != nil {
		return nil, err
	}
	if err = dirlock.Lock(w.lock, dirlock.Exclusive); errors.Is(err, dirlock.ErrHeld) {
		err = errors.New("another process is running as this node")
	}
	if err == nil {
		w.born, err = birthTime(path)
	}
	if err == nil {
		err = folder{vfs.Default, dir}.Sync()
	}
	if err == nil {
		w.file, err = vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return nil, errors.Join(err, w.lock.Close())
	}
	bypassCache(w.file, true)
	if _, err := w.Load(); errors.Is(err, syscall.EINVAL) { // This file system wants direct I/O aligned in some other way.
		bypassCache(w.file, false)
	}
	return w, nil
}

func checkApart(dir, dataDir string) error {
	own, err := vfs.Default.Stat(dir)
	if err != nil {
		return err
	}
	data, err := vfs.Default.Stat(dataDir)
	if err == nil && own.DeviceID() == data.DeviceID() {
		err = errors.New("it is on the data folder's file system, so a snapshot would take both back: choose another disk")
	}
	return err
}

func (w *witnessFile) ReadAhead() {
	ahead := make(chan error, 1)
	w.ahead = ahead
	go func() { ahead <- w.read() }()
}

func (w *witnessFile) read() error {
	n, err := w.file.ReadAt(w.slots, 0)
	clear(w.slots[n:])
	if n > 0 || errors.Is(err, io.EOF) { // After a short read, ReadAt asks again at an offset that is not aligned.
		return nil
	}
	return err
}

func (w *witnessFile) Load() (stamp Stamp, err error) {
	if w.ahead != nil {
		err, w.ahead = <-w.ahead, nil
	} else {
		err = w.read()
	}
	w.count = 0
	for slot := range slices.Chunk(w.slots, sectorSize) {
		b := slot[:witnessRecordSize]
		if err != nil || le.Uint64(b) != xxhash.Sum64(b[8:]) || int64(le.Uint64(b[16:])) != w.born {
			w.count = 0
			return Stamp{}, err
		}
		if count := le.Uint64(b[8:]); count > w.count {
			w.count = count
			stamp = Stamp{Log: le.Uint64(b[24:]), Sum: le.Uint64(b[32:]), Segment: le.Uint32(b[40:]), Offset: le.Uint32(b[44:])}
		}
	}
	return stamp, nil
}

func (w *witnessFile) Store(s Stamp) error {
	if w.count == 0 {
		// An intact slot must go first, or it would count again once the other had been written.
		clear(w.slots)
		if err := w.write(w.slots, 0); err != nil {
			return err
		}
		if err := w.storeNext(s); err != nil {
			return err
		}
	}
	return w.storeNext(s)
}

func (w *witnessFile) storeNext(s Stamp) error {
	w.count++
	slot := w.slots[:sectorSize]
	b := le.AppendUint64(le.AppendUint64(slot[:8], w.count), uint64(w.born))
	b = le.AppendUint64(le.AppendUint64(b, s.Log), s.Sum)
	b = le.AppendUint32(le.AppendUint32(b, s.Segment), s.Offset)
	le.PutUint64(b, xxhash.Sum64(b[8:]))
	return w.write(slot, int64(w.count%2)*sectorSize)
}

func (w *witnessFile) write(b []byte, offset int64) error {
	if _, err := w.file.WriteAt(b, offset); err != nil {
		return err
	}
	return w.file.SyncData()
}

func (w *witnessFile) Close() error { return errors.Join(w.file.Close(), w.lock.Close()) }
