// Package backup copies a serving cluster into a folder or a bucket, and loads such a backup into a new
// cluster. docs/backup.md is the guide.
//
// A task's history only grows, so a backup is a set of changes: bytes at an offset of a history.
// They come from the partitions' stores and logs, in any order and perhaps twice. Each file holds
// some of them sorted, and reading the files together gives each history whole, in bounded memory.
//
//	backup.json       the Manifest, which is replaced in one step
//	NUMBER.facts      changes; see file.go
//	NUMBER.catalog    a v1.Catalog: the providers and the keys
//	NUMBER.state      an earlier manifest; see earlier.go
package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/dirlock"
	"intentledger/internal/common/durable"
	"intentledger/internal/common/release"
	"intentledger/internal/tools/bucket"
)

// ErrDamaged means that a file of a backup is missing, or is not what was written.
var ErrDamaged = errors.New("the backup is damaged")

func damaged(name, format string, args ...any) error {
	return fmt.Errorf("%w: %s: %s", ErrDamaged, name, fmt.Sprintf(format, args...))
}

const nextManifestName = manifestName + durable.TemporarySuffix

var numberedName = regexp.MustCompile(`^(\d{12})(-\w+)?\.(facts|catalog|catalog\.new|state)$`)

// A Folder holds one cluster's backup, in a local folder or in a bucket.
type Folder struct {
	store      store
	lastNumber atomic.Uint64
	signer     *signer // Nil unless what it writes is signed.

	// mu is held while the manifest is replaced, and while files that it lists are opened. An open
	// file stays readable after a merge has removed it.
	mu sync.Mutex
	// manifest is read without the lock, so that a backup whose disk hangs can still say how far behind it is.
	manifest  atomic.Pointer[Manifest]
	states    states
	leftovers leftovers
	writes    int64 // Of the manifest, to a bucket.
}

// Open opens a finished backup in a local folder for reading.
func Open(path string) (*Folder, error) {
	dir, err := lockDir(path, dirlock.Shared)
	if err != nil {
		return nil, err
	}
	return open(dir, (*Folder).prepareToRead)
}

// Create opens a local folder for writing. It must be new, empty, or a backup's.
func Create(path string) (*Folder, error) {
	if err := durable.MakeDir(path); err != nil {
		return nil, err
	}
	dir, err := lockDir(path, dirlock.Exclusive)
	if err != nil {
		return nil, err
	}
	return open(dir, (*Folder).prepareToWrite)
}

// OpenIn is Open for a bucket. The Folder can be used until ctx ends.
func OpenIn(ctx context.Context, b *bucket.Bucket) (*Folder, error) {
	return open(newBucketStore(ctx, b), (*Folder).prepareToRead)
}

// CreateIn is Create for a bucket. The Folder can be used until ctx ends.
func CreateIn(ctx context.Context, b *bucket.Bucket) (*Folder, error) {
	return open(newBucketStore(ctx, b), (*Folder).prepareToWrite)
}

func open(s store, prepare func(*Folder) error) (*Folder, error) {
	f := &Folder{store: s, states: states{needs: map[string]map[string]bool{}, damaged: map[string]error{}}}
	f.manifest.Store(&Manifest{})
	if err := prepare(f); err != nil {
		f.Close()
		return nil, fmt.Errorf("%s: %w", s, err)
	}
	return f, nil
}

func (f *Folder) prepareToRead() error {
	if err := f.readManifest(); err != nil {
		return err
	}
	if f.Manifest().Time.IsZero() {
		return errors.New("its first backup never finished, so it holds only part of a cluster")
	}
	if !f.Manifest().isState() {
		return nil
	}
	found, err := f.store.list()
	if err != nil {
		return err
	}
	return f.findUnlistedStates(found)
}

// prepareToWrite lists the files before it reads the manifest, so none of them is a later writer's.
func (f *Folder) prepareToWrite() error {
	found, err := f.store.list()
	if err != nil {
		return err
	}
	delete(found, "lost+found")
	delete(found, nextManifestName)
	if _, cutShort := found[scratchName]; cutShort {
		return errors.New("a salvage into it was cut short; delete the folder, and run that again")
	}
	if len(found) == 0 {
		return nil
	}
	if err := f.readManifest(); err != nil {
		return err
	}
	if err := f.readStates(); err != nil {
		return err
	}
	if err := f.findUnlistedStates(found); err != nil {
		return err
	}
	return f.clearAway(found)
}

// Close unlocks the folder.
func (f *Folder) Close() { f.store.close() }

// Manifest returns the present one. Its lists must not be changed.
func (f *Folder) Manifest() Manifest { return *f.manifest.Load() }

// path is only for a local folder.
func (f *Folder) path(name string) string { return filepath.Join(f.store.String(), name) }

func (f *Folder) readManifest() error {
	data, err := f.store.readManifest()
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

func (m Manifest) names() map[string]bool {
	names := map[string]bool{}
	if m.Catalog.Name != "" {
		names[m.Catalog.Name] = true
	}
	for _, file := range m.Files {
		names[file.Name] = true
	}
	for _, state := range m.Earlier {
		names[state.Manifest.Name] = true
	}
	return names
}

// update replaces the manifest durably, and then removes the files that it no longer needs.
// Those that it adds must have been finished.
func (f *Folder) update(edit func(*Manifest)) error {
	unneeded, err := f.writeEdited(edit)
	if err != nil {
		return err
	}
	return f.store.remove(unneeded...)
}

func (f *Folder) writeEdited(edit func(*Manifest)) (unneeded []string, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	before := f.withStates()
	next := before.clone()
	edit(&next)
	if next.Run, next.Writes = f.store.run(), nil; next.Run != "" {
		f.writes++
		next.Writes = []int64{f.writes}
	}
	timeMoved := !next.Time.Equal(before.Time)
	if timeMoved {
		if err := f.keepStates(&next); err != nil {
			return nil, err
		}
	}
	next, data, err := f.seal(next)
	if err == nil {
		err = f.store.writeManifest(data)
	}
	if err != nil {
		return nil, err
	}
	f.manifest.Store(&next)
	needed := f.needed(next)
	unneeded = slices.DeleteFunc(slices.Collect(maps.Keys(f.needed(before))), func(name string) bool { return needed[name] })
	maps.DeleteFunc(f.states.needs, func(name string, _ map[string]bool) bool { return !needed[name] })
	f.states.unlisted, f.states.damaged = nil, nil
	return append(unneeded, f.leftovers.take(needed, timeMoved)...), nil
}

// seal signs a manifest, and encodes it.
func (f *Folder) seal(m Manifest) (Manifest, []byte, error) {
	m.Format = m.leastFormat()
	m, err := f.signer.sign(m)
	if err != nil {
		return m, nil, err
	}
	data, err := m.encode()
	return m, data, err
}

func (f *Folder) newName(kind string) string {
	if run := f.store.run(); run != "" {
		return fmt.Sprintf("%012d-%s.%s", f.lastNumber.Add(1), run, kind)
	}
	return fmt.Sprintf("%012d.%s", f.lastNumber.Add(1), kind)
}

// newFile begins a file of changes to the tasks in a range. The caller must call its discard.
func (f *Folder) newFile(tasks Range) (*fileWriter, error) {
	name := f.newName("facts")
	file, err := f.store.create(name)
	if err != nil {
		return nil, err
	}
	w := &fileWriter{file: file, signer: f.signer, contents: &contentsWriter{}, listed: File{Name: name, Range: tasks, HidesNothing: true}}
	w.block.Level = max(f.Manifest().Level, release.FirstLevel) // So that the cluster's own release can read it. The manifest may say more later.
	return w, nil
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

// writeWhole makes a small file.
func (f *Folder) writeWhole(kind string, data []byte) (File, error) {
	listed := File{Name: f.newName(kind), Size: int64(len(data)), Checksum: number(xxhash.Sum64(data)), Digest: f.signer.digest(data)}
	file, err := f.store.create(listed.Name)
	if err != nil {
		return listed, err
	}
	if err = file.append(data); err == nil {
		err = file.finish()
	}
	if err != nil {
		file.discard()
	}
	return listed, err
}

func (f *Folder) readWhole(listed File) ([]byte, error) {
	data, err := f.readAll(listed)
	if err != nil {
		return nil, err
	}
	if number(xxhash.Sum64(data)) != listed.Checksum {
		return nil, damaged(listed.Name, "it has a wrong checksum")
	}
	return data, checkDigest(listed.Name, data, listed.Digest)
}

// writeCatalog returns a file with the data: the present one, if nothing has changed.
func (f *Folder) writeCatalog(data []byte) (File, error) {
	if present := f.Manifest().Catalog; present.Checksum == number(xxhash.Sum64(data)) {
		return present, nil
	}
	return f.writeWhole("catalog", data)
}

func (f *Folder) readCatalog() (*v1.Catalog, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	listed, catalog := f.Manifest().Catalog, &v1.Catalog{}
	if listed.Name == "" { // The first backup has not finished.
		return catalog, nil
	}
	data, err := f.readWhole(listed)
	if err != nil {
		return nil, err
	}
	return catalog, catalog.UnmarshalVT(data)
}
