package storage

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"intentledger/internal/common/dirlock"
	"intentledger/internal/common/durable"
)

// What a data folder holds. The format's version is in the name of an empty file, where no torn
// write or flipped bit can make it look like another.
const (
	formatVersion = 3
	// A folder keeps format 2 until its cluster has no node of 0.6.0 left. Format 3 adds history files.
	firstFormat   = 2
	formatPrefix  = "intentledger-format-"
	format1Marker = formatPrefix + "1"
	logDir        = "log"
	stateDir      = "state"
)

// These match the names that we and Pebble give to files and folders. No others are moved or removed.
var (
	ourFile = regexp.MustCompile(`^(\d{6,}\.(log|spare|sst|blob)|history-\d+-\d+-\d+\.blob|(MANIFEST|OPTIONS)-\d+|LOCK|LOSSES|any|probe|` +
		`marker\.(manifest|format-version)\.\d+\..+|temporary\.\d+\.dbtmp)(\.(parity|suspect|new))*(~\d+)?$`)
	ourFolder = regexp.MustCompile(`^(files|log|state|\d+)$`)
)

// Open opens a data folder with the default options.
func Open(dir, identity string) (*Disk, error) { return Options{}.Open(dir, identity) }

// Open locks and recovers a data folder, which it creates if need be. identity names the witness:
// it must be the same at every start of this node, whichever copy of the folder it is given.
func (o Options) Open(dir, identity string) (*Disk, error) {
	var d *Disk
	unlock, err := withLock(dir, func(f folder) (err error) {
		f.fs = patientIf(f.fs, o.AwaitRoom)
		if o.WitnessDir == "" {
			d, err = f.mountWitnessed(identity, nil, o)
			return err
		}
		lasting, err := openWitnessFile(o.WitnessDir, dir, identity)
		if err != nil {
			return err
		}
		if d, err = f.mountWitnessed(identity, lasting, o); err != nil {
			return errors.Join(err, lasting.Close())
		}
		d.releases = append(d.releases, lasting.Close)
		return nil
	})
	if err != nil {
		return nil, err
	}
	d.releases = append(d.releases, unlock)
	return d, nil
}

// mountWitnessed asks all that can tell whether the folder is old. lasting may be nil.
func (f folder) mountWitnessed(identity string, lasting LastingWitness, o Options) (*Disk, error) {
	witness, unmap, err := mapWitness(identity)
	if err != nil {
		return nil, err
	}
	isMapped := witness != nil
	if !isMapped {
		witness, unmap = &Witness{}, func() error { return nil }
	}
	d, err := f.mount(Parts{Witness: witness, Lasting: lasting}, o)
	if err != nil {
		return nil, errors.Join(err, unmap())
	}
	d.releases = append(d.releases, unmap)
	if isMapped {
		d.Log.takeOverWitness(identity)
	}
	if err = d.Log.watchBirths(f); err == nil {
		err = d.Log.SwitchWitness()
	}
	if err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

// withLock runs use on the locked folder, which stays locked unless there is an error.
func withLock(dir string, use func(folder) error) (unlock func() error, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("data folder %s: %w", dir, err)
		}
	}()
	if err := durable.MakeDir(dir); err != nil {
		return nil, err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	f := folder{systemFS(), dir}
	err = dirlock.Lock(lock, dirlock.Exclusive)
	if errors.Is(err, dirlock.ErrHeld) {
		err = errors.New("it is in use by another node")
	}
	if err == nil {
		err = f.claim()
	}
	if err == nil {
		_ = lock.Chmod(0o700) // A mounted volume may belong to another user. The folders inside are ours.
		err = use(f)
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock.Close, nil
}

// folder is a directory of a real or, in tests, a faulty file system. It is a Dir.
type folder struct {
	fs   vfs.FS
	path string
}

func (f folder) join(name string) string { return filepath.Join(f.path, name) }

func (f folder) sub(name string) folder { return folder{f.fs, f.join(name)} }

// claim checks that the folder is in our format, or is empty and can be marked so.
func (f folder) claim() error {
	names, err := f.List()
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return name == "lost+found" })
	slices.Sort(names)
	found := 0
	for _, name := range names {
		if digits, ok := strings.CutPrefix(name, formatPrefix); ok {
			version, _ := strconv.Atoi(digits)
			found = max(found, version)
		}
	}
	switch {
	case found > formatVersion:
		return fmt.Errorf("it has format %d, and this intentledger knows only up to format %d: run a newer one", found, formatVersion)
	case found > 0:
		return nil
	case len(names) > 0:
		return fmt.Errorf("it holds %q but is not an intentledger data folder: choose an empty or a new folder", names[0])
	}
	return f.mark(formatMarkerOf(firstFormat))
}

func formatMarkerOf(version int) string { return formatPrefix + strconv.Itoa(version) }

// mark durably creates an empty file.
func (f folder) mark(name string) error {
	file, err := f.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), f.Sync())
}

func (f folder) makeDirs() error {
	return errors.Join(f.fs.MkdirAll(f.join(logDir), 0o700), f.fs.MkdirAll(f.join(stateDir), 0o700), f.Sync())
}

// mount tries again when a try itself meets damage, which the next one then repairs. It adds its own Parts to the witnesses.
func (f folder) mount(witnesses Parts, o Options) (*Disk, error) {
	const maxTries = 5
	f.fs = &zeroingFS{FS: f.fs}
	if err := f.prepare(); err != nil {
		return nil, err
	}
	keptBefore, err := f.findKept()
	if err != nil {
		return nil, err
	}
	hasHistories, err := f.hasHistories()
	if err != nil {
		return nil, err
	}
	var found []error
	for try := 1; ; try++ {
		kv := newHistories(newPebble(f.sub(stateDir), found, o.withDefaults().CacheBytes), o)
		kv.cacheFilled, kv.markFormat = o.CacheFilled, func() error { return f.mark(formatMarkerOf(formatVersion)) }
		kv.enabled.Store(hasHistories)
		d, err := f.mountWith(kv, witnesses, o, keptBefore)
		repairable := errors.Is(err, ErrDamaged) && !errors.Is(err, ErrBeyondRepair)
		if !repairable || try == maxTries {
			return d, err
		}
		found = kv.found
	}
}

// hasHistories puts the marker of format 3 back if it was lost.
func (f folder) hasHistories() (bool, error) {
	marker := formatMarkerOf(formatVersion)
	if marked, err := f.has(marker); marked || err != nil {
		return marked, err
	}
	if names, err := f.sub(stateDir).List(); !slices.ContainsFunc(names, isHistory) {
		return false, err
	}
	return true, f.mark(marker)
}

func (f folder) prepare() error {
	if err := checkFormat(f.sub(stateDir)); err != nil {
		return err
	}
	// From here on the release that wrote format 1 refuses the folder.
	current := formatMarkerOf(firstFormat)
	marked, err := f.has(current)
	if err == nil && !marked {
		err = f.mark(current)
	}
	if err == nil {
		err = f.makeDirs()
	}
	if err == nil {
		_, err = f.finishDiscard()
	}
	return err
}

func (f folder) mountWith(kv *histories, p Parts, o Options, keptBefore Kept) (*Disk, error) {
	if err := kv.open(f.sub(damagedDir).sub(originalsDir)); err != nil {
		return nil, fmt.Errorf("open the state: %w", err)
	}
	p.Dir, p.KV, p.Random = f.sub(logDir), kv, random
	d, err := Mount(p, o)
	if err != nil {
		return nil, err
	}
	d.folder = &f
	if err = d.noteKept(keptBefore); err == nil {
		d.hasFormat1, err = f.has(format1Marker)
	}
	if err == nil {
		err = kv.removeUnlisted()
	}
	if err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

// HasFormat1 reports whether the folder may still hold data in format 1, which must be migrated.
func (d *Disk) HasFormat1() bool { return d.hasFormat1 }

// ForgetFormat1 makes the state durable, and then records that the migration has finished.
func (d *Disk) ForgetFormat1() error {
	if !d.hasFormat1 {
		return nil
	}
	if err := d.State.Flush(); err != nil {
		return err
	}
	d.hasFormat1 = false
	return errors.Join(d.folder.Remove(format1Marker), d.folder.Sync())
}

func random() uint64 {
	var b [8]byte
	_, _ = rand.Read(b[:]) // It never fails.
	return le.Uint64(b[:])
}

// eachOfOurs changes each file that we made, and then syncs the folder.
func (f folder) eachOfOurs(change func(name string) error) error {
	names, err := f.List()
	for _, name := range names {
		if err == nil && ourFile.MatchString(name) {
			err = change(name)
		}
	}
	return errors.Join(err, f.Sync())
}

func (f folder) List() ([]string, error)      { return f.fs.List(f.path) }
func (f folder) Rename(from, to string) error { return f.fs.Rename(f.join(from), f.join(to)) }
func (f folder) Remove(name string) error     { return f.fs.Remove(f.join(name)) }

func (f folder) Open(name string) (File, error) {
	file, err := f.fs.OpenReadWrite(f.join(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return realFile{file}, nil
}

func (f folder) Sync() error {
	dir, err := f.fs.OpenDir(f.path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

type realFile struct{ vfs.File }

func (f realFile) Sync() error { return f.SyncData() }

func (f realFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
