package backup

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"
	"time"
)

func TestAFolderKeepsThirtyStatesAndOnlyTheirFiles(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	f, began := newFolder(t), time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	f.Keep(30 * day)
	for half := range 80 {
		task, _ := begun(fmt.Sprint("trip-", half), "hotel")
		addFile(t, f, task)
		must(t, f.mergeDue(t.Context()))
		must(t, f.update(func(m *Manifest) { m.Time = began.Add(time.Duration(half) * day / 2) }))
	}
	f.Close()
	f, err := Create(f.path("")) // It must not take the states' files for leftovers.
	must(t, err)
	m, needed := f.Manifest(), f.needed(f.Manifest())
	found, err := f.store.list()
	must(t, err)
	if f.Close(); len(m.Earlier) != 30 || len(found) != len(needed)+1 {
		t.Fatalf("%d states need %d files, and there are %v", len(m.Earlier), len(needed), slices.Sorted(maps.Keys(found)))
	}

	f, err = Open(f.path(""))
	must(t, err)
	_, err = f.Rewind(began.Add(10*day + time.Hour))
	must(t, err)
	if f.Close(); len(histories(t, f)) != 21 {
		t.Errorf("the state of the tenth day has %d tasks", len(histories(t, f)))
	}
	must(t, os.Rename(f.path(m.Earlier[0].Manifest.Name), f.path(manifestName)))
	must(t, check(t, f.path("")))
}

func TestABucketsFileStaysForItsReadersAndUntilTheRunIsTheWriter(t *testing.T) {
	s := newBucketStore(t.Context(), nil)
	must(t, s.remove("young", "old", "open"))
	s.dropped["old"], s.dropped["open"] = time.Now().Add(-2*readersGet), time.Now().Add(-2*readersGet)
	file, err := s.open(File{Name: "open"})
	must(t, err)
	wantDue := func(all bool, want ...string) {
		t.Helper()
		if due := s.due(all); !slices.Equal(slices.Sorted(slices.Values(due)), want) {
			t.Errorf("%v are due, not %v", due, want)
		}
	}
	wantDue(true)
	s.writer.Store(true)
	wantDue(false, "old")
	wantDue(true, "old", "young")
	must(t, file.Close())
	wantDue(true, "old", "open", "young")
}

// While one partition is down the backup's time stands still, and the others' writes are saved.
func TestRewindPassesOverAManifestWithLaterWrites(t *testing.T) {
	f, began := newFolder(t), time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	f.Keep(time.Hour)
	must(t, f.update(func(m *Manifest) { m.Time = began }))
	task, _ := begun("trip", "hotel")
	addFile(t, f, task)
	must(t, f.update(func(m *Manifest) { m.Partitions[0].Time = began.Add(time.Minute) }))
	_, err := f.Rewind(began.Add(10 * time.Second))
	if must(t, err); len(histories(t, f)) != 0 {
		t.Error("it has a task that may be from after that time")
	}
}

func TestNoStateIsKeptOrTakenWhosePartitionsAreFarApart(t *testing.T) {
	f, began := newFolder(t), time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	f.Keep(30 * time.Minute)
	must(t, f.update(func(m *Manifest) { m.Time = began }))
	task, _ := begun("trip", "hotel")
	addFile(t, f, task)
	must(t, f.update(func(m *Manifest) { m.Time, m.Partitions[0].Time = began.Add(time.Minute), began.Add(2*time.Minute) }))
	if len(f.States()) != 1 {
		t.Errorf("the states are %v", f.States())
	}

	alone := f.Manifest() // 0.9.0 kept such states.
	alone.Earlier = nil
	_, data, err := f.seal(alone)
	must(t, err)
	file, err := f.writeWhole("state", data)
	must(t, err)
	must(t, f.update(func(m *Manifest) { m.Earlier = append(m.Earlier, State{m.Time, file}) }))
	_, err = f.Rewind(began.Add(90 * time.Second))
	if must(t, err); len(histories(t, f)) != 0 {
		t.Error("it has a task that may be from after that time")
	}
}
