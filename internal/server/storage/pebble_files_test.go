package storage

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestDamageEndsTheCompactionThatIsUnderWay(t *testing.T) {
	var compacting atomic.Pointer[pebbleKV]
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if kv := compacting.Load(); kv != nil && op.Kind == errorfs.OpFileWrite && isTable(op.Path) {
			kv.fail(damaged("as the scrub has found"))
		}
		return nil
	}))
	d, err := OpenOn(fs, "data", Options{})
	check(t, err)
	kv := d.State.files.pebbleKV
	for round := range 2 { // Tables that overlap cannot just be moved.
		batch := kv.NewBatch()
		for i := range 20_000 {
			batch.Put(fmt.Append(nil, "key", i), fmt.Append(nil, round, rand.Text(), rand.Text(), rand.Text()))
		}
		check(t, errors.Join(batch.Commit(), kv.Flush()))
	}
	compacting.Store(kv)
	if CompactAll(d) == nil {
		t.Error("the compaction ran to its end")
	}
	if err := d.Close(); !errors.Is(err, ErrDamaged) {
		t.Errorf("the store closed with %v", err)
	}
	compacting.Store(nil)
	d, err = OpenOn(fs, "data", Options{})
	check(t, err)
	check(t, d.Close())
}

func TestAnOpeningDoesNotWaitForTheCompactionThatIsDue(t *testing.T) {
	var holds atomic.Bool
	released := make(chan struct{})
	mem := vfs.NewMem()
	fs := errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if holds.Load() && op.Kind == errorfs.OpCreate && isTable(op.Path) {
			select {
			case <-released:
			case <-time.After(20 * time.Second):
				t.Error("the opening waits for a compaction")
			}
		}
		return nil
	}))
	d, err := OpenOn(fs, "data", Options{})
	check(t, err)
	check(t, d.Close())
	o := pebbleOptions()
	o.FS, o.DisableAutomaticCompactions, o.Logger = mem, true, pebbleLogger{}
	db, err := pebble.Open("data/"+stateDir, o)
	check(t, err)
	for range o.L0CompactionThreshold {
		check(t, errors.Join(db.Set([]byte("z"), nil, pebble.NoSync), db.Flush()))
	}
	check(t, db.Close())

	holds.Store(true)
	d, err = OpenOn(fs, "data", Options{})
	check(t, err)
	close(released)
	for d.State.files.db.Metrics().Levels[0].Sublevels > 1 {
		time.Sleep(time.Millisecond)
	}
	check(t, d.Close())
}

// Pebble retries a flush without end, and a check of a bad block takes so long that Close would give up.
func TestADamagedBlobFileIsCheckedOnlyOnce(t *testing.T) {
	failed, fail := context.WithCancelCause(context.Background())
	defer fail(nil)
	checks := 0
	fs := &guardedFS{FS: vfs.NewMem(), failed: failed, suspect: func(_ string, damage error) error {
		checks++
		fail(damage)
		return damage
	}}
	fs.setRewriting("000001.blob") // It is missing.
	for range 3 {
		if _, err := fs.Create("000002.blob", compactionWrites); err == nil {
			t.Error("a rewrite may go on to read the file")
		}
	}
	if checks != 1 {
		t.Errorf("the file was checked %d times", checks)
	}
}
