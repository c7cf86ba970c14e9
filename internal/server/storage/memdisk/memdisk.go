// Package memdisk is a simulated machine's storage, under the real log and state code. It is
// deterministic, and is for one goroutine.
package memdisk

import (
	"errors"
	"math/rand/v2"
	"sync"

	"intentledger/internal/server/storage"
)

var (
	// ErrInjected is the error of a disk that Fail has broken.
	ErrInjected = errors.New("memdisk: injected I/O error")

	errGone = errors.New("memdisk: the process that opened this has ended")
)

// Disk holds a data folder and the machine's witness.
type Disk struct {
	dir     dir
	store   store
	witness storage.Witness
	lasting *Lasting // For the next process. May be nil.
	random  rand.PCG
	copying sync.Mutex // Copying a tree changes it, and parallel tests clone one disk.

	process *process // The one that has the folder open.
	steps   int
	failAt  int // The first step that fails, or 0.
}

// New returns an empty disk. Disks with different seeds hold logs that cannot be mistaken for
// each other.
func New(seed uint64) *Disk {
	d := &Disk{}
	d.random.Seed(seed, 0)
	d.Wipe()
	return d
}

// Open starts a process on the disk. The one before must have been closed, killed or crashed.
func (d *Disk) Open(o storage.Options) (*storage.Disk, error) {
	if d.process != nil {
		return nil, errors.New("memdisk: already open")
	}
	p := &process{d}
	d.process = p
	d.store.open()
	parts := storage.Parts{Dir: openDir{p}, KV: openStore{p}, Witness: &d.witness, Random: d.random.Uint64}
	if d.lasting != nil {
		parts.Lasting = openLasting{p, d.lasting}
	}
	disk, err := storage.Mount(parts, o)
	if err == nil {
		err = disk.Log.SwitchWitness()
	}
	if err != nil {
		return nil, err
	}
	return disk, nil
}

// Kill ends the process, as kill -9 does. The state loses a suffix of its unflushed writes. The
// log's unsynced writes stay visible, and a later Crash can still lose them.
func (d *Disk) Kill(rng *rand.Rand) {
	d.process, d.failAt = nil, 0
	d.store.rewind(rng.IntN(len(d.store.unflushed) + 1))
}

// Crash is Kill, and also keeps, drops or tears each unsynced write and change of name.
func (d *Disk) Crash(rng *rand.Rand) {
	d.Kill(rng)
	d.dir.crash(rng)
}

// Reboot is Crash, and also loses the witness.
func (d *Disk) Reboot(rng *rand.Rand) {
	d.Crash(rng)
	d.witness.CopyFrom(&storage.Witness{})
}

// Wipe ends the process and empties the folder, as storage.Discard does. The witness stays.
func (d *Disk) Wipe() {
	d.process, d.failAt = nil, 0
	d.dir, d.store = newDir(), newStore()
}

// Clone returns a copy of the machine, as if its process had been killed just now.
func (d *Disk) Clone() *Disk {
	c := &Disk{random: d.random}
	c.Restore(d)
	c.witness.CopyFrom(&d.witness)
	return c
}

// Restore ends the process and replaces the folder with a copy of from's. The witness stays.
func (d *Disk) Restore(from *Disk) {
	d.process, d.failAt = nil, 0
	from.copying.Lock()
	defer from.copying.Unlock()
	d.dir, d.store = from.dir.clone(), from.store.clone()
}

// Corrupt flips a bit in, truncates or removes a log file, or spoils a record of the state. A
// running process meets the damage when it reads there. It may also hit bytes that nothing needs.
func (d *Disk) Corrupt(rng *rand.Rand) {
	if rng.IntN(4) == 0 {
		d.store.corrupt(rng)
	} else {
		d.dir.corrupt(rng)
	}
}

// Fail lets n more steps succeed, and fails all later ones until the process is killed. A step is
// a write, a sync, a change of name, a commit or a flush. The write that fails first is half done.
// With a small n, followed by Kill or Crash, this is a crash in the middle of a Run.
func (d *Disk) Fail(n int) { d.failAt = d.steps + n + 1 }

// Steps counts the steps that were attempted so far.
func (d *Disk) Steps() int { return d.steps }

// process is one opening of the disk. Once it has ended, all that it opened returns errors.
type process struct{ disk *Disk }

func (p *process) alive() error {
	if p.disk.process != p {
		return errGone
	}
	return nil
}

// step reports whether the next change fails, and whether it is the first to.
func (p *process) step() (first bool, err error) {
	if err := p.alive(); err != nil {
		return false, err
	}
	d := p.disk
	if d.steps++; d.failAt != 0 && d.steps >= d.failAt {
		return d.steps == d.failAt, ErrInjected
	}
	return false, nil
}

// do makes a change as one step.
func (p *process) do(change func()) error {
	_, err := p.step()
	if err == nil {
		change()
	}
	return err
}
