package storage

import (
	"cmp"
	"errors"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

// A running store that finds damage leaves an empty file that names the suspect, and fails. The next
// opening repairs the files before Pebble sees them:
//
//  1. A file is mended from its parity, and nothing is lost.
//  2. Failing that, it is replaced by one that holds what can still be read. The keys that may have
//     been in the rest are recorded first, and the State turns them into holes.
//
// Each step can be repeated, so a crash only makes the next opening do it again.
const (
	suspectSuffix = ".suspect"
	anyFile       = "any" // The suspect, when Pebble has not said which file it was.

	// Damage seldom comes alone, and each find would otherwise cost the node another reopening.
	checkOthersUpTo = 256 << 20
)

// repair is the work on a closed store's files.
type repair struct {
	dir       folder
	originals folder // Where a file is kept when it is replaced.
	options   *pebble.Options

	names []string // In dir, at the start.
	catalog
	manifest     sizedFile
	manifestTorn bool // It does not read to its end.
	losses       losses
	found        []error
	suspects     map[string]bool
	examined     map[string]bool
	broken       []string // Files that their parity could not mend.
}

func (r *repair) run() error {
	manifestWhole, err := r.prepare()
	if err != nil {
		return err
	}
	if r.manifestTorn = !manifestWhole; r.manifestTorn {
		if err := r.keepUnlisted(); err != nil {
			return err
		}
	}
	if err := r.examineSuspects(); err != nil {
		return err
	}
	if err := r.salvageBroken(); err != nil {
		return err
	}
	return r.removeLeftovers()
}

// prepare mends the manifest, and reads it.
func (r *repair) prepare() (manifestWhole bool, err error) {
	// A process that was killed may have left names unsynced, and this one will remove what they replace.
	if err := r.dir.Sync(); err != nil {
		return false, err
	}
	if r.names, err = r.dir.List(); err != nil {
		return false, err
	}
	r.suspects, r.examined = map[string]bool{}, map[string]bool{}
	for _, name := range r.names {
		if file, ok := strings.CutSuffix(name, suspectSuffix); ok {
			r.suspects[file] = true
		}
	}
	if r.losses, err = readLosses(r.dir); err != nil {
		return false, err
	}
	if err := r.restoreMarkers(); err != nil {
		return false, err
	}
	if manifestWhole, err = r.mendManifest(); err != nil {
		return false, err
	}
	r.catalog, err = readCatalog(r.dir, r.options)
	return manifestWhole, err
}

// files returns the sizes of all files that are in use, by name.
func (r *repair) files() map[string]int64 {
	sizes := map[string]int64{}
	maps.Copy(sizes, r.sizes)
	if r.manifest.name != "" {
		sizes[r.manifest.name] = r.manifest.size
	}
	return sizes
}

// keepUnlisted saves the files that Pebble is about to delete. The part of the manifest that cannot
// be read may have listed them.
func (r *repair) keepUnlisted() error {
	if !slices.ContainsFunc(r.names, func(name string) bool { return isTable(name) || isBlob(name) }) {
		return nil // Only those hold records.
	}
	for _, name := range r.names {
		_, listed := r.sizes[name]
		if isManifest(name) || (isTable(name) || isBlob(name)) && !listed {
			if err := r.dir.keepIn(r.originals, name); err != nil {
				return err
			}
		}
	}
	return nil
}

// examineSuspects reads no file of a store in which nothing is suspect, missing or of a wrong size.
func (r *repair) examineSuspects() error {
	var budget int64
	if len(r.suspects) > 0 {
		budget = checkOthersUpTo
	}
	smallestFirst := slices.SortedFunc(maps.Keys(r.sizes), func(a, b string) int {
		return cmp.Or(cmp.Compare(r.sizes[a], r.sizes[b]), cmp.Compare(a, b))
	})
	for _, name := range smallestFirst {
		info, err := r.dir.fs.Stat(r.dir.join(name))
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		budget -= r.sizes[name]
		asListed := err == nil && info.Size() == r.sizes[name]
		if !asListed || budget > 0 || r.suspects[name] || r.suspects[anyFile] {
			if err := r.examine(name); err != nil {
				return err
			}
		}
	}
	return nil
}

// examine mends a file from its parity if it needs it, and otherwise lists it as broken.
func (r *repair) examine(name string) error {
	return r.examineWith(name, func(data []byte) error { return verify(name, data, r.options) })
}

func (r *repair) examineWith(name string, verify func(data []byte) error) error {
	if r.examined[name] {
		return nil
	}
	r.examined[name] = true
	data, err := r.dir.read(name)
	if err != nil {
		return err
	}
	damage := verify(data)
	if damage == nil {
		if !r.suspects[name] {
			return nil
		}
		// The disk holds good bytes, so the page cache or the parity did not. Both are made anew.
		r.found = append(r.found, damaged("%s was read wrongly, though its checksums hold, and has been written again", name))
		return r.rewrite(name, data)
	}
	if data == nil {
		damage = damaged("%s is missing", name)
	}
	p, err := r.dir.readParity(name)
	if err != nil {
		return err
	}
	if p != nil {
		mended, wereBad, stillBad := p.mend(data)
		if isHistory(name) { // It may have grown since.
			mended = append(mended, data[min(len(mended), len(data)):]...)
		}
		if stillBad == 0 && verify(mended) == nil {
			r.noteMended(name, wereBad)
			return r.rewrite(name, mended)
		}
		if stillBad < wereBad {
			err = errors.Join(r.dir.keepIn(r.originals, name), r.dir.replaceDurably(name, mended))
		}
	}
	r.found, r.broken = append(r.found, damage), append(r.broken, name)
	return err
}

func (r *repair) noteMended(name string, sectors int) {
	r.found = append(r.found, damaged("%s had %d bad sectors, and has been mended from its parity", name, sectors))
}

// rewrite durably replaces a file, and then its parity. It may change data.
func (r *repair) rewrite(name string, data []byte) error {
	p := &parity{width: usualWidth}
	p.add(data)
	if err := r.dir.replaceDurably(name, data); err != nil {
		return err
	}
	return r.dir.writeParity(name, p)
}

// salvageBroken does the tables first, because only tables say what a blob file held.
func (r *repair) salvageBroken() error {
	for _, name := range slices.Clone(r.broken) {
		for _, table := range r.tablesThatUse(name) {
			if err := r.examine(table); err != nil {
				return err
			}
		}
	}
	for _, name := range r.broken {
		if isTable(name) {
			if err := r.salvageTable(name); err != nil {
				return err
			}
		}
	}
	for _, name := range r.broken {
		if isBlob(name) {
			if err := r.salvageBlob(name); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c catalog) tablesThatUse(blob string) (names []string) {
	for name, t := range c.tables {
		if slices.Contains(t.blobs, blob) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// install puts a salvaged file in place. The losses must be durable first, or a crash could leave a
// store that lacks records and does not know it.
func (r *repair) install(name string, data []byte) error {
	if err := r.recordLosses(name); err != nil {
		return err
	}
	if err := r.dir.removeIfThere(name + paritySuffix); err != nil {
		return err
	}
	return r.rewrite(name, data)
}

// recordLosses also keeps the file that is about to be replaced.
func (r *repair) recordLosses(name string) error {
	if len(union(r.losses.Ranges).overlapping(Vital)) > 0 {
		return beyondRepair("%s held the marks of the state's groups", name)
	}
	if err := r.losses.write(r.dir); err != nil {
		return err
	}
	for _, original := range []string{name, name + paritySuffix} {
		if err := r.dir.keepIn(r.originals, original); err != nil {
			return err
		}
	}
	return nil
}

// removeLeftovers removes what has served, and what a crash left behind.
func (r *repair) removeLeftovers() error {
	names, err := r.dir.List()
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		file, isParity := strings.CutSuffix(name, paritySuffix)
		_, fileIsThere := slices.BinarySearch(names, file)
		served := strings.HasSuffix(name, suspectSuffix) || strings.HasSuffix(name, temporarySuffix)
		if (served || isParity && !fileIsThere && !isHistory(file)) && ourFile.MatchString(name) {
			if err := r.dir.Remove(name); err != nil {
				return err
			}
		}
	}
	return nil
}
