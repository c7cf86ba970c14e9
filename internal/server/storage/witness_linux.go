package storage

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"intentledger/internal/common/dirlock"
)

const (
	witnessDir = "/dev/shm"
	// ownerSuffix names the file that says which log a witness is about. The witness itself cannot
	// grow: a release of level 1 would clear it at every start.
	ownerSuffix = "-log"
)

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
		return (*Witness)(unsafe.Pointer(&page[0])), release, nil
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

// takeOverWitness records that the witness is about this log, and reports whether it may have been about
// another. Folders of different clusters can take turns at one address, and neither is then an old copy.
func (l *Log) takeOverWitness(identity string) (wasAnothers bool) {
	owner, err := mapPrivate(witnessPath(identity) + ownerSuffix)
	if err != nil {
		return true
	}
	defer func() { _ = unix.Munmap(owner) }()
	if binary.LittleEndian.Uint64(owner) == l.id {
		return false
	}
	if !l.witnessed {
		l.writer.witness.CopyFrom(&Witness{})
	}
	binary.LittleEndian.PutUint64(owner, l.id)
	return true
}

// ForgetWitness removes the witness of a node that is not running, as a reboot would.
func ForgetWitness(identity string) error {
	path := witnessPath(identity)
	return errors.Join(os.RemoveAll(path), os.RemoveAll(path+ownerSuffix))
}
