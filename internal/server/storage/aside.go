package storage

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Nothing that may be the last good copy of a record is deleted. It goes under damaged/:
//
//	files/          the originals of the files that a repair replaced
//	N/log, N/state  a whole log and state that Discard set aside, numbered from 1
//	log, state      the same, from format 1
const (
	damagedDir   = "damaged"
	originalsDir = "files"
	// The name of an empty file, which says that the log and the state are void and where they go.
	// Format 1 had no dash and no number.
	discardMarker = "discarding"
)

// Discard sets a closed folder's data aside, so that Open finds it empty. If a crash interrupts it,
// Open finds the data untouched or finishes the job.
func Discard(dir string) error {
	unlock, err := withLock(dir, folder.discard)
	if err != nil {
		return err
	}
	return unlock()
}

func (f folder) discard() error {
	if err := f.makeDirs(); err != nil {
		return err
	}
	if finished, err := f.finishDiscard(); finished || err != nil {
		return err
	}
	number, err := f.sub(damagedDir).unusedName("")
	if err != nil {
		return err
	}
	if err := f.mark(discardMarker + "-" + number); err != nil {
		return err
	}
	_, err = f.finishDiscard()
	return err
}

// unusedName appends the lowest number that gives a new name.
func (f folder) unusedName(prefix string) (string, error) {
	for n := 1; ; n++ {
		name := prefix + strconv.Itoa(n)
		if taken, err := f.has(name); !taken {
			return name, err
		}
	}
}

// finishDiscard moves our files aside, if a marker says that they are void.
func (f folder) finishDiscard() (marked bool, err error) {
	names, err := f.List()
	i := slices.IndexFunc(names, func(name string) bool {
		first, number, _ := strings.Cut(name, "-")
		return first == discardMarker && strings.Trim(number, "0123456789") == ""
	})
	if i < 0 {
		return false, err
	}
	_, number, _ := strings.Cut(names[i], "-")
	aside := f.sub(damagedDir).sub(number)
	if err := errors.Join(aside.makeDirs(), f.sub(damagedDir).Sync(), f.Sync()); err != nil {
		return true, err
	}
	for _, part := range []string{logDir, stateDir} {
		from, to := f.sub(part), aside.sub(part)
		err := from.eachOfOurs(func(name string) error { return f.fs.Rename(from.join(name), to.join(name)) })
		if err := errors.Join(err, to.Sync()); err != nil {
			return true, err
		}
	}
	if err := f.Remove(names[i]); err != nil {
		return true, err
	}
	return true, f.Sync()
}

// keepIn durably gives a file, if it is there, a second name in another folder. It takes no space
// until the first name is gone.
func (f folder) keepIn(to folder, name string) error {
	if there, err := f.has(name); !there {
		return err
	}
	if err := f.fs.MkdirAll(to.path, 0o700); err != nil {
		return err
	}
	kept, err := to.unusedName(name + "~")
	if err != nil {
		return err
	}
	if err := vfs.LinkOrCopy(f.fs, f.join(name), to.join(kept)); err != nil {
		return fmt.Errorf("keep %s: %w", name, err)
	}
	return errors.Join(to.Sync(), to.sub("..").Sync(), to.sub("../..").Sync())
}

// Kept says what there is under damaged/.
type Kept struct {
	Originals bool // Of files that were repaired.
	SetAside  bool // A whole log and state.
}

// Kept returns what damaged/ held at Open.
func (d *Disk) Kept() Kept { return d.kept }

// noteKept looks under damaged/ after an opening. If the log shows that the folder has no group, then what
// this opening has put there holds no record, as when a power cut tore a first start. That is deleted at once,
// or it would pass for a cluster's data.
func (d *Disk) noteKept(before Kept) (err error) {
	if d.kept, err = d.folder.findKept(); err != nil || d.kept == before {
		return err
	}
	noGroups := !d.newLog && len(d.Log.Damage()) == 0 && len(d.Log.Groups()) == 0
	if before != (Kept{}) || !noGroups {
		return nil
	}
	d.kept = Kept{}
	return d.DeleteKept()
}

// DeleteKept empties damaged/ of our files. It must wait until the node's replicas are whole again,
// but no longer: the files hold payloads that may since have been erased. LANE.
func (d *Disk) DeleteKept() error {
	if d.folder == nil {
		return nil
	}
	return d.folder.sub(damagedDir).walk(func(f folder, _ []string) error {
		if err := f.eachOfOurs(f.Remove); err != nil {
			return err
		}
		if left, err := f.List(); err != nil || len(left) > 0 {
			return err
		}
		return f.fs.Remove(f.path)
	})
}

func (f folder) findKept() (kept Kept, err error) {
	aside := f.sub(damagedDir)
	err = aside.walk(func(in folder, names []string) error {
		if slices.ContainsFunc(names, ourFile.MatchString) {
			kept.Originals = kept.Originals || in == aside.sub(originalsDir)
			kept.SetAside = kept.SetAside || in != aside.sub(originalsDir)
		}
		return nil
	})
	return kept, err
}

// walk visits the folders that we make under damaged/, the inner ones first.
func (f folder) walk(visit func(f folder, names []string) error) error {
	names, err := f.List()
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for _, name := range names {
		if ourFolder.MatchString(name) {
			if err := f.sub(name).walk(visit); err != nil {
				return err
			}
		}
	}
	return visit(f, names)
}
