package storage

import (
	"errors"
	"os"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// BenchmarkAWriteWithALastingWitness has the witness on the log's own disk, which stands in for a second one that is as fast.
func BenchmarkAWriteWithALastingWitness(b *testing.B) {
	dir := b.TempDir()
	d, err := Open(dir+"/data", dir)
	if err != nil {
		b.Fatal(err)
	}
	defer func() { _ = errors.Join(d.Close(), ForgetWitness(dir)) }()
	w := &witnessFile{slots: alignedSectors(2 * sectorSize)}
	if w.file, err = vfs.Default.OpenReadWrite(dir+"/witness", vfs.WriteCategoryUnspecified); err != nil {
		b.Fatal(err)
	}
	defer w.file.Close()
	bypassCache(w.file, true)

	write := func() error {
		d.Log.Group(1).SetStanding(make([]byte, os.Getpagesize()))
		frame := d.Log.Seal()
		defer d.Log.Done(frame)
		return frame.Run()
	}
	store := func() error { return w.Store(Stamp{Log: 1}) }
	load := func() error { _, err := w.Load(); return err }
	atOnce := func(first, second func() error) func() error {
		return func() (err error) {
			var beside sync.WaitGroup
			beside.Go(func() { err = second() })
			own := first()
			beside.Wait()
			return errors.Join(own, err)
		}
	}
	for _, each := range []struct {
		name  string
		steps []func() error
	}{
		{"none", []func() error{write}},
		{"then stamp", []func() error{write, store}},
		{"then read and stamp", []func() error{write, load, store}},
		{"read beside, then stamp", []func() error{func() error { w.ReadAhead(); return write() }, load, store}},
		{"stamp beside", []func() error{atOnce(write, store)}},
	} {
		b.Run(each.name, func(b *testing.B) {
			for b.Loop() {
				for _, step := range each.steps {
					if err := step(); err != nil {
						b.Fatal(err)
					}
				}
			}
		})
	}
}
