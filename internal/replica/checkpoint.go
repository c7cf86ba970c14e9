package replica

import (
	"time"

	"intentledger/internal/storage"
	"intentledger/internal/wire"
)

// The state is written behind: the log alone makes a write durable. Many tasks begin and
// end between two checkpoints, and are then written once.
const checkpointEvery = 400 * time.Millisecond

type checkpoint struct {
	checkpointAt time.Duration
	saving       bool
	saved        uint64 // the index that the store has reached, though maybe not durably
	durable      uint64
}

// Dispensable is the index up to which the log is no longer needed.
func (r *Replica) Dispensable() uint64 { return min(r.durable, r.pinnedIndex()) }

// AwaitFlush returns what to call after a flush of the state that begins now, or nil if
// that would free none of the log.
func (r *Replica) AwaitFlush() func() {
	saved := r.saved
	if min(saved, r.pinnedIndex()) <= r.durable {
		return nil
	}
	return func() { r.durable = saved }
}

func (r *Replica) tickCheckpoint(now time.Duration) {
	if now < r.checkpointAt || r.saving || r.saved == r.applied.Index {
		return
	}
	r.checkpointAt = now + r.jitter(checkpointEvery)
	r.saving = true
	batch, mark := r.state.NewBatch(), storage.Mark{Point: r.applied, Config: wire.Encode(r.config)}
	r.machine.Save(batch)
	r.host.Work(func() error { return r.state.Write(batch, mark) }, func() {
		r.saving, r.saved = false, mark.Index
		r.machine.Saved()
	})
}
