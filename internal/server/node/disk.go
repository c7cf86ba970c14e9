package node

import (
	"encoding/binary"
	"math"
	"time"

	"intentledger/internal/server/directory"
	"intentledger/internal/server/replica"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

const (
	// A write to the log that takes this long, and thrice as long as the one before, means
	// that the disk hangs. The node then leads nothing.
	logStallsAfter = time.Second
	// The state is written behind, so it gets longer.
	stateStallsAfter = 10 * time.Second
	// Saving the directory flushes the state, so it is not done for every version.
	saveOwnEvery = 500 * time.Millisecond
	compactEvery = 250 * time.Millisecond

	// ownRecords is the place in the state for what belongs to no Raft group: the node's
	// id and its copy of the directory.
	ownRecords = math.MaxUint32
)

var idKey = []byte("id")

// disk drives the two lanes. One write to the log is out at a time, and all that the
// node's groups stage meanwhile shares the next.
type disk struct {
	writing       *storage.Write
	writeBegan    time.Duration
	lastWriteTook time.Duration
	afterWriting  []func()
	afterStaged   []func()

	stateJobs    int
	stateMovedAt time.Duration

	compactAt time.Duration
	flushing  bool
	saveOwnAt time.Duration
	savingOwn bool
}

func (n *Node) afterSync(f func()) {
	switch {
	case n.Disk.Log.Staged() || len(n.afterStaged) > 0:
		n.afterStaged = append(n.afterStaged, f)
	case n.writing != nil:
		n.afterWriting = append(n.afterWriting, f)
	default:
		f()
	}
}

func (n *Node) writeLog() {
	if n.writing != nil || !n.Disk.Log.Staged() && len(n.afterStaged) == 0 {
		return
	}
	w := n.Disk.Log.Seal()
	n.writing, n.writeBegan = w, n.now
	n.afterWriting, n.afterStaged = n.afterStaged, n.afterWriting
	n.Env.Run(LogLane, w.Run, func() {
		n.Disk.Log.Done(w)
		for i := 0; i < len(n.afterWriting); i++ { // it may grow meanwhile
			n.afterWriting[i]()
		}
		clear(n.afterWriting)
		n.writing, n.afterWriting, n.lastWriteTook = nil, n.afterWriting[:0], n.now-n.writeBegan
		n.writes, n.writesTook = n.writes+1, n.writesTook+n.lastWriteTook
	})
}

func (n *Node) work(work func() error, done func()) {
	if n.stateJobs++; n.stateJobs == 1 {
		n.stateMovedAt = n.now
	}
	n.Env.Run(StateLane, work, func() {
		n.stateJobs--
		n.stateMovedAt = n.now
		done()
	})
}

func (n *Node) stalled() bool {
	return n.writing != nil && n.now-n.writeBegan > max(logStallsAfter, 3*min(n.lastWriteTook, 3*logStallsAfter)) ||
		n.stateJobs > 0 && n.now-n.stateMovedAt > stateStallsAfter
}

// tickDisk shortens the log. An entry may go once the state that it led to is durable.
func (n *Node) tickDisk() {
	if n.now < n.compactAt {
		return
	}
	n.compactAt = n.now + compactEvery
	n.Disk.Log.Reinforce()
	n.Disk.Log.Compact(func(id uint32) uint64 {
		if r := n.groups[id].replica; r != nil {
			return r.Dispensable()
		}
		return 0
	})
	if n.flushing || !n.Disk.Log.Needs() {
		return
	}
	var flushed []func()
	for _, r := range n.replicas {
		if done := r.AwaitFlush(); done != nil {
			flushed = append(flushed, done)
		}
	}
	if len(flushed) > 0 {
		n.flushing = true
		n.work(n.Disk.State.Flush, func() {
			n.flushing = false
			for _, done := range flushed {
				done()
			}
		})
	}
}

// saveDirectory keeps the node's copy, so that it can serve after a restart while the
// directory has no majority.
func (n *Node) saveDirectory() {
	if m := n.dir; m != n.stored && !n.savingOwn && n.now >= n.saveOwnAt && n.retire() {
		n.storeOwn(m.Directory, n.id, func() {
			n.stored = m
			n.place(replica.Unknown)
		})
	}
}

func (n *Node) storeOwn(d *wire.Directory, id uint64, then func()) {
	n.savingOwn, n.saveOwnAt = true, n.now+saveOwnEvery
	own := n.Disk.State.Group(ownRecords)
	batch := own.NewBatch()
	batch.Put(idKey, binary.AppendUvarint(nil, id))
	directory.Put(batch, d)
	n.work(func() error {
		if err := own.Write(batch, storage.Mark{}); err != nil {
			return err
		}
		return n.Disk.State.Flush()
	}, func() {
		n.savingOwn = false
		then()
	})
}

// forgetAllGroups erases what a crash left of a first start.
func (n *Node) forgetAllGroups() {
	for _, id := range n.Disk.State.Groups() {
		n.work(func() error { return n.Disk.State.Drop(id) }, func() {})
	}
}
