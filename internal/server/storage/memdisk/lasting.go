package memdisk

import "intentledger/internal/server/storage"

// Lasting is a witness on a disk of its own. No reboot clears it, and no copy of a Disk includes it.
type Lasting struct{ stamp storage.Stamp }

// UseLasting gives the disk's later processes a lasting witness, or none if w is nil.
func (d *Disk) UseLasting(w *Lasting) { d.lasting = w }

// openLasting is a storage.LastingWitness.
type openLasting struct {
	*process
	witness *Lasting
}

func (o openLasting) Load() (storage.Stamp, error) { return o.witness.stamp, o.alive() }

func (openLasting) ReadAhead() {}

// Store takes two steps, so a failure may leave either stamp.
func (o openLasting) Store(s storage.Stamp) error {
	if err := o.do(func() { o.witness.stamp = s }); err != nil {
		return err
	}
	return o.do(func() {})
}
