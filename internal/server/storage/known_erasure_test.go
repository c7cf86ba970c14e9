//go:build known

package storage_test

import (
	"errors"
	"testing"
	"time"
)

func TestKnownVE9ARebuildDoesNotHoldUpItsOwnPartitionsErasure(t *testing.T) {
	dir := realDir(t)
	d := openReal(t, dir)
	g := d.State.Group(1)
	must(t, errors.Join(putSecrets(g, "gone", "passport", 6), d.State.Flush()))
	rebuild := g.Export()
	must(t, erase(g, "gone"))
	erased := d.State.Erasure.Begin(0)
	for end := time.Now().Add(5 * time.Second); !erased() && time.Now().Before(end); {
		time.Sleep(10 * time.Millisecond)
	}
	left := filesWith(t, dir, "passport")
	must(t, errors.Join(rebuild.Close(), d.Close()))
	same(t, left, []string(nil))
}
