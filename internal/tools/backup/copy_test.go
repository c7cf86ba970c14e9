package backup

import (
	"os"
	"slices"
	"testing"

	"intentledger/internal/server/facts"
)

func TestNoSaveClaimsWhatAFailedOneDropped(t *testing.T) {
	f := newFolder(t)
	c := &copier{cluster: &cluster{Options: Options{Progress: &Progress{}}}, folder: f, partitions: slices.Clone(f.Manifest().Partitions)}
	reached := c.partitions[0]
	reached.Index = 7
	must(t, c.add(0, reached, []change{hashed(facts.Change{Namespace: "n", Task: "a", Facts: []byte("one")})}, nil))

	obstacle := f.path(nextManifestName) // It fails a write as a full disk would.
	must(t, os.Mkdir(obstacle, 0o700))
	if c.save() == nil {
		t.Fatal("the first save succeeded")
	}
	must(t, os.Remove(obstacle))
	if err := c.save(); err == nil || f.Manifest().Partitions[0].Index != 0 {
		t.Fatalf("the second save said %v, and left %+v", err, f.Manifest())
	}
}
