package backup

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"intentledger/internal/common/release"
	"intentledger/internal/server/facts"
	"intentledger/internal/server/ledger"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newFolder returns a finished backup of two partitions with no tasks.
func newFolder(t *testing.T) *Folder {
	f, err := Create(t.TempDir())
	must(t, err)
	t.Cleanup(f.Close)
	catalog, err := f.writeCatalog([]byte{0x0a, 0}) // One provider.
	must(t, err)
	must(t, f.update(func(m *Manifest) {
		halves := []Partition{{ID: 1, Range: Range{0, math.MaxInt64}}, {ID: 2, Range: Range{math.MaxInt64 + 1, math.MaxUint64}}}
		*m = Manifest{Format: format, Cluster: "c", Level: release.Level, Time: stamp(time.Now()), Catalog: catalog, Partitions: halves}
	}))
	return f
}

func addFile(t *testing.T, f *Folder, changes ...facts.Change) {
	t.Helper()
	var sortable []change
	for _, c := range changes {
		sortable = append(sortable, hashed(c))
	}
	files, err := f.writeSorted(sortable, allTasks)
	must(t, err)
	must(t, f.update(func(m *Manifest) { m.Files = append(m.Files, files...) }))
}

func histories(t *testing.T, f *Folder) map[ledger.Key]string {
	t.Helper()
	all := map[ledger.Key]string{}
	for _, p := range f.Manifest().Partitions {
		must(t, f.each(p.Range, func(c change) error {
			if c.Offset != uint64(len(all[keyOf(c.Change)])) {
				return fmt.Errorf("%q goes on at %d, after %d bytes", c.Task, c.Offset, len(all[keyOf(c.Change)]))
			}
			all[keyOf(c.Change)] += string(c.Facts)
			return nil
		}))
	}
	return all
}

func TestFilesGiveEachHistoryWholeHoweverTheyOverlapAndAreMerged(t *testing.T) {
	t.Parallel()
	const tombstone = "\xffgone"
	f, rng := newFolder(t), rand.New(rand.NewPCG(1, 2))
	want := map[ledger.Key]string{}
	for round := range 150 {
		must(t, f.update(func(m *Manifest) { m.Level = min(release.Level-1+uint32(round/50), release.Level) })) // The first files list no tasks.
		var changes []facts.Change
		for range 20 {
			// Two namespaces share each name, and so each hash.
			task := ledger.Key{Namespace: fmt.Sprint("ns", rng.IntN(2)), Name: fmt.Sprint("task-", rng.IntN(100))}
			c := facts.Change{Namespace: task.Namespace, Task: task.Name}
			switch history := want[task]; {
			case history == tombstone:
				continue
			case rng.IntN(100) == 0:
				c.Offset, c.Facts, want[task] = uint64(len(history)), []byte(tombstone), tombstone
			default:
				want[task] += strings.Repeat(string(rune('a'+rng.IntN(26))), 1+rng.IntN(4000))
				c.Offset = uint64(len(history) - rng.IntN(2)*rng.IntN(len(history)+1)) // Half repeat some old bytes.
				c.Facts = []byte(want[task][c.Offset:])
			}
			changes = append(changes, c)
		}
		addFile(t, f, changes...)
		if round%3 == 0 {
			must(t, f.mergeDue(t.Context()))
		}
		if round%25 == 7 {
			must(t, f.erase(t.Context()))
			for _, file := range f.Manifest().Files {
				opened, err := f.store.open(file)
				must(t, err)
				r := &fileReader{file: opened, listed: file, within: allTasks}
				must(t, r.start())
				for c, err := r.next(); err == nil; c, err = r.next() {
					if want[keyOf(c.Change)] == tombstone && string(c.Facts) != tombstone {
						t.Fatalf("after round %d, %s holds payloads of %q", round, file.Name, c.Task)
					}
				}
				must(t, r.file.Close())
			}
		}
		if round%10 == 9 && !maps.Equal(histories(t, f), want) {
			t.Fatalf("after round %d the histories differ", round)
		}
	}
	must(t, f.mergeDue(t.Context()))
	entries, err := os.ReadDir(f.path(""))
	must(t, err)
	if len(entries) > 3*mergeAtLeast {
		t.Fatalf("150 files were merged into %d", len(entries))
	}
}

func TestAnErasureRewritesOnlyTheFilesThatHoldTheTask(t *testing.T) {
	t.Parallel()
	f := newFolder(t)
	old, _ := begun("old", "hotel")
	young, _ := begun("young", "hotel")
	addFile(t, f, old)
	addFile(t, f, young)
	addFile(t, f, facts.Change{Namespace: old.Namespace, Task: old.Task, Facts: []byte("\xffgone")})
	want := markErased(slices.Clone(f.Manifest().Files[1:]))
	if must(t, f.erase(t.Context())); !slices.Equal(f.Manifest().Files, want) {
		t.Errorf("the files are %v, not %v", f.Manifest().Files, want)
	}
}

func check(t *testing.T, path string) error {
	f, err := Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	return f.Check(t.Context(), &Progress{})
}

func TestEveryFlippedBitIsNoticed(t *testing.T) {
	t.Parallel()
	f := newFolder(t)
	a, _ := begun("a", "hotel")
	b, _ := begun("b", "hotel")
	addFile(t, f, a, b)
	dir := f.path("")
	f.Close()
	must(t, check(t, dir))
	for _, name := range []string{manifestName, f.Manifest().Catalog.Name, f.Manifest().Files[0].Name} {
		data, err := os.ReadFile(f.path(name))
		must(t, err)
		file, err := os.OpenFile(f.path(name), os.O_WRONLY, 0)
		must(t, err)
		for bit := range 8 * len(data) {
			data[bit/8] ^= 1 << (bit % 8)
			_, err := file.WriteAt(data, 0)
			must(t, err)
			if err := check(t, dir); err == nil || !strings.Contains(err.Error(), name) {
				t.Fatalf("bit %d of %s is flipped, and the check says: %v", bit, name, err)
			}
			data[bit/8] ^= 1 << (bit % 8)
		}
		_, err = file.WriteAt(data, 0)
		must(t, errors.Join(err, file.Close()))
	}
}

func TestAnUnfinishedFirstBackupCannotBeRestored(t *testing.T) {
	f := newFolder(t)
	must(t, f.update(func(m *Manifest) { m.Time = time.Time{} }))
	f.Close()
	if err := check(t, f.path("")); err == nil || !strings.Contains(err.Error(), "never finished") {
		t.Fatal(err)
	}
}

func TestABackupOfALaterLevelIsRefused(t *testing.T) {
	f := newFolder(t)
	must(t, f.update(func(m *Manifest) { m.Level = 1000 }))
	f.Close()
	if err := check(t, f.path("")); err == nil || !strings.Contains(err.Error(), "use a later release") {
		t.Fatal(err)
	}
}

func TestWhatAKilledBackupLeftIsRemoved(t *testing.T) {
	f := newFolder(t)
	w, err := f.newFile(allTasks)
	must(t, err)
	defer w.discard()
	must(t, os.WriteFile(f.path("notes.txt"), nil, 0o600))
	f.Close()
	f, err = Create(f.path(""))
	must(t, err)
	defer f.Close()
	_, leftover := os.Stat(f.path(w.listed.Name))
	_, notes := os.Stat(f.path("notes.txt"))
	if leftover == nil || notes != nil {
		t.Fatalf("the leftover: %v; the operator's notes: %v", leftover, notes)
	}
}

func TestNothingIsRemovedUntilTheManifestsNameIsSynced(t *testing.T) {
	f := newFolder(t)
	w, err := f.newFile(allTasks)
	must(t, err)
	defer w.discard()
	f.Close() // Its sync now fails.
	err = f.removeAllUnlisted()
	if _, gone := os.Stat(f.path(w.listed.Name)); err == nil || gone != nil {
		t.Fatalf("the removal: %v; the file: %v", err, gone)
	}
}

func TestTheManifestCanBeReadWhileTheNextOneHangs(t *testing.T) {
	f := newFolder(t)
	must(t, f.update(func(*Manifest) {
		read := make(chan Manifest, 1)
		go func() { read <- f.Manifest() }()
		select {
		case <-read:
		case <-time.After(time.Minute):
			t.Error("it waits for the update")
		}
	}))
}

// Until the level has risen, the operator may go back to the last release, which must read the backup.
func TestAFileIsOfItsClustersLevel(t *testing.T) {
	f := newFolder(t)
	must(t, f.update(func(m *Manifest) { m.Level = release.Level - 1 }))
	task, _ := begun("trip", "hotel")
	addFile(t, f, task)
	data, err := os.ReadFile(f.path(f.Manifest().Files[0].Name))
	must(t, err)
	if level := facts.LevelOf(data); level != release.Level-1 {
		t.Errorf("its first block is of level %d", level)
	}
}
