// Package backup copies a serving cluster into a folder, and loads such a folder into a new
// cluster. docs/backup.md is the guide.
//
// A task's history only grows, so a backup is a set of changes: bytes at an offset of a history.
// They come from the partitions' stores and logs, in any order and perhaps twice. Each file holds
// some of them sorted, and reading the files together gives each history whole, in bounded memory.
//
//	backup.json       the Manifest, which is replaced in one step
//	NUMBER.facts      changes; see file.go
//	NUMBER.catalog    a v1.Catalog: the providers and the keys
package backup

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/dirlock"
	"intentledger/internal/common/durable"
)

// ErrDamaged means that a file of a backup is missing, or is not what was written.
var ErrDamaged = errors.New("the backup is damaged")

func damaged(name, format string, args ...any) error {
	return fmt.Errorf("%w: %s: %s", ErrDamaged, name, fmt.Sprintf(format, args...))
}

const nextManifestName = manifestName + durable.TemporarySuffix

const private fs.FileMode = 0o600

var numberedName = regexp.MustCompile(`^(\d{12})\.(facts|catalog|catalog\.new)$`)

// A Folder holds one cluster's backup. It is locked while it is open.
type Folder struct {
	dir        *os.File
	lastNumber atomic.Uint64
	signer     *signer // Nil unless what it writes is signed.

	// mu is held while the manifest is replaced, and while files that it lists are opened. An open
	// file stays readable after a merge has removed it.
	mu sync.Mutex
	// manifest is read without the lock, so that a backup whose disk hangs can still say how far behind it is.
	manifest atomic.Pointer[Manifest]
}

// Open opens a finished backup for reading.
func Open(path string) (*Folder, error) {
	return open(path, dirlock.Shared, func(f *Folder) error {
		if err := f.readManifest(); err != nil {
			return err
		}
		if f.Manifest().Time.IsZero() {
			return errors.New("its first backup never finished, so it holds only part of a cluster")
		}
		return nil
	})
}

// Create opens a folder for writing. It must be new, empty, or a backup's.
func Create(path string) (*Folder, error) {
	if err := durable.MakeDir(path); err != nil {
		return nil, err
	}
	return open(path, dirlock.Exclusive, func(f *Folder) error {
		names, err := f.dir.Readdirnames(0)
		if err != nil {
			return err
		}
		names = slices.DeleteFunc(names, func(name string) bool { return name == "lost+found" || name == nextManifestName })
		if slices.Contains(names, scratchName) {
			return errors.New("a salvage into it was cut short; delete the folder, and run that again")
		}
		if len(names) == 0 {
			return nil
		}
		if err := f.readManifest(); err != nil {
			return err
		}
		return f.removeUnlisted(names)
	})
}

func open(path string, lock dirlock.Mode, prepare func(*Folder) error) (*Folder, error) {
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	f := &Folder{dir: dir}
	f.manifest.Store(&Manifest{})
	err = dirlock.Lock(dir, lock)
	if errors.Is(err, dirlock.ErrHeld) {
		err = errors.New("another backup or restore is using it; stop that one first")
	}
	if err == nil {
		err = prepare(f)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), dir.Close())
	}
	return f, nil
}

// Close unlocks the folder.
func (f *Folder) Close() { _ = f.dir.Close() }

// Manifest returns the present one. Its lists must not be changed.
func (f *Folder) Manifest() Manifest { return *f.manifest.Load() }

func (f *Folder) path(name string) string { return filepath.Join(f.dir.Name(), name) }

func (f *Folder) readManifest() error {
	data, err := os.ReadFile(f.path(manifestName))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s is missing, so this is not a backup's folder, or a damaged one", manifestName)
	}
	if err != nil {
		return err
	}
	m, err := parseManifest(data)
	f.manifest.Store(&m)
	return err
}

// removeUnlisted clears away what an interrupted backup left, and finds the last number in use.
func (f *Folder) removeUnlisted(names []string) error {
	// A backup that was killed may not have synced this manifest's name, and the last one may list these files.
	if err := f.dir.Sync(); err != nil {
		return err
	}
	listed := f.Manifest().names()
	for _, name := range names {
		if numberedName.MatchString(name) && !listed[name] {
			if err := os.Remove(f.path(name)); err != nil {
				return err
			}
		}
	}
	for name := range listed {
		if parts := numberedName.FindStringSubmatch(name); parts != nil {
			n, _ := strconv.ParseUint(parts[1], 10, 64) // Twelve digits always fit.
			f.lastNumber.Store(max(f.lastNumber.Load(), n))
		}
	}
	return nil
}

func (f *Folder) removeAllUnlisted() error {
	entries, err := os.ReadDir(f.dir.Name())
	var names []string
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return errors.Join(err, f.removeUnlisted(names))
}

func (m Manifest) names() map[string]bool {
	names := map[string]bool{}
	if m.Catalog.Name != "" {
		names[m.Catalog.Name] = true
	}
	for _, file := range m.Files {
		names[file.Name] = true
	}
	return names
}

// update replaces the manifest durably, and then removes the files that it no longer lists.
// Those that it adds must have been synced.
func (f *Folder) update(edit func(*Manifest)) error {
	f.mu.Lock()
	before, next := f.Manifest(), f.Manifest().clone()
	edit(&next)
	next.Format = format
	err := f.writeManifest(next)
	f.mu.Unlock()
	if err != nil {
		return err
	}
	kept := next.names()
	for name := range before.names() {
		if !kept[name] {
			err = errors.Join(err, os.Remove(f.path(name)))
		}
	}
	return err
}

func (f *Folder) writeManifest(m Manifest) error {
	m, err := f.signer.sign(m)
	if err != nil {
		return err
	}
	data, err := m.encode()
	if err != nil {
		return err
	}
	// After a power cut the manifest must not name a file that the folder has lost.
	if err := f.dir.Sync(); err != nil {
		return err
	}
	if err := durable.WriteFile(f.path(manifestName), data, private); err != nil {
		return err
	}
	f.manifest.Store(&m)
	return nil
}

func (f *Folder) newName(kind string) string {
	return fmt.Sprintf("%012d.%s", f.lastNumber.Add(1), kind)
}

// newFile begins a file of changes to the tasks in a range. The caller must call its discard.
func (f *Folder) newFile(tasks Range) (*fileWriter, error) {
	name := f.newName("facts")
	file, err := os.OpenFile(f.path(name), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, private)
	if err != nil {
		return nil, err
	}
	return &fileWriter{file: file, signer: f.signer, contents: &contentsWriter{}, listed: File{Name: name, Range: tasks, HidesNothing: true}}, nil
}

// writeSorted sorts changes, and writes them to a new file if there are any.
func (f *Folder) writeSorted(changes []change, tasks Range) ([]File, error) {
	if len(changes) == 0 {
		return nil, nil
	}
	w, err := f.newFile(tasks)
	if err != nil {
		return nil, err
	}
	defer w.discard()
	slices.SortFunc(changes, compareChanges)
	for _, c := range changes {
		if err := w.add(c.Change); err != nil {
			return nil, err
		}
	}
	return w.finish()
}

// openListed opens a file, and checks its size.
func openListed(path string, listed File) (*os.File, error) {
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, damaged(listed.Name, "it is missing")
	case err != nil:
		return nil, err
	case info.Size() != listed.Size:
		return nil, damaged(listed.Name, "it has %d bytes, not %d", info.Size(), listed.Size)
	}
	return os.Open(path)
}

// writeCatalog returns a file with the data: the present one, if nothing has changed.
func (f *Folder) writeCatalog(data []byte) (File, error) {
	checksum := number(xxhash.Sum64(data))
	if present := f.Manifest().Catalog; present.Checksum == checksum {
		return present, nil
	}
	listed := File{Name: f.newName("catalog"), Size: int64(len(data)), Checksum: checksum, Digest: f.signer.digest(data)}
	return listed, durable.WriteFile(f.path(listed.Name), data, private)
}

func (f *Folder) readCatalog() (*v1.Catalog, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	listed, catalog := f.Manifest().Catalog, &v1.Catalog{}
	if listed.Name == "" { // The first backup has not finished.
		return catalog, nil
	}
	file, err := openListed(f.path(listed.Name), listed)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	if number(xxhash.Sum64(data)) != listed.Checksum {
		return nil, damaged(listed.Name, "it has a wrong checksum")
	}
	if err := checkDigest(listed.Name, data, listed.Digest); err != nil {
		return nil, err
	}
	return catalog, catalog.UnmarshalVT(data)
}
