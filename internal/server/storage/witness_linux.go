package storage

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"unsafe"

	"golang.org/x/sys/unix"

	"intentledger/internal/common/dirlock"
)

const (
	witnessDir = "/dev/shm"
	// labelSuffix names the file that holds a witness's label. The witness itself cannot grow: a
	// release of level 1 would clear it at every start.
	labelSuffix = "-log"
	// sealSuffix names a file that says how far the label can be believed. A store can move the witness's ctime, as when
	// its page has been swapped out. Releases up to 0.4.0 leave the label as it is then, and seal it with its own
	// ctime. Under such a seal, a witness has been put back only if its label has too.
	sealSuffix = "-seal"
	// followed is the seal of a label that follows every such move. It is no file's ctime.
	followed = -1

	changed = -1 // The witness's file has another ctime, which the node itself may have caused.
	copied  = -2 // Something else has written it.
)

// A witnessLabel has the size of a Witness. It is zero if only a release of level 1 has used the witness.
type witnessLabel struct {
	logID uint64 // The log that the witness is about.
	// changedAt is the ctime of the witness's file after the node's last store. A copy has another one,
	// and no tool can set it. While a log is being opened, it may be 0, changed or copied.
	changedAt int64
}

func witnessPath(identity string) string {
	sum := sha256.Sum256([]byte(identity))
	return fmt.Sprintf("%s/intentledger-%d-%x", witnessDir, os.Geteuid(), sum[:16])
}

// mapWitness returns nil where no private file can be had in tmpfs. To run beside an existing
// witness without updating it would let it vouch for an old copy later, so that is an error.
//
// A witness that another process still has is removed too. It would vouch for a copy of that process's
// folder, and both would then act as one start of the node.
func mapWitness(identity string) (*Witness, func() error, error) {
	var fs unix.Statfs_t
	if unix.Statfs(witnessDir, &fs) != nil || fs.Type != unix.TMPFS_MAGIC {
		return nil, nil, nil
	}
	path := witnessPath(identity)
	page, release, err := mapAndLock(path)
	if err == nil {
		if witness := (*Witness)(unsafe.Pointer(&page[0])); noteIfCopied(witness, path) == nil {
			return witness, release, nil
		}
		_ = release()
	}
	var st unix.Stat_t
	if unix.Lstat(path, &st) == nil && int(st.Uid) == os.Geteuid() && os.Remove(path) != nil {
		return nil, nil, fmt.Errorf("the witness %s can be neither used nor removed: %w", path, err)
	}
	return nil, nil, nil
}

// mapAndLock opens the file a second time for the lock. A lock on the mapped one can outlast a killed process.
func mapAndLock(path string) (page []byte, release func() error, err error) {
	page, err = mapPrivate(path)
	if err != nil {
		return nil, nil, err
	}
	lock, err := os.Open(path)
	if err != nil {
		return nil, nil, errors.Join(err, unix.Munmap(page))
	}
	release = func() error { return errors.Join(unix.Munmap(page), lock.Close()) }
	if err := dirlock.Lock(lock, dirlock.Exclusive); err != nil {
		return nil, nil, errors.Join(err, release())
	}
	return page, release, nil
}

func mapPrivate(path string) ([]byte, error) {
	const size = int(unsafe.Sizeof(Witness{}))
	fd, err := unix.Open(path, unix.O_RDWR|unix.O_CREAT|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = unix.Close(fd) }()
	var st unix.Stat_t
	if err := unix.Fstat(fd, &st); err != nil {
		return nil, err
	}
	if int(st.Uid) != os.Geteuid() || st.Mode&0o077 != 0 || st.Nlink != 1 {
		return nil, errors.New("it is not private")
	}
	// Without its page allocated, a store into a full tmpfs would raise SIGBUS.
	if st.Size != int64(size) {
		if _, err := unix.Pwrite(fd, make([]byte, size), 0); err != nil {
			return nil, err
		}
	}
	return unix.Mmap(fd, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

// withMapped maps a file while use runs.
func withMapped[T Witness | witnessLabel](path string, use func(*T) error) error {
	page, err := mapPrivate(path)
	if err != nil {
		return err
	}
	return errors.Join(use((*T)(unsafe.Pointer(&page[0]))), unix.Munmap(page))
}

func ctimeOf(path string) (int64, error) {
	var st unix.Stat_t
	err := unix.Stat(path, &st)
	return st.Ctim.Nano(), err
}

// noteIfCopied comes before any store into the witness or its label, which some kernels count as a change of the file.
func noteIfCopied(w *Witness, path string) error {
	witnessAt, err := ctimeOf(path)
	if err != nil {
		return err
	}
	labelAt, _ := ctimeOf(path + labelSuffix) // A missing label says nothing, whatever the seal is.
	provesCopy := false
	// Without a seal, a copy is only not believed.
	_ = withMapped(path+sealSuffix, func(seal *witnessLabel) error {
		provesCopy = seal.changedAt != 0 && seal.changedAt != labelAt
		seal.changedAt = followed
		return nil
	})
	return withMapped(path+labelSuffix, func(label *witnessLabel) error {
		switch {
		case label.changedAt < 0: // An earlier start has noted it, and got no further.
		case label.changedAt == 0 || label.changedAt == witnessAt:
			return stampLabel(w, path, label)
		case provesCopy && w.synced.Load() != 0:
			label.changedAt = copied
		default:
			label.changedAt = changed
		}
		return nil
	})
}

// stampLabel takes the ctime after a first store into the witness.
func stampLabel(w *Witness, path string, label *witnessLabel) error {
	label.changedAt = 0 // A kill after the store must not make that look like a copy.
	w.CopyFrom(w)
	at, err := ctimeOf(path)
	if err == nil {
		label.changedAt = at
	}
	return err
}

// followCtime returns what must run after each store into the witness, so that only another's write leaves it with
// a ctime that its label lacks. If that fails, or a kill comes first, the disk counts as old, which loses nothing.
// It looks at an open file, since a look by name costs each sync of the log several microseconds.
func followCtime(path string) (follow func(), watched *os.File) {
	var known, now unix.Stat_t
	_ = unix.Stat(path, &known)
	watched, _ = os.Open(path) // Without it, Fstat fails.
	fd := int(watched.Fd())
	return func() {
		if unix.Fstat(fd, &now) == nil && now.Ctim == known.Ctim {
			return
		}
		// A file that has taken the witness's place must stay a copy.
		if unix.Stat(path, &now) != nil || now.Ino != known.Ino || now.Ctim == known.Ctim {
			return
		}
		_ = withMapped(path+labelSuffix, func(label *witnessLabel) error {
			known, label.changedAt = now, now.Ctim.Nano()
			return nil
		})
	}, watched
}

// takeOverWitness makes the witness this log's. Other logs can take turns with it at one address: that of another
// cluster, or of a start on an empty folder. So a log's last sums are kept in a file of their own while it is away.
func (l *Log) takeOverWitness(identity string) {
	path, witness, contradicted := witnessPath(identity), l.writer.witness, false
	keptFor := func(logID uint64) string { return fmt.Sprintf("%s%s-%x", path, labelSuffix, logID) }
	// The label could be mapped a moment ago. Without the kept sums, nothing is known against the log.
	_ = withMapped(path+labelSuffix, func(label *witnessLabel) (err error) {
		last := label.logID
		switch {
		case last == l.id && label.changedAt == copied: // It was copied with the folder, and the log may have gone on since.
			witness.confirm(^l.writer.sum) // For the next start, if this one ends before its first write.
			l.witnessed, contradicted = false, true
		case last == l.id && label.changedAt == changed:
			witness.CopyFrom(&Witness{})
			l.witnessed = false
		case last == l.id:
			contradicted = l.contradicted
		default:
			if last != 0 {
				err = withMapped(keptFor(last), func(kept *Witness) error {
					if kept.CopyFrom(witness); label.changedAt == copied {
						kept.confirm(^kept.synced.Load())
					}
					return nil
				})
			}
			if !l.witnessed {
				witness.CopyFrom(&Witness{})
			}
			label.logID = l.id
			err = errors.Join(err, withMapped(keptFor(l.id), func(kept *Witness) error {
				if contradicted = kept.contradicts(l.writer.sum); contradicted {
					witness.CopyFrom(kept) // For the next start, if this one ends before its first write.
				}
				return os.Remove(keptFor(l.id))
			}))
		}
		return errors.Join(err, stampLabel(witness, path, label))
	})
	l.contradicted = contradicted
	l.writer.afterWitness, l.writer.witnessFile = followCtime(path)
}

// ForgetWitness removes the witness of a node that is not running, as a reboot would.
func ForgetWitness(identity string) error {
	paths, err := filepath.Glob(witnessPath(identity) + "*")
	for _, path := range paths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}
