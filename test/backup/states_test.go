package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"intentledger/internal/tools/localcluster"
)

// withStates backs up three times, with one more task each time. It returns the states' files and times, the oldest first.
func withStates(t *testing.T, o localcluster.Options) (s *site, dir string, files, times []string) {
	s, dir = newSite(t, o), t.TempDir()
	const spacing = 4 * time.Second // A thirtieth of the period.
	for i := range 3 {
		time.Sleep(time.Until(timeOf(t, dir).Truncate(spacing).Add(spacing + 10*time.Millisecond)))
		s.mustBook(fmt.Sprint("trip-", i), 10)
		s.start("backup", "--to", dir, "--keep", "120s").want(0)
		times = append(times, timeOf(t, dir).Format(time.RFC3339Nano))
	}
	files, err := filepath.Glob(filepath.Join(dir, "*.state"))
	must(t, err)
	return s, dir, files, times
}

func (s *site) wantStates(dir string, times []string) {
	s.t.Helper()
	for i, at := range times {
		s.start("restore", "--check", "--from", dir, "--at", at).want(0, fmt.Sprintf("is whole: %d tasks", i+1))
	}
}

func TestAManifestThatIsRepairedFromAStateKeepsTheOtherStates(t *testing.T) {
	t.Parallel()
	s, first, files, times := withStates(t, localcluster.Options{Nodes: 1, Partitions: 1, Secure: true})
	for _, file := range []string{files[0], files[len(files)-1]} {
		dir := copyOf(t, first)
		state, err := os.ReadFile(file)
		must(t, err)
		must(t, os.WriteFile(filepath.Join(dir, "backup.json"), state, 0o600))
		s.wantStates(dir, times)

		before, _ := filesOf(t, dir)
		s.start("backup", "--to", dir, "--addr", "127.0.0.1:1", "--timeout", "100ms").want(1)
		if after, _ := filesOf(t, dir); len(after) != len(before) {
			t.Errorf("a run that reaches no cluster leaves %v of %v", after, before)
		}
		s.backUp(dir)
		s.wantStates(dir, times)
	}
}

func TestADamagedStateStopsNoBackup(t *testing.T) {
	t.Parallel()
	s, dir, files, times := withStates(t, onePartition)
	must(t, os.Truncate(files[0], 40))
	s.start("restore", "--check", "--from", dir).want(0, "cannot be read", filepath.Base(files[0]))
	s.start("backup", "--to", dir).want(0, "is dropped", filepath.Base(files[0]))
	s.start("restore", "--check", "--from", dir, "--at", times[1]).want(0, "is whole: 2 tasks")
	if _, err := os.Stat(files[0]); err == nil {
		t.Error("its file stays")
	}
}

func TestAnEarlierAuthorityIsTrustedBesideTheClustersOwn(t *testing.T) {
	t.Parallel()
	secure := localcluster.Options{Nodes: 1, Partitions: 1, Secure: true}
	s, dir, earlier := newSite(t, secure), t.TempDir(), newSite(t, secure).creds.CAFile
	s.backUp(dir)
	s.start("backup", "--to", dir, "--signed-by", earlier).want(0)
	s.start("restore", "--check", "--from", dir, "--signed-by", earlier).want(0)
}
