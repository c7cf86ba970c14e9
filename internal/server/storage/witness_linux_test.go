package storage

import (
	"bufio"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const writerEnv = "STORAGE_TEST_WRITER"

var smallSegments = Options{Retention: 1 << 30, SegmentSize: 8 << 10}

func TestMain(m *testing.M) {
	if dir := os.Getenv(writerEnv); dir != "" {
		panic(writeUntilKilled(dir))
	}
	os.Exit(m.Run())
}

// writeUntilKilled prints the index of each entry that it has synced.
func writeUntilKilled(dir string) error {
	d, err := smallSegments.Open(dir, dir)
	for err == nil {
		g := d.Log.Group(1)
		index := g.Last().Index + 1
		g.Append([]*raftpb.Entry{{Index: &index, Term: new(uint64(1)), Data: make([]byte, 1000)}})
		w := d.Log.Seal()
		if err = w.Run(); err == nil {
			d.Log.Done(w)
			_, err = fmt.Println(index)
		}
	}
	return err
}

func witnessedDir(t *testing.T) string {
	dir := filepath.Join(t.TempDir(), "data")
	t.Cleanup(func() { _ = ForgetWitness(dir) })
	w, unmap, err := mapWitness(dir)
	if w == nil {
		t.Skip("this machine has no tmpfs for a witness: ", err)
	}
	check(t, unmap())
	return dir
}

func reopen(t *testing.T, dir, identity string) (last uint64, witnessed bool) {
	t.Helper()
	d, err := smallSegments.Open(dir, identity)
	check(t, err)
	defer func() { check(t, d.Close()) }()
	return d.Log.Group(1).Last().Index, d.Log.Witnessed()
}

// runWriter kills a writing process after some syncs, and returns the last that it acknowledged.
func runWriter(t *testing.T, dir string, syncs int) (acked uint64) {
	cmd := exec.Command(os.Args[0])
	cmd.Env, cmd.Stderr = append(os.Environ(), writerEnv+"="+dir), os.Stderr
	out, err := cmd.StdoutPipe()
	check(t, err)
	check(t, cmd.Start())
	for lines := bufio.NewScanner(out); lines.Scan(); {
		_, _ = fmt.Sscan(lines.Text(), &acked)
		if syncs--; syncs == 0 {
			check(t, cmd.Process.Kill())
		}
	}
	if err := cmd.Wait(); syncs > 0 {
		t.Fatal("the writer ended by itself: ", err)
	}
	return acked
}

func TestAKilledProcessLeavesItsLogWitnessed(t *testing.T) {
	dir, old := witnessedDir(t), filepath.Join(t.TempDir(), "old")
	for round := range 12 {
		acked := runWriter(t, dir, 1+round*3)
		if last, witnessed := reopen(t, dir, dir); last < acked || !witnessed {
			t.Fatalf("entry %d was acknowledged; the log ends at %d, and witnessed is %v", acked, last, witnessed)
		}
		if round == 10 {
			check(t, os.CopyFS(old, os.DirFS(dir)))
		}
	}
	if _, witnessed := reopen(t, old, dir); witnessed {
		t.Error("an older copy is witnessed")
	}
	check(t, ForgetWitness(dir))
	if _, witnessed := reopen(t, dir, dir); witnessed {
		t.Error("a log is witnessed after a reboot")
	}
}

func TestAWitnessThatOthersCouldWriteIsNotBelieved(t *testing.T) {
	dir := witnessedDir(t)
	runWriter(t, dir, 1)
	info, err := os.Stat(witnessPath(dir))
	check(t, err)
	if info.Mode().Perm() != 0o600 {
		t.Errorf("the witness has mode %v", info.Mode())
	}
	check(t, os.Chmod(witnessPath(dir), 0o666))
	if _, witnessed := reopen(t, dir, dir); witnessed {
		t.Error("it was believed")
	}
	if _, err := os.Stat(witnessPath(dir)); err == nil {
		t.Error("it was left to go stale")
	}
}

func TestACopyOfARunningNodesFolderIsNotWitnessed(t *testing.T) {
	dir, copied := witnessedDir(t), filepath.Join(t.TempDir(), "copy")
	runWriter(t, dir, 1)
	running, err := smallSegments.Open(dir, dir)
	check(t, err)
	defer func() { check(t, running.Close()) }()
	// Pebble deletes the last run's files in the background, so one that was listed may be gone.
	for err = os.ErrNotExist; errors.Is(err, os.ErrNotExist); err = os.CopyFS(copied, os.DirFS(dir)) {
		check(t, os.RemoveAll(copied))
	}
	check(t, err)
	if _, witnessed := reopen(t, copied, dir); witnessed {
		t.Error("two processes have the witness's word")
	}
}

// As when a whole machine's files are restored, with or without a reboot.
func TestAWitnessThatIsPutBackWithItsFolderIsNotBelieved(t *testing.T) {
	for name, reboots := range map[string]bool{"over the old files": false, "after a reboot": true} {
		t.Run(name, func(t *testing.T) {
			dir, old := witnessedDir(t), filepath.Join(t.TempDir(), "old")
			runWriter(t, dir, 1)
			check(t, os.CopyFS(old, os.DirFS(dir)))
			restore := putBack(t, witnessPath(dir), witnessPath(dir)+labelSuffix)
			runWriter(t, dir, 1)
			if reboots {
				check(t, ForgetWitness(dir))
			}
			restore()
			if _, witnessed := reopen(t, old, dir); witnessed {
				t.Error("the old folder is witnessed")
			}
		})
	}
}

func TestAWitnessWithNoLabelIsBelieved(t *testing.T) {
	dir := witnessedDir(t)
	runWriter(t, dir, 1)
	check(t, os.Remove(witnessPath(dir)+labelSuffix))
	if _, witnessed := reopen(t, dir, dir); !witnessed {
		t.Error("an upgrade from level 1 would need every peer's word")
	}
}

// An earlier release keeps no label, so the one that it finds at its address stays there.
func TestALabelThatIsLeftOfAnotherLogCastsNoDoubt(t *testing.T) {
	dir := witnessedDir(t)
	d, err := smallSegments.Open(t.TempDir(), dir)
	check(t, err)
	check(t, d.Close())
	label, err := os.ReadFile(witnessPath(dir) + labelSuffix)
	check(t, err)
	check(t, ForgetWitness(dir))
	time.Sleep(20 * time.Millisecond) // The clock of files may tick only every 10 ms.
	runWriter(t, dir, 1)
	check(t, os.WriteFile(witnessPath(dir)+labelSuffix, label, 0o600))
	if _, witnessed := reopen(t, dir, dir); !witnessed {
		t.Error("the log is not witnessed")
	}
}

func TestOnlyAnOlderCopyOfTheSameLogIsContradicted(t *testing.T) {
	dir, old, another := witnessedDir(t), filepath.Join(t.TempDir(), "old"), filepath.Join(t.TempDir(), "another")
	openAndWrite := func(folder string) (contradicted bool) {
		d, err := smallSegments.Open(folder, dir)
		check(t, err)
		writeOnce(t, d)
		check(t, d.Close())
		return d.Log.Contradicted()
	}
	for _, folder := range []string{dir, another, dir, dir} {
		if openAndWrite(folder) {
			t.Errorf("%s is contradicted, though it has lost nothing", folder)
		}
	}
	check(t, os.CopyFS(old, os.DirFS(dir)))
	openAndWrite(dir)
	if !openAndWrite(old) {
		t.Error("an older copy is not contradicted")
	}
	check(t, os.CopyFS(old+"er", os.DirFS(old)))
	openAndWrite(old)
	openAndWrite(t.TempDir())
	openAndWrite(t.TempDir())
	if !openAndWrite(old + "er") {
		t.Error("an older copy is not contradicted after starts on empty folders")
	}
	check(t, ForgetWitness(dir))
	if openAndWrite(dir) {
		t.Error("a log is contradicted after a reboot")
	}
}

func isContradicted(t *testing.T, dir, identity string) bool {
	t.Helper()
	d, err := smallSegments.Open(dir, identity)
	check(t, err)
	check(t, d.Close())
	return d.Log.Contradicted()
}

func TestAWitnessThatIsPutBackShowsThatItsFolderIsOld(t *testing.T) {
	for _, meanwhile := range []string{"nothing", "a reboot", "an empty start"} {
		t.Run(meanwhile, func(t *testing.T) {
			dir, old := witnessedDir(t), filepath.Join(t.TempDir(), "old")
			runWriter(t, dir, 1)
			check(t, os.CopyFS(old, os.DirFS(dir)))
			paths, err := filepath.Glob(witnessPath(dir) + "*")
			check(t, err)
			restore := putBack(t, paths...)
			runWriter(t, dir, 1)
			if meanwhile == "a reboot" {
				check(t, ForgetWitness(dir))
			}
			restore()
			if meanwhile == "an empty start" && isContradicted(t, t.TempDir(), dir) {
				t.Error("an empty folder is contradicted")
			}
			for start := range 2 {
				if !isContradicted(t, old, dir) {
					t.Errorf("the old folder is not contradicted at start %d", start+1)
				}
			}
		})
	}
}

// putBack copies some of a witness's files, and returns a function that writes them back.
func putBack(t *testing.T, paths ...string) func() {
	copies := map[string][]byte{}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		check(t, err)
		copies[path] = data
	}
	return func() {
		time.Sleep(20 * time.Millisecond) // The clock of files may tick only every 10 ms.
		for path, data := range copies {
			check(t, os.WriteFile(path, data, 0o600))
		}
	}
}

func writeOnce(t *testing.T, d *Disk) {
	d.Log.Group(1).SetHardState(rand.Uint64(), 0, 0)
	w := d.Log.Seal()
	check(t, w.Run())
	d.Log.Done(w)
}

// moveCtime does what the kernel does when the node stores into a page that has been swapped out.
func moveCtime(t *testing.T, identity string) {
	time.Sleep(20 * time.Millisecond) // The clock of files may tick only every 10 ms.
	check(t, os.Chmod(witnessPath(identity), 0o600))
}

func failToStart(t *testing.T, identity string) {
	_, unmap, err := mapWitness(identity)
	check(t, err)
	check(t, unmap())
}

// A tool that skips files with equal content writes neither the label nor the seal.
func TestAWitnessThatIsPutBackAloneShowsThatItsFolderIsOld(t *testing.T) {
	dir, old := witnessedDir(t), filepath.Join(t.TempDir(), "old")
	d, err := smallSegments.Open(dir, dir)
	check(t, err)
	writeOnce(t, d)
	check(t, os.CopyFS(old, os.DirFS(dir)))
	restore := putBack(t, witnessPath(dir))
	writeOnce(t, d)
	check(t, d.Close())
	restore()
	failToStart(t, dir)
	if !isContradicted(t, old, dir) {
		t.Error("the old folder is not contradicted")
	}
}

func TestAWitnessThatWasCopiedDuringAStartShowsThatItsFolderIsOld(t *testing.T) {
	dir, old := witnessedDir(t), filepath.Join(t.TempDir(), "old")
	runWriter(t, dir, 1)
	failToStart(t, dir)
	check(t, os.CopyFS(old, os.DirFS(dir)))
	path := witnessPath(dir)
	restore := putBack(t, path, path+labelSuffix, path+sealSuffix)
	runWriter(t, dir, 1)
	restore()
	if !isContradicted(t, old, dir) {
		t.Error("the old folder is not contradicted")
	}
}

func TestAWitnessWhoseCtimeMovesAsTheNodeWritesIsBelieved(t *testing.T) {
	dir := witnessedDir(t)
	for range 2 {
		d, err := smallSegments.Open(dir, dir)
		check(t, err)
		moveCtime(t, dir)
		writeOnce(t, d)
		check(t, d.Close())
		failToStart(t, dir)
		if _, witnessed := reopen(t, dir, dir); !witnessed {
			t.Error("the folder is not witnessed")
		}
	}
}

// syncHook is a file whose sync is followed by a function, which may fail it.
type syncHook struct {
	File
	then func() error
}

func (f syncHook) Sync() error { return errors.Join(f.File.Sync(), f.then()) }

func TestEachOfAWritesTwoStoresMayMoveTheWitnesssCtime(t *testing.T) {
	for name, endsEarly := range map[string]bool{"the first, and the node ends before the second": true, "the second": false} {
		t.Run(name, func(t *testing.T) {
			dir := witnessedDir(t)
			d, err := smallSegments.Open(dir, dir)
			check(t, err)
			writeOnce(t, d)
			d.Log.Group(1).SetHardState(7, 0, 0)
			w := d.Log.Seal()
			then := func() error { moveCtime(t, dir); return nil }
			if endsEarly {
				moveCtime(t, dir)
				then = func() error { return os.ErrClosed }
			}
			w.segment.file = syncHook{w.segment.file, then}
			if err := w.Run(); (err != nil) != endsEarly {
				t.Fatal("the write gives ", err)
			}
			_ = d.Close() // It may repeat the write's error.
			if _, witnessed := reopen(t, dir, dir); !witnessed {
				t.Error("the folder is not witnessed")
			}
		})
	}
}

// Such a release does not follow the witness's ctime, and seals the label with the label's own.
func TestAWitnessWhoseCtimeAloneMovedUnderAnEarlierReleaseContradictsNothing(t *testing.T) {
	dir := witnessedDir(t)
	for range 2 {
		runWriter(t, dir, 1)
		check(t, withMapped(witnessPath(dir)+sealSuffix, func(seal *witnessLabel) (err error) {
			seal.changedAt, err = ctimeOf(witnessPath(dir) + labelSuffix)
			return err
		}))
		moveCtime(t, dir)
		failToStart(t, dir)
		if isContradicted(t, dir, dir) {
			t.Error("the folder is taken for an old copy")
		}
	}
}
