package backup

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"intentledger/internal/tools/localcluster"
)

const wholeBooks = "for its whole books"

func TestACopyOfAHeldClusterNamesNoTimeToReconcileFrom(t *testing.T) {
	t.Parallel()
	first, dir, again := newSite(t, oneNode), t.TempDir(), t.TempDir()
	first.mustBook("trip", 10)
	first.backUp(dir)
	held := restore(t, dir, oneNode, "--replicas", "1")
	restoreSays := func(advice string) {
		held.backUp(again)
		newSite(t, localcluster.Options{Nodes: 1, Empty: true}).start("restore", "--from", again, "--replicas", "1").want(0, advice)
	}
	restoreSays(wholeBooks)
	caughtUpStandby(held).start("standby promote", "--accept-data-loss").want(0, wholeBooks)
	held.releaseHold()
	restoreSays("what was made since")
}

func TestASalvageDoubtsFoldersThatWerePutBackAndNeverServed(t *testing.T) {
	t.Parallel()
	s := newSite(t, localcluster.Options{Nodes: 3})
	s.mustBook("trip", 10)
	s.onAll((*localcluster.Node).Terminate)
	for _, node := range s.Nodes[:2] {
		node.Argv = append(node.Argv, "--restored")
		must(t, node.Start())
		until(t, "the node is up", func() bool { return answers(node) })
		must(t, node.Terminate())
	}
	_, done := salvage(t, s.folders()[:2]...)
	done.want(0, "may lack tasks of any age: a folder was put back")
}

func TestASalvageKeepsTheSoundFilesOfADamagedBackup(t *testing.T) {
	t.Parallel()
	s, dir := newSite(t, oneNode), t.TempDir()
	old, files := s.coldCopy(), func() []string {
		paths, err := filepath.Glob(filepath.Join(dir, "*"))
		must(t, err)
		return paths
	}
	kept := s.mustBook("trip", 50_000)
	s.backUp(dir)
	sound := files()
	s.mustBook("last", 10)
	s.backUp(dir)
	for _, path := range slices.DeleteFunc(files(), func(path string) bool { return slices.Contains(sound, path) }) {
		data, err := os.ReadFile(path)
		must(t, err)
		data[len(data)/2] ^= 1
		must(t, os.WriteFile(path, data, 0o600))
	}
	salvaged, done := salvage(t, old, dir)
	done.want(0, "Could not read")
	restore(t, salvaged, oneNode, "--replicas", "1").wantBookings([]booking{kept})
}

func answers(node *localcluster.Node) bool {
	response, err := http.Get("http://" + node.Addr + "/metrics") //nolint:noctx // It is on loopback.
	return err == nil && response.Body.Close() == nil
}

func TestASalvageRemembersThatItsClustersBackupLackedOlderTasks(t *testing.T) {
	t.Parallel()
	first, dir, lacking := newSite(t, oneNode), t.TempDir(), t.TempDir()
	first.mustBook("trip", 10)
	first.backUp(dir)
	restore(t, dir, oneNode, "--replicas", "1").backUp(lacking)
	held := restore(t, lacking, oneNode, "--replicas", "1")
	held.onAll((*localcluster.Node).Terminate)
	_, done := salvage(t, held.Nodes[0].Data)
	done.want(0, "may lack tasks of any age")
}
