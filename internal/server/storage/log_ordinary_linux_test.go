package storage_test

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"

	"intentledger/internal/server/aio"
	"intentledger/internal/server/storage"
)

// kernelWriter skips the test unless the kernel can write in dir by itself.
func kernelWriter(t *testing.T, dir string) func(aio.Write) error {
	folder, err := os.Open(filepath.Dir(dir))
	must(t, err)
	defer folder.Close()
	bell, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	must(t, err)
	t.Cleanup(func() { _ = unix.Close(bell) })
	queue, err := aio.Open(bell)
	if err != nil || !aio.Suits(folder.Fd()) {
		t.Skip("there are no asynchronous writes here", err)
	}
	t.Cleanup(queue.Close)
	return func(w aio.Write) error {
		must(t, queue.Start(w))
		for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(50 * time.Microsecond) {
			if ended, err := queue.Ended(); ended {
				return err
			}
		}
		panic("the write did not end")
	}
}

// Some ordinary writes are left to Run after all, as when the kernel refuses them. Files grow and roll between them.
func TestTheLogHasAllThatTheKernelWroteForIt(t *testing.T) {
	dir, rng := realDir(t), newRand(1)
	writeAlone := kernelWriter(t, dir)
	d, err := storage.Options{SegmentSize: 400 << 10}.Open(dir, dir)
	must(t, err)
	var want []string
	ordinary := 0
	for i := range uint64(200) {
		data := randomBytes(rng, 1+rng.IntN([]int{300, 9000, 9000, 9000, 80_000}[i%5]))
		want = append(want, string(data))
		d.Log.Group(1).Append([]*raftpb.Entry{entry(i+1, 1, data)})
		w := d.Log.Seal()
		if pages, ok := w.Ordinary(); ok && rng.IntN(5) > 0 {
			w.Landed(writeAlone(pages))
			ordinary++
		}
		must(t, w.Run())
		d.Log.Done(w)
	}
	must(t, d.Close())
	d, err = storage.Options{}.Open(dir, dir)
	must(t, err)
	defer d.Close()
	if !slices.Equal(payloads(d), want) || !d.Log.Witnessed() || len(d.Damage()) > 0 || ordinary < 80 {
		t.Errorf("after %d ordinary writes it has %d entries, witnessed %v, with damage %v", ordinary, len(payloads(d)), d.Log.Witnessed(), d.Damage())
	}
}

func TestAWriteThatTheKernelFailsStopsTheLog(t *testing.T) {
	dir := realDir(t)
	writeAlone := kernelWriter(t, dir)
	d, err := storage.Options{}.Open(dir, dir)
	must(t, err)
	defer d.Close()
	write(t, d, "first")
	w := d.Log.Seal()
	pages, ok := w.Ordinary()
	if !ok {
		t.Fatal("a small write is not ordinary")
	}
	pages.Offset++ // A direct write must begin at a sector.
	w.Landed(writeAlone(pages))
	wantError(t, w.Run(), syscall.EINVAL)
	d.Log.Done(w)
	wantError(t, syncLog(d.Log), syscall.EINVAL)
}
