package backup

import (
	"maps"
	"slices"
	"strconv"
	"strings"
)

// leftovers are files that no manifest lists, and that may be removed only once this run has written a later one.
// That write shows that no other run has taken the backup over since they were found.
type leftovers struct {
	names []string
	// awaitTime is set if the manifest may not be the newest or whole. They may then be all that is left of
	// later writes, and stay until the backup has caught up with its cluster.
	awaitTime bool
}

// take returns those that are due, now that a manifest which needs some files has been written.
func (l *leftovers) take(needed map[string]bool, timeMoved bool) (due []string) {
	if l.awaitTime && !timeMoved {
		return nil
	}
	due = slices.DeleteFunc(l.names, func(name string) bool { return needed[name] })
	*l = leftovers{}
	return due
}

// unlisted returns those of a store's files that a backup has written, and that neither the manifest nor a state needs.
func (f *Folder) unlisted(sizes map[string]int64) []string {
	needed := f.needed(f.withStates())
	return slices.DeleteFunc(slices.Collect(maps.Keys(sizes)), func(name string) bool { return needed[name] || !numberedName.MatchString(name) })
}

// clearAway deals with what earlier runs have left, before this one writes, and finds the last number in use.
func (f *Folder) clearAway(sizes map[string]int64) error {
	for _, name := range slices.AppendSeq(slices.Collect(maps.Keys(sizes)), maps.Keys(f.needed(f.Manifest()))) {
		if parts := numberedName.FindStringSubmatch(name); parts != nil {
			n, _ := strconv.ParseUint(parts[1], 10, 64) // Twelve digits always fit.
			f.lastNumber.Store(max(f.lastNumber.Load(), n))
		}
	}
	if f.Manifest().isState() || len(f.states.unlisted) > 0 || len(f.states.damaged) > 0 {
		f.leftovers = leftovers{f.unlisted(sizes), true}
		return nil
	}
	return f.store.remove(f.unlisted(sizes)...)
}

// noteOtherRuns finds what a run has written to a bucket after this one took over. That may hold tasks that have been erased since.
func (f *Folder) noteOtherRuns(sizes map[string]int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, name := range f.unlisted(sizes) {
		// Every name in a local folder has the empty run. This run's own may be about to be listed.
		if !strings.Contains(name, f.store.run()) && !slices.Contains(f.leftovers.names, name) {
			f.leftovers.names = append(f.leftovers.names, name)
		}
	}
}

func (f *Folder) removeAllUnlisted() error {
	sizes, err := f.store.list()
	if err != nil {
		return err
	}
	return f.store.remove(f.unlisted(sizes)...)
}

// discard removes files that no manifest has listed. What it fails to remove, the next backup does.
func (f *Folder) discard(files []File) {
	_ = f.store.remove(slices.Collect(maps.Keys(Manifest{Files: files}.names()))...)
}
