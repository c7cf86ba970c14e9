package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"intentledger/internal/common/dirlock"
	"intentledger/internal/common/durable"
)

const private fs.FileMode = 0o600

// A node's log may be on the same disk, and its syncs would wait behind a whole file.
const bytesPerSync = 2 << 20

var errInUse = errors.New("another backup or restore is using it; stop that one first")

// A dirStore is a local folder, which it keeps locked.
type dirStore struct{ dir *os.File }

func lockDir(path string, mode dirlock.Mode) (dirStore, error) {
	dir, err := os.Open(path)
	if err != nil {
		return dirStore{}, err
	}
	if err = dirlock.Lock(dir, mode); errors.Is(err, dirlock.ErrHeld) {
		err = errInUse
	}
	if err != nil {
		return dirStore{}, errors.Join(fmt.Errorf("%s: %w", path, err), dir.Close())
	}
	return dirStore{dir}, nil
}

func (s dirStore) String() string          { return s.dir.Name() }
func (s dirStore) path(name string) string { return filepath.Join(s.dir.Name(), name) }
func (s dirStore) close()                  { _ = s.dir.Close() }

func (dirStore) purge(bool) error           { return nil }
func (dirStore) run() string                { return "" }
func (dirStore) patrolEvery() time.Duration { return 0 }
func (dirStore) outlastOutages()            {}

func (s dirStore) list() (map[string]int64, error) {
	entries, err := os.ReadDir(s.dir.Name())
	sizes := map[string]int64{}
	for _, entry := range entries {
		switch info, err := os.Stat(s.path(entry.Name())); {
		case err == nil:
			sizes[entry.Name()] = info.Size()
		case !errors.Is(err, fs.ErrNotExist):
			return nil, err
		}
	}
	return sizes, err
}

func (s dirStore) open(listed File) (storedFile, error) {
	info, err := os.Stat(s.path(listed.Name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, s.missing(listed)
	}
	if err == nil {
		err = checkSize(listed, info.Size())
	}
	if err != nil {
		return nil, err
	}
	return os.Open(s.path(listed.Name))
}

func (dirStore) missing(listed File) error { return damaged(listed.Name, "it is missing") }

func (s dirStore) remove(names ...string) error {
	if len(names) == 0 {
		return nil
	}
	// A backup that was killed may not have synced this manifest's name, and the last one may list these files.
	err := s.dir.Sync()
	if err != nil {
		return err
	}
	for _, name := range names {
		err = errors.Join(err, os.RemoveAll(s.path(name))) // It may be gone.
	}
	return err
}

func (s dirStore) readManifest() ([]byte, error) { return os.ReadFile(s.path(manifestName)) }

func (s dirStore) writeManifest(data []byte) error {
	// After a power cut the manifest must not name a file that the folder has lost.
	if err := s.dir.Sync(); err != nil {
		return err
	}
	return durable.WriteFile(s.path(manifestName), data, private)
}

func (s dirStore) create(name string) (unfinishedFile, error) {
	file, err := os.OpenFile(s.path(name), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, private)
	return &localFile{file: file}, err
}

type localFile struct {
	file     *os.File
	unsynced int
}

func (l *localFile) append(data []byte) error {
	_, err := l.file.Write(data)
	if l.unsynced += len(data); err != nil || l.unsynced < bytesPerSync {
		return err
	}
	l.unsynced = 0
	return l.file.Sync()
}

func (l *localFile) finish() error { return errors.Join(l.file.Sync(), l.file.Close()) }

func (l *localFile) discard() {
	_ = l.file.Close()
	_ = os.Remove(l.file.Name())
}
