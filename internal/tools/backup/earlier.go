package backup

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
)

// A backup can keep its earlier states. Each is an old manifest, and so costs only the files that have been merged or erased since.

// statesPerPeriod bounds the manifest's size, whatever the period.
const statesPerPeriod = 30

// The partitions' times are this close, unless one is down. The backup's time then stands still, while the others' writes are saved.
const usualSpread = 4 * saveEvery

// A State is a manifest as it was at a time. It lists no states itself, and is signed like any other.
type State struct {
	Time     time.Time `json:"time"`
	Manifest File      `json:"manifest"`
}

// states is what a Folder has learnt of them, beside its manifest's list.
type states struct {
	keep  time.Duration
	needs map[string]map[string]bool // The files of each, by the name of its own.
	// The next manifest lists the first of these, and drops the second.
	unlisted []State
	damaged  map[string]error
}

// isState reports that a state's file has been copied over the manifest. Any other that keeps states lists one.
func (m Manifest) isState() bool { return m.KeepMs > 0 && len(m.Earlier) == 0 }

// Keep sets the period for which earlier states stay. It comes before Copy, and lasts for later runs. Zero keeps none.
func (f *Folder) Keep(period time.Duration) { f.states.keep = period }

// States returns the earlier states, the oldest first.
func (f *Folder) States() []State {
	all := slices.Concat(f.Manifest().Earlier, f.states.unlisted)
	slices.SortFunc(all, func(a, b State) int { return a.Time.Compare(b.Time) })
	return slices.DeleteFunc(all, func(s State) bool { return f.states.damaged[s.Manifest.Name] != nil })
}

// DamagedStates says why a folder that is open for writing is about to drop some states.
func (f *Folder) DamagedStates() []error { return slices.Collect(maps.Values(f.states.damaged)) }

// CheckState reads a state's own file, and not those that it lists.
func (f *Folder) CheckState(state State) error {
	_, err := f.readState(state)
	return err
}

// Rewind has a folder that is open for reading show its latest state that is not after a time.
// It reports whether the manifest's signature covers that state. If not, Verify it again.
func (f *Folder) Rewind(to time.Time) (covered bool, err error) {
	m := f.Manifest()
	oldest := m.Time
	for _, state := range slices.Backward(f.States()) {
		if m.endsBy(to) && !state.Time.After(m.Time) {
			break
		}
		if oldest = state.Time; oldest.After(to) {
			continue
		}
		if earlier, err := f.readState(state); err != nil || earlier.endsBy(to) {
			f.manifest.Store(&earlier)
			return state.Manifest.Digest != digest{}, err
		}
	}
	switch {
	case m.endsBy(to):
		return true, nil
	case !oldest.After(to):
		return false, fmt.Errorf("%s has no state without writes from after that time; give a later one, or leave --at out", f.store)
	}
	return false, fmt.Errorf("%s has no state that old; its oldest is of %s", f.store, oldest.Format(time.RFC3339Nano))
}

// endsBy reports whether a manifest has no writes from well after a time.
func (m Manifest) endsBy(t time.Time) bool {
	return !m.Time.After(t) && !slices.ContainsFunc(m.Partitions, func(p Partition) bool { return p.Time.Sub(t) > usualSpread })
}

func (f *Folder) readState(state State) (Manifest, error) {
	data, err := f.readWhole(state.Manifest)
	if err != nil {
		return Manifest{}, err
	}
	return parseManifest(data)
}

// readStates learns which files the earlier states need. One that is damaged must not stop the backup.
func (f *Folder) readStates() error {
	f.states.keep = f.Manifest().keep()
	for _, state := range f.Manifest().Earlier {
		switch earlier, err := f.readState(state); {
		case errors.Is(err, ErrDamaged):
			f.states.damaged[state.Manifest.Name] = fmt.Errorf("the state of %s is dropped: %w", state.Time.Format(time.RFC3339Nano), err)
		case err != nil:
			return err
		default:
			f.states.needs[state.Manifest.Name] = earlier.names()
		}
	}
	return nil
}

// findUnlistedStates looks among a store's files for the states that the manifest cannot have dropped: all of them if
// it is a state itself, and otherwise those that are later than it.
func (f *Folder) findUnlistedStates(sizes map[string]int64) error {
	m := f.Manifest()
	listed := m.names()
	for name, size := range sizes {
		if listed[name] || !strings.HasSuffix(name, ".state") || !numberedName.MatchString(name) {
			continue
		}
		data, err := f.readAll(File{Name: name, Size: size})
		if err != nil && m.isState() {
			return err
		}
		state, err := parseManifest(data)
		if err == nil && state.Cluster == m.Cluster && (m.isState() || state.Time.After(m.Time)) {
			file := File{Name: name, Size: size, Checksum: number(xxhash.Sum64(data))}
			f.states.unlisted, f.states.needs[name] = append(f.states.unlisted, State{state.Time, file}), state.names()
		}
	}
	return nil
}

func (f *Folder) readAll(listed File) ([]byte, error) {
	file, err := f.store.open(listed)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.NewSectionReader(file, 0, listed.Size))
}

// keepStates drops the states whose period has passed, and adds the manifest's own if one is due. It goes by
// the backup's time, so nothing expires while the backup is stale.
func (f *Folder) keepStates(m *Manifest) error {
	keep := f.states.keep
	m.KeepMs = keep.Milliseconds()
	m.Earlier = slices.DeleteFunc(m.Earlier, func(s State) bool { return keep == 0 || m.Time.Sub(s.Time) > keep })
	if keep == 0 {
		return nil
	}
	spacing := keep / statesPerPeriod
	if n := len(m.Earlier); n > 0 {
		last := m.Earlier[n-1].Time
		awaitsBetter := !m.endsBy(m.Time) && m.Time.Sub(last) < 2*spacing // A backup that always lags must keep some.
		if awaitsBetter || !m.Time.Truncate(spacing).After(last) {
			return nil
		}
	}
	alone := *m
	alone.Earlier = nil
	_, data, err := f.seal(alone)
	if err != nil {
		return err
	}
	file, err := f.writeWhole("state", data)
	m.Earlier, f.states.needs[file.Name] = append(m.Earlier, State{m.Time, file}), alone.names()
	return err
}

// needed returns the files of a manifest and of its earlier states.
func (f *Folder) needed(m Manifest) map[string]bool {
	names := m.names()
	for _, state := range m.Earlier {
		maps.Copy(names, f.states.needs[state.Manifest.Name])
	}
	return names
}

// withStates returns the manifest with the states that the next one will list.
func (f *Folder) withStates() Manifest {
	m := f.Manifest()
	m.Earlier = f.States()
	return m
}
