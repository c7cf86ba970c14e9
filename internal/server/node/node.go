// Package node is the core of a server process: its replicas, its peers, and the routing
// of every request to the leader that can answer it.
//
// It is one goroutine's state, with no I/O, clock or randomness of its own, so the
// simulator runs exactly what ships. A pass of the loop is Advance, any number of events
// (Submit, Abandon, Receive, Broken, and the done functions given to Env.Run), and Flush.
package node

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/release"
	"intentledger/internal/server/admission"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/partition"
	"intentledger/internal/server/replica"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/tally"
	"intentledger/internal/server/wire"
)

const (
	// TickEvery is the longest that may pass between two passes of the loop.
	TickEvery = 10 * time.Millisecond
	// A longer gap between passes means that this node stood still, not that others fell
	// silent, so the node's clock skips the rest of it.
	longestGap = 100 * time.Millisecond
	// defaultIdleBytes is the memory that a node spends on tasks with no work under way.
	defaultIdleBytes = 48 << 20
	// idleTasks is about how many ordinary ones fit in it.
	idleTasks = 6 << 10
)

// Lane is a queue of slow work, done in order beside the loop.
type Lane int

// The log has a lane to itself, so that no acknowledgement waits for the state.
const (
	LogLane Lane = iota
	StateLane
	// ReadLane only reads the state. Its jobs may run side by side, and end in any order.
	ReadLane
	Lanes
)

// Env is the world outside a node.
type Env interface {
	// Send may lose, repeat or reorder envelopes.
	Send(peerAddr string, e *wire.Envelope)
	// Run does work on a lane, and then calls done on the loop. An error ends the node.
	Run(lane Lane, work func() error, done func())
	// Spent is how long the current pass has taken so far.
	Spent() time.Duration
	// Publish shows others each new version of the directory.
	Publish(d *wire.Directory)
}

// Config describes a node.
type Config struct {
	Self *v1.Member // with no id
	Join []string   // peer addresses
	// RepairAfter is how long a neighbour may be silent before its replicas are rebuilt elsewhere.
	RepairAfter time.Duration
	// ScrubEvery is how often all files are read. A tombstoned task's payloads are in no file after EraseWithin.
	ScrubEvery, EraseWithin time.Duration
	// Restored says that the disk was put back from a copy, so its partitions must be held.
	Restored bool
	// MemoryShort reports whether the process is near its limit of memory. Nil means never.
	MemoryShort func() bool
	// Level is the highest that the node knows. Only a simulation sets it, or Probe.
	Level uint32
	Probe partition.Probe
	Disk  *storage.Disk
	Env   Env
	Rand  *rand.Rand
	Log   *slog.Logger
	Tuning
}

// Tuning holds sizes that change no answer. Zero is the default. The simulator uses tiny
// ones, to make a little data behave like a lot.
type Tuning struct {
	IdleBytes int
	Ledger    *ledger.Tuning
	Replica   replica.Tuning
}

// Node is one member of a cluster.
type Node struct {
	Config
	run     uint64 // tells this start from all others
	leaving bool

	now      time.Duration
	lastPass time.Duration // on the caller's clock
	unixMs   int64
	tickAt   time.Duration

	groups   []group // by id
	replicas []*replica.Replica
	awake    []*group
	inRound  bool

	applier
	membership
	levels
	clock
	loads
	disk
	scrub   scrub
	erasure erasure
	peers
	router
	bootstrap

	counts tally.Counts
}

// group is what a node knows about a Raft group, whether or not it holds a replica.
type group struct {
	id      uint32
	replica *replica.Replica
	awake   bool
	hint    uint64 // the last known leader
	turn    int    // the replica to try when there is no hint
	waiting []*Call
	erasing bool
	served  int // requests since the load was last weighed
	load    int
}

// New starts a node on what its disk holds. now is the clock that Advance will be given.
func New(c Config, now time.Duration, unixMs int64) (*Node, error) {
	c.IdleBytes, c.RepairAfter = cmp.Or(c.IdleBytes, defaultIdleBytes), cmp.Or(c.RepairAfter, DefaultRepairAfter)
	c.ScrubEvery, c.EraseWithin = cmp.Or(c.ScrubEvery, DefaultScrubEvery), cmp.Or(c.EraseWithin, DefaultEraseWithin)
	c.Level = cmp.Or(c.Level, release.Level)
	n := &Node{Config: c, run: c.Rand.Uint64(), lastPass: now, unixMs: unixMs}
	n.byID, n.forwarded, n.met = map[uint64]*peer{}, map[uint64]*Call{}, map[string]*acquaintance{}
	n.admission = admission.New()
	n.joining = map[string]bool{}
	n.wallMs, n.agreedOffset = unixMs, n.offsetOf(unixMs)
	record := c.Disk.State.Group(ownRecords)
	d := directory.Get(record)
	if d == nil {
		n.forgetAllGroups()
		return n, nil
	}
	id, _ := binary.Uvarint(record.Get(idKey))
	if m := d.Members[id-1]; m.Name != c.Self.Name || m.PeerAddr != c.Self.PeerAddr {
		return nil, fmt.Errorf("the data folder belongs to the node named %q at peer address %s, not to %q at %s",
			m.Name, m.PeerAddr, c.Self.Name, c.Self.PeerAddr)
	}
	trust := replica.Unknown
	if c.Disk.Log.Witnessed() {
		trust = replica.Witnessed
	}
	if c.Restored {
		trust = replica.Restored
	}
	if level := directory.LevelOf(d); level > c.Level {
		return nil, n.unknownLevel(level)
	}
	n.enter(d, id, trust)
	return n, nil
}

// Advance begins a pass of the loop. now must be monotonic.
func (n *Node) Advance(now time.Duration, unixMs int64) {
	gap := now - n.lastPass
	n.lastPass = now
	n.readClock(unixMs)
	n.now += min(gap, longestGap)
	if gap > 2*longestGap {
		n.resumed()
	}
}

// Flush ends a pass: it runs the timers, and starts the writes and messages that the pass
// has caused. If it returns true, the next pass should follow at once.
func (n *Node) Flush() (more bool) {
	if n.now >= n.tickAt {
		n.tickAt = n.now.Truncate(TickEvery) + TickEvery
		n.tick()
	}
	n.dispatchDeferred()
	n.pace()
	awake := n.awake
	n.awake = nil
	for _, g := range awake {
		g.awake = false
		if g.replica != nil {
			g.replica.Flush(!n.inRound)
		}
	}
	behind := n.runSlices()
	n.admitWaiting()
	n.writeLog()
	n.sendEnvelopes()
	n.pace()
	return behind || len(n.awake)+len(n.deferred) > 0
}

func (n *Node) tick() {
	n.tickClock()
	if n.dir == nil {
		n.tickBootstrap()
		return
	}
	n.tickPeers()
	n.tickLoad()
	// They take turns at being first, and so at the credit for followers that are behind.
	for i, first := 0, int(n.now/TickEvery); i < len(n.replicas); i++ {
		n.replicas[(first+i)%len(n.replicas)].Tick()
	}
	n.tickRouter()
	n.tickDisk()
	n.tickScrub()
	n.tickErasure()
	n.tickMembership()
	n.tickLevel()
	n.tickInit()
}

// Leave starts or continues handing this node's leaderships over, and reports whether that
// is done.
func (n *Node) Leave() bool {
	n.leaving = true
	done := true
	for _, r := range n.replicas {
		done = r.Leave() && done
	}
	return done
}

// Close answers every call that is still open. It is safe after a panic in any other
// method, and the node must not be used afterwards.
func (n *Node) Close() {
	for c := n.submitted.First(); c != nil; c = n.submitted.First() {
		c.fail(connect.CodeUnavailable, "this node is stopping; a write may or may not have landed")
	}
	for _, r := range n.replicas {
		r.EndOffers()
	}
}

// Replicas lists the node's replicas, by group.
func (n *Node) Replicas() []*replica.Replica { return slices.Clone(n.replicas) }
