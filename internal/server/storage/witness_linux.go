package storage

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

const witnessDir = "/dev/shm"

func witnessPath(identity string) string {
	sum := sha256.Sum256([]byte(identity))
	return fmt.Sprintf("%s/intentledger-%d-%x", witnessDir, os.Geteuid(), sum[:16])
}

// mapWitness returns nil where no private file can be had in tmpfs. To run beside an existing
// witness without updating it would let it vouch for an old copy later, so that is an error.
func mapWitness(identity string) (*Witness, func() error, error) {
	var fs unix.Statfs_t
	if unix.Statfs(witnessDir, &fs) != nil || fs.Type != unix.TMPFS_MAGIC {
		return nil, nil, nil
	}
	path := witnessPath(identity)
	page, err := mapPrivate(path)
	if err == nil {
		return (*Witness)(unsafe.Pointer(&page[0])), func() error { return unix.Munmap(page) }, nil
	}
	var st unix.Stat_t
	if unix.Lstat(path, &st) == nil && int(st.Uid) == os.Geteuid() && os.Remove(path) != nil {
		return nil, nil, fmt.Errorf("the witness %s can be neither used nor removed: %w", path, err)
	}
	return nil, nil, nil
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

// ForgetWitness removes the witness of a node that is not running, as a reboot would.
func ForgetWitness(identity string) error {
	if err := os.Remove(witnessPath(identity)); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}
