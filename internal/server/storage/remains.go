package storage

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"intentledger/internal/common/dirlock"
)

// Remains are a log and a state as they lie in a stopped node's folder, however damaged. Reading them changes nothing there.
// They give all that can be read, with no promise that it is complete or current.
type Remains struct {
	Path     string
	SetAside bool // A node has moved them under damaged/.
	// ClockRecord is as in State, once ReadState has returned.
	ClockRecord []byte

	dir folder
}

// FindRemains returns a data folder's own log and state, and then those that were set aside. The folder stays locked until unlock.
func FindRemains(dir string) (all []*Remains, unlock func() error, err error) {
	lock, err := os.Open(dir)
	if err != nil {
		return nil, nil, err
	}
	f := folder{&zeroingFS{FS: systemFS()}, dir}
	if err = dirlock.Lock(lock, dirlock.Shared); errors.Is(err, dirlock.ErrHeld) {
		err = errors.New("a node is running on it; stop that first")
	}
	if err == nil {
		all, err = f.findRemains()
	}
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("data folder %s: %w", dir, err), lock.Close())
	}
	return all, lock.Close, nil
}

func (f folder) findRemains() (all []*Remains, err error) {
	names, err := f.List()
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, formatPrefix) }) {
		return nil, errors.New("it is not an intentledger data folder")
	}
	if err := f.claim(); err != nil { // It only checks the format of a folder that has one.
		return nil, err
	}
	all = []*Remains{{Path: f.path, dir: f}}
	err = f.sub(damagedDir).walk(func(in folder, names []string) error {
		if slices.Contains(names, stateDir) {
			all = append(all, &Remains{Path: in.path, SetAside: true, dir: in})
		}
		return nil
	})
	return all, err
}

// ReadLog returns the log, which may only be read.
func (r *Remains) ReadLog() (_ *Log, closeLog func() error, err error) {
	dir := r.dir.sub(logDir)
	l := newLog(Parts{Dir: unchangedDir{dir}, Witness: &Witness{}, Random: random}, Options{}.withDefaults())
	if _, err := l.recover(); err != nil {
		return nil, nil, errors.Join(classify(err), l.close())
	}
	return l, l.close, nil
}

// MayLackItsEnd reports that the log's last frames are bad or missing. With no witness, a torn write cannot be told from that.
func (l *Log) MayLackItsEnd() bool { return l.LostRecords() || l.endsEarly }

// unchangedDir drops the writes with which a recovery makes a log ready to go on.
type unchangedDir struct{ folder }

func (unchangedDir) Rename(_, _ string) error { return nil }
func (unchangedDir) Remove(string) error      { return nil }
func (unchangedDir) Sync() error              { return nil }

func (d unchangedDir) Open(name string) (File, error) {
	file, err := d.fs.Open(d.join(name))
	if err != nil {
		return nil, err
	}
	return unchangedFile{realFile{file}}, nil
}

type unchangedFile struct{ realFile }

func (unchangedFile) WriteAt(b []byte, _ int64) (int, error) { return len(b), nil }
func (unchangedFile) Sync() error                            { return nil }
