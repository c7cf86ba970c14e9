package storage

import "sync/atomic"

// Witness is memory that outlives the process but not the machine, and that is not restored along
// with a disk. It holds frame sums, each of which stands for the whole log up to that frame.
//
// A log has lost nothing that it acknowledged if it ends in one of these two frames. Each change
// is a single store, so a kill at any instant leaves that true. The zero value vouches for no log.
type Witness struct {
	synced  atomic.Uint64
	writing atomic.Uint64
}

// CopyFrom makes w say what other says.
func (w *Witness) CopyFrom(other *Witness) {
	w.synced.Store(other.synced.Load())
	w.writing.Store(other.writing.Load())
}

func (w *Witness) names(sum uint64) bool {
	return sum != 0 && (w.synced.Load() == sum || w.writing.Load() == sum)
}

// hasSynced is false of 0, which is both the sum of a torn frame and what a witness has after a reboot.
func (w *Witness) hasSynced(sum uint64) bool { return sum != 0 && w.synced.Load() == sum }

func (w *Witness) contradicts(sum uint64) bool { return w.synced.Load() != 0 && !w.names(sum) }

func (w *Witness) expect(sum uint64) { w.writing.Store(sum) }

func (w *Witness) confirm(sum uint64) {
	w.synced.Store(sum)
	w.writing.Store(0)
}
