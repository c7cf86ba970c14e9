package cluster

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

// rot flips a bit or zeroes a sector in each of a node's tables, blob files and manifests.
func rot(t *testing.T, node *localcluster.Node, rng *rand.Rand) (files int) {
	for _, pattern := range []string{"*.sst", "*.blob", "MANIFEST-??????"} {
		paths, err := filepath.Glob(filepath.Join(node.Data, "state", pattern))
		must(t, err)
		for _, path := range paths {
			data, err := os.ReadFile(path)
			must(t, err)
			at := rng.IntN(len(data))
			if rng.IntN(2) == 0 {
				data[at] ^= 1 << rng.IntN(8)
			} else {
				sector := data[at&^4095:]
				clear(sector[:min(4096, len(sector))])
			}
			must(t, os.WriteFile(path, data, 0o600))
			files++
		}
	}
	return files
}

func TestRotInEveryFileOfEveryNodeUnderLoadLosesNothing(t *testing.T) {
	t.Parallel()
	c, rng := clustertest.Start(t, 3), rand.New(rand.NewPCG(1, 1))
	l := startLoad(t, c.Addrs())
	l.awaitProgress()
	for _, node := range c.Nodes { // A clean stop writes the tasks to tables.
		must(t, errors.Join(node.Terminate(), node.Wait(), node.Start()))
		l.awaitProgress()
	}
	for _, node := range c.Nodes {
		must(t, node.Kill())
	}
	for _, node := range c.Nodes {
		if files := rot(t, node, rng); files < 3 {
			t.Fatalf("%s has only %d files", node.Name, files)
		}
		must(t, node.Start())
	}
	l.awaitProgress()
	l.audit()
	for _, node := range c.Nodes {
		if _, err := os.Stat(filepath.Join(node.Data, "damaged")); err == nil {
			t.Errorf("%s gave up a file", node.Name)
		}
	}
}
