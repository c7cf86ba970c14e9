package backup

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// A backup can keep its earlier states. Each is an old manifest, and so costs only the files that have been merged or erased since.

// statesPerPeriod bounds the manifest's size, whatever the period.
const statesPerPeriod = 30

// A State is a manifest as it was at a time. It lists no states itself, and is signed like any other.
type State struct {
	Time     time.Time `json:"time"`
	Manifest File      `json:"manifest"`
}

// Keep sets the period for which earlier states stay. It comes before Copy, and lasts for later runs. Zero keeps none.
func (f *Folder) Keep(period time.Duration) { f.keep = period }

// Rewind has a folder that is open for reading show its latest state that is not after a time.
func (f *Folder) Rewind(to time.Time) error {
	m := f.Manifest()
	if !m.Time.After(to) {
		return nil
	}
	oldest := m.Time
	for _, state := range slices.Backward(m.Earlier) {
		if oldest = state.Time; !oldest.After(to) {
			earlier, err := f.readState(state)
			f.manifest.Store(&earlier)
			return err
		}
	}
	return fmt.Errorf("%s has no state that old; its oldest is of %s", f.store, oldest.Format(time.RFC3339Nano))
}

func (f *Folder) readState(state State) (Manifest, error) {
	data, err := f.readWhole(state.Manifest)
	if err != nil {
		return Manifest{}, err
	}
	return parseManifest(data)
}

// readStates learns which files the earlier states need.
func (f *Folder) readStates() error {
	f.keep = f.Manifest().keep()
	for _, state := range f.Manifest().Earlier {
		earlier, err := f.readState(state)
		if err != nil {
			return err
		}
		f.stateNeeds[state.Manifest.Name] = earlier.names()
	}
	return nil
}

// keepStates drops the states whose period has passed, and adds the manifest's own if one is due. It goes by
// the backup's time, so nothing expires while the backup is stale.
func (f *Folder) keepStates(m *Manifest) error {
	m.KeepMs = f.keep.Milliseconds()
	m.Earlier = slices.DeleteFunc(m.Earlier, func(s State) bool { return f.keep == 0 || m.Time.Sub(s.Time) > f.keep })
	if f.keep == 0 {
		return nil
	}
	spacing := f.keep / statesPerPeriod
	if n := len(m.Earlier); n > 0 && !m.Time.Truncate(spacing).After(m.Earlier[n-1].Time) {
		return nil
	}
	alone := *m
	alone.Earlier = nil
	_, data, err := f.seal(alone)
	if err != nil {
		return err
	}
	file, err := f.writeWhole("state", data)
	m.Earlier, f.stateNeeds[file.Name] = append(m.Earlier, State{m.Time, file}), alone.names()
	return err
}

// needed returns the files of a manifest and of its earlier states.
func (f *Folder) needed(m Manifest) map[string]bool {
	names := m.names()
	for _, state := range m.Earlier {
		maps.Copy(names, f.stateNeeds[state.Manifest.Name])
	}
	return names
}
