package replica

import (
	"time"

	"intentledger/internal/storage"
	"intentledger/internal/wire"
)

// The state is written behind: the log alone makes a write durable. Many tasks begin and
// end between two checkpoints, and are then written once. A checkpoint holds the loop up,
// so a busy group takes small ones.
const (
	checkpointEvery = time.Second
	checkpointBytes = 768 << 10
)

type checkpoint struct {
	checkpointAt time.Duration
	unsaved      int // bytes of the entries applied since the last
	saving       bool
	// The indexes that the store is on its way to, shows, and has on disk.
	saveBegan, saved, durable uint64
}

// Checkpointed is an index beyond which the store shows nothing.
func (r *Replica) Checkpointed() uint64 { return max(r.saved, r.saveBegan) }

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
	// A newcomer waits for a snapshot that shows it as a member.
	due := now >= r.checkpointAt || r.unsaved >= checkpointBytes || r.saved < r.config.Index
	if !due || r.saving || r.saved == r.applied.Index {
		return
	}
	r.checkpointAt, r.unsaved = now+r.jitter(r.tuning.CheckpointEvery), 0
	r.saving, r.saveBegan = true, r.applied.Index
	batch, mark := r.state.NewBatch(), storage.Mark{Point: r.applied, Config: wire.Encode(r.config)}
	r.machine.Save(batch)
	r.host.Work(func() error { return r.state.Write(batch, mark) }, func() {
		r.saving, r.saved = false, mark.Index
		r.machine.Saved()
	})
}
