package partition

import (
	"intentledger/internal/server/call"
	"intentledger/internal/server/ledger"
)

// Evict frees memory on a follower, which has no tick, and no checkpoint while its log stands still. Unless
// memory is short it leaves the idle tasks, since some have just been read for the next entry.
func (p *Partition) Evict() {
	switch {
	case p.lead != nil:
	case p.host.MemoryShort() && (p.loader == nil || p.loader.Idle()):
		p.evict()
	default:
		p.tasks.Shelve(p.host.IdleBytes(0), p.inDemand)
	}
}

// waitsForMemory reports that background work on a task must be put off, since one of the partition's nodes is short of
// memory. Such work brings an idle task into memory, and may make it live. On a live task it goes on, since that may end it.
func (p *Partition) waitsForMemory(task ledger.Key) bool {
	return p.replica.Writes().MemoryShort && !p.tasks.Live(task)
}

// proposeOther sheds a close that would make a task live in a shortage, as it would a new task.
func (p *Partition) proposeOther(q *call.Request) {
	if q.Command.GetReview().GetClose().GetCancel() && p.waitsForMemory(q.Task) {
		p.replica.Writes().RefuseForShortage(q, "a node is short of memory, so no further task is closed with cancel for now")
		return
	}
	p.proposeAs(classOfOther(q), q)
}
