package storage_test

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"intentledger/internal/server/storage"
	"intentledger/internal/server/storage/memdisk"
)

// putSecrets stores records under a prefix: half small enough for a table, and half for a blob file.
func putSecrets(g *storage.GroupState, prefix, secret string, count int) error {
	var pairs []string
	for i := range count {
		pairs = append(pairs, fmt.Sprint(prefix, i), strings.Repeat(secret, 1+i%2*100))
	}
	return put(g, 1, pairs...)
}

func erase(g *storage.GroupState, prefix string) error {
	b := g.NewBatch()
	b.Erase([]byte(prefix), []byte(prefix+"\xff"))
	return g.Write(b, mark(1))
}

func filesWith(t *testing.T, dir, text string) (names []string) {
	must(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		if strings.Contains(string(data), text) {
			names = append(names, entry.Name())
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}))
	return names
}

func await(t *testing.T, erased func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !erased(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the round of erasure does not end")
		}
	}
}

// settleErasure runs a whole round, after which the state has no record of a debt.
func settleErasure(t *testing.T, d *storage.Disk) {
	await(t, d.State.Erasure.Begin(0))
	must(t, d.State.Erasure.Finish())
}

func TestErasureLeavesADeletedValueInNoFile(t *testing.T) {
	t.Parallel()
	for name, remove := range map[string]func(*testing.T, *storage.Disk) error{
		"a few records": func(_ *testing.T, d *storage.Disk) error {
			g := d.State.Group(1)
			return errors.Join(putSecrets(g, "gone", "passport", 6), d.State.Flush(), erase(g, "gone"))
		},
		"more than are named one by one": func(_ *testing.T, d *storage.Disk) error {
			g := d.State.Group(1)
			return errors.Join(putSecrets(g, "gone", "passport", 9000), d.State.Flush(), erase(g, "gone"))
		},
		"a dropped group": func(_ *testing.T, d *storage.Disk) error {
			return errors.Join(putSecrets(d.State.Group(2), "gone", "passport", 6), d.State.Flush(), d.State.Drop(2))
		},
		// The values and their deletions then share a table, which nothing makes Pebble rewrite.
		"kept for a snapshot through an earlier compaction": func(t *testing.T, d *storage.Disk) error {
			g := d.State.Group(1)
			must(t, putSecrets(g, "gone", "passport", 6))
			export := g.Export()
			must(t, erase(g, "gone"))
			must(t, storage.CompactAll(d))
			return export.Close()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := realDir(t)
			d := openReal(t, dir)
			g := d.State.Group(1)
			must(t, putSecrets(g, "kept", "itinerary", 5000))
			want := records(g)
			must(t, remove(t, d))
			g.Get([]byte("kept1")) // Its iterator is kept, and holds the files.
			if len(filesWith(t, dir, "passport")) == 0 {
				t.Fatal("there is nothing to erase")
			}
			await(t, d.State.Erasure.Begin(0))
			same(t, filesWith(t, dir, "passport"), []string(nil))
			same(t, records(g), want)
			must(t, d.Close())
		})
	}
}

func TestErasureOutwaitsASnapshotThatShowsTheValue(t *testing.T) {
	t.Parallel()
	dir := realDir(t)
	d := openReal(t, dir)
	g := d.State.Group(1)
	must(t, errors.Join(putSecrets(g, "gone", "passport", 6), putSecrets(g, "kept", "itinerary", 100), d.State.Flush()))
	earlier := g.Export()
	must(t, erase(g, "gone"))
	erased := d.State.Erasure.Begin(0)
	later := g.Export()
	time.Sleep(300 * time.Millisecond)
	value, err := earlier.Get([]byte("gone0"))
	if erased() || err != nil || string(value) != "passport" {
		t.Fatalf("with a snapshot open, erased is %v, and it reads %q, %v", erased(), value, err)
	}
	must(t, earlier.Close())
	await(t, erased)
	same(t, filesWith(t, dir, "passport"), []string(nil))
	must(t, errors.Join(later.Close(), d.Close()))
}

func TestErasureBesideWritesChangesNoRecord(t *testing.T) {
	t.Parallel()
	dir := realDir(t)
	d := openReal(t, dir)
	g, want := d.State.Group(1), map[string]string{}
	for round := range 5 {
		secret := fmt.Sprint("passport", round)
		must(t, errors.Join(putSecrets(g, "gone", secret, 50), d.State.Flush(), erase(g, "gone")))
		erased, writes := d.State.Erasure.Begin(0), 0
		await(t, func() bool {
			writes++
			// A snapshot makes every table one that erasure must write a key into.
			export := g.Export()
			batch := map[string]string{"a": fmt.Sprint(writes), fmt.Sprint("k", writes%20): strings.Repeat("v", 300+writes)}
			for key, value := range batch {
				same(t, string(g.Get([]byte(key))), want[key])
				must(t, put(g, 1, key, value))
			}
			maps.Copy(want, batch)
			must(t, errors.Join(d.State.Flush(), export.Close()))
			return erased()
		})
		same(t, filesWith(t, dir, secret), []string(nil))
		same(t, records(g), want)
	}
	must(t, d.Close())
}

func TestCloseEndsARoundOfErasure(t *testing.T) {
	t.Parallel()
	dir := realDir(t)
	d := openReal(t, dir)
	g := d.State.Group(1)
	must(t, errors.Join(putSecrets(g, "gone", "passport", 6), d.State.Flush()))
	g.Export()
	must(t, erase(g, "gone"))
	erased := d.State.Erasure.Begin(time.Hour)
	must(t, d.Close())
	same(t, erased(), false)

	d = openReal(t, dir)
	_, owed := d.State.Erasure.Advance(5000)
	same(t, owed, true)
	await(t, d.State.Erasure.Begin(0))
	same(t, filesWith(t, dir, "passport"), []string(nil))
	must(t, d.Close())
}

func TestADebtOfErasureLastsUntilARoundCoversIt(t *testing.T) {
	m := memdisk.New(1)
	d := openMem(t, m)
	wantAge := func(unixMs int64, want time.Duration) {
		t.Helper()
		age, owed := d.State.Erasure.Advance(unixMs)
		same(t, []any{age, owed}, []any{want, want > 0})
	}
	restart := func() {
		must(t, d.State.Flush())
		m.Reboot(newRand(1))
		d = openMem(t, m)
	}
	g := d.State.Group(1)
	b := g.NewBatch()
	b.Delete([]byte("a"))
	must(t, errors.Join(put(g, 1, "a", "b"), g.Write(b, mark(2))))
	wantAge(1000, 0)

	must(t, erase(g, "a"))
	wantAge(2000, time.Second)
	d.State.Erasure.Begin(0)
	restart()
	wantAge(3000, 2*time.Second)

	d.State.Erasure.Begin(0)
	must(t, erase(d.State.Group(1), "b"))
	wantAge(4000, 3*time.Second)
	must(t, d.State.Erasure.Finish())
	wantAge(5000, 2*time.Second)
	restart()
	wantAge(6000, 3*time.Second)

	d.State.Erasure.Begin(0)
	must(t, d.State.Erasure.Finish())
	restart()
	wantAge(7000, 0)
}
