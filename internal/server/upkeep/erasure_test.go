package upkeep

import (
	"bytes"
	"crypto/rand"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"intentledger/internal/server/lanes"
	"intentledger/internal/server/loop"
	"intentledger/internal/server/storage"
)

func TestErasureComesSoonerWhenItIsCheap(t *testing.T) {
	for _, test := range []struct {
		stateBytes   int64
		within, want time.Duration
	}{
		{0, DefaultEraseWithin, time.Minute},
		{6 << 30, DefaultEraseWithin, 3072 * time.Second},
		{1 << 40, DefaultEraseWithin, 12 * time.Hour},
		{0, 20 * time.Second, 5 * time.Second},
		{6 << 30, 20 * time.Second, 10 * time.Second},
	} {
		if got := erasureWait(test.stateBytes, test.within); got != test.want {
			t.Errorf("%d bytes within %v: it waits %v, want %v", test.stateBytes, test.within, got, test.want)
		}
	}
}

// inline is a loop.Env that does all work at once, and keeps the error that would end the node.
type inline struct{ err error }

func (e *inline) Run(_ loop.Lane, work func() error, done func()) {
	if e.err = errors.Join(e.err, work()); e.err == nil {
		done()
	}
}
func (e *inline) Post(f func())        { f() }
func (e *inline) Spent() time.Duration { return 0 }

func (e *inline) Busy() float64 { return 0 }

func TestDamageThatARoundMeetsEndsAnIdleNodesRun(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := filepath.Join(t.TempDir(), "data")
	disk, err := storage.Options{}.Open(dir, dir)
	must(err)
	defer func() {
		_ = disk.Close() // It reports the damage again.
		must(storage.ForgetWitness(dir))
	}()
	state, kept := disk.State.Group(1), make([]byte, 20_000)
	rand.Read(kept)
	batch := state.NewBatch()
	batch.Put([]byte("erased"), bytes.Repeat([]byte(rand.Text()), 1000))
	batch.Put([]byte("kept"), kept)
	must(errors.Join(state.Write(batch, storage.Mark{}), disk.State.Flush()))
	batch = state.NewBatch()
	batch.Erase([]byte("erased"), []byte("f"))
	must(errors.Join(state.Write(batch, storage.Mark{}), disk.State.Flush()))
	blobs, err := filepath.Glob(filepath.Join(dir, "state", "*.blob"))
	must(err)
	for _, path := range blobs {
		file, err := os.ReadFile(path)
		must(err)
		must(os.WriteFile(path, bytes.Replace(file, kept[100:116], make([]byte, 16), 1), 0o600))
	}

	env := &inline{}
	u := &Upkeep{Config: Config{Disk: lanes.New(disk).NewUser(env, &loop.Clock{}), Log: slog.New(slog.DiscardHandler), EraseWithin: time.Second}}
	u.MayUseFormat3 = func() bool { return true }
	for end := time.Now().Add(time.Minute); env.err == nil && time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		u.now += tickErasureEvery
		u.unixMs = 1000 + u.now.Milliseconds()
		u.tickErasure()
	}
	if !errors.Is(env.err, storage.ErrDamaged) {
		t.Errorf("the run has ended with %v", env.err)
	}
}
