// Package peers tells which other nodes are alive, and what they last said of themselves.
//
// The control loop feeds it, and no request runs there, so a busy node is never taken for a dead
// one. Shards only read the verdicts.
package peers

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"intentledger/internal/server/room"
)

// Status is what is known of a peer at one moment.
type Status struct {
	// Silent: it has left a ping unanswered, or its port has refused a connection.
	Silent bool
	// Shunned: its link loses many packets, and is treated as cut. It is then Silent too.
	Shunned bool
	// Suspected: it is not silent yet, perhaps, but has been quiet for far longer than it ever is.
	Suspected bool
	// Overdue: its answer is late enough to go along with another node's suspicion, whatever its history here.
	Overdue bool
	// VotedOut: it loses so many packets that its hand-overs may not arrive, so its followers elect others.
	VotedOut bool
	// Unsteady: its link is lossy, or it has come back from a suspicion. It is given no leaderships while it may stutter again.
	Unsteady bool
	// Deaf: it has left several pings unanswered, whether or not it sends anything of its own.
	Deaf bool
	// Absent: it is a neighbour, and has answered no ping for longer than a restart takes.
	Absent bool
	// Busy: it has just said that one of its shards is in a long pass, or a long transfer has just got further.
	Busy bool
	// Transferring: a long transfer to or from it is getting on, and other data waits behind that.
	Transferring bool
	Health
}

// Health is what a node says of itself in every envelope.
type Health struct {
	Leaving     bool // It is stopping, and will lead nothing.
	Strained    bool // It has been overloaded of late.
	Stalled     bool // Its control loop has just stood still.
	MemoryTight bool // Its memory will be short if it grows by a third.
	MemoryShort bool
	DiskStalled bool          // A write has hung, or has waited for room, for a second or more.
	Room        room.Level    // On its disk.
	GrowthPerS  int           // Bytes that its live tasks may gain, or 0 for any number.
	Load        int           // Requests a second at its leaders.
	HeldUp      [Causes]Share // Of its work, by each cause.
	WriteTime   time.Duration // The mean of its log's writes in the last second, or 0 if it had none.
}

// CanStore is the one verdict on a node's disk. A node that cannot store still answers pings and passes calls on, but
// otherwise counts as dead: no group waits for its memory, it is given no replicas, and in time its own are rebuilt.
func (h *Health) CanStore() bool { return !h.DiskStalled }

// TakesReplicas also needs the disk to be above its reserve, which is kept for the work under way.
func (h *Health) TakesReplicas() bool { return h.CanStore() && h.Room < room.Short }

// RestingLoad is the Load of a node that wants no leaderships, whatever it serves.
const RestingLoad = math.MaxInt32

// Peer is another member of the cluster.
type Peer struct {
	ID uint64

	status atomic.Pointer[Status]
	used   atomic.Bool // since the last Tick

	replaced    atomic.Bool // It has lost a leadership since it was last suspected.
	unannounced atomic.Bool // Clients have not been told of the present suspicion or silence.

	watch
	history
	loss
	nearLink
}

// Status may be called from any goroutine. The result must not be changed.
func (p *Peer) Status() *Status { return p.status.Load() }

// Use says that a call is out between this node and the peer, which must therefore be watched.
// Any goroutine may call it, and must do so in every tick while that lasts.
func (p *Peer) Use() {
	if !p.used.Load() {
		p.used.Store(true)
	}
}

// Table holds the peers that a node has had to do with. Any goroutine may use it.
type Table struct {
	mu   sync.Mutex
	byID map[uint64]*Peer
	all  []*Peer
}

// Of returns a member's Peer, which is the same each time.
func (t *Table) Of(id uint64) *Peer {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p := t.byID[id]; p != nil {
		return p
	}
	p := &Peer{ID: id, watch: newWatch(), history: newHistory(0)}
	p.status.Store(&Status{})
	if t.byID == nil {
		t.byID = map[uint64]*Peer{}
	}
	t.byID[id] = p
	t.all = append(t.all, p)
	return p
}

// All lists the peers in a fixed order. The result must not be changed.
func (t *Table) All() []*Peer {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.all
}
