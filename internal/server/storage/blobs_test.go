package storage_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"intentledger/internal/server/storage"
)

// mixedBlobs returns a disk whose blob files each hold values of groups 0 to 3, and group 0's.
func mixedBlobs(t *testing.T, dir string) (*storage.Disk, map[string]string) {
	d, rng := openReal(t, dir), newRand(1)
	for id := range uint32(4) {
		must(t, put(d.State.Group(id), 1, "", "small, so that a drop reads no blob"))
	}
	for flush := range 5 {
		for i := range 200 {
			must(t, put(d.State.Group(uint32(i%4)), 1, fmt.Sprint(i, "/", flush), "value"+string(randomBytes(rng, 3000))))
		}
		must(t, d.State.Flush())
	}
	return d, records(d.State.Group(0))
}

func blobFiles(t *testing.T, dir string) (paths []string, size int64) {
	paths, err := filepath.Glob(filepath.Join(dir, "state", "*.blob"))
	must(t, err)
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			size += info.Size()
		}
	}
	return paths, size
}

// dropAndWait drops all groups but 0, and waits for done or an error.
func dropAndWait(d *storage.Disk, done func() bool) error {
	if err := errors.Join(d.State.Drop(1), d.State.Drop(2), d.State.Drop(3)); err != nil {
		return err
	}
	return waitFor(d, done)
}

// waitFor waits for done, or for the state to fail.
func waitFor(d *storage.Disk, done func() bool) (err error) {
	for deadline := time.Now().Add(time.Minute); err == nil && !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			return errors.New("nothing happened")
		}
		err = d.State.Flush()
	}
	return err
}

func TestDroppedGroupsFreeTheirShareOfBlobFiles(t *testing.T) {
	t.Parallel()
	dir := realDir(t)
	d, want := mixedBlobs(t, dir)
	_, before := blobFiles(t, dir)
	must(t, dropAndWait(d, func() bool { _, size := blobFiles(t, dir); return size < before/2 }))
	must(t, d.Close())
	d = openReal(t, dir)
	same(t, records(d.State.Group(0)), want)
	must(t, d.Close())
}

func TestDamageThatABlobRewriteFindsFailsTheNextWrite(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(string) string{
		"values": func(s string) string { return strings.ReplaceAll(s, "value", "vAlue") },
		"footer": func(s string) string { return s[:len(s)-1] + "?" },
	} {
		t.Run(name, func(t *testing.T) {
			dir := realDir(t)
			d, _ := mixedBlobs(t, dir)
			must(t, d.Close())
			paths, _ := blobFiles(t, dir)
			for _, path := range paths {
				contents, err := os.ReadFile(path)
				must(t, errors.Join(err, os.WriteFile(path, []byte(spoil(string(contents))), 0o600)))
			}
			d = openReal(t, dir)
			wantError(t, dropAndWait(d, func() bool { return false }), storage.ErrDamaged)
			_ = d.Close()
		})
	}
}
