// Package node is the core of a server process: a control loop, and a shard for each core or two.
//
// The control loop looks after members, failure detection, the directory and the node's files. No
// task's request runs on it, so none can delay those. Package shard has the other loops.
package node

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/release"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/loop"
	"intentledger/internal/server/partition"
	"intentledger/internal/server/replica"
	"intentledger/internal/server/room"
	"intentledger/internal/server/sched"
	"intentledger/internal/server/shard"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/tally"
	"intentledger/internal/server/upkeep"
	"intentledger/internal/server/wire"
)

// These are all that a host needs of the packages behind a node.
type (
	// Call is a command and the means to answer it.
	Call = shard.Call
	// Lane is a queue of slow work.
	Lane = loop.Lane
)

// See package loop.
const (
	TickEvery = loop.TickEvery

	LogLane   = loop.LogLane
	StateLane = loop.StateLane
	ReadLane  = loop.ReadLane
	Lanes     = loop.Lanes
)

const (
	// Control is the index of the control loop. The shards follow it.
	Control = shard.Control
	// MostShards is how many a node can have.
	MostShards = shard.Most - 1

	defaultIdleBytes = 48 << 20
)

// ErrUnknownLevel ends a node whose cluster uses what this release cannot read.
var ErrUnknownLevel = shard.ErrUnknownLevel

// Env is the world outside a node. Any of its loops may call it.
type Env interface {
	// Send may lose, repeat or reorder envelopes.
	Send(peerAddr string, e *wire.Envelope)
	// Publish shows others each new version of the directory, in order.
	Publish(d *wire.Directory)
	// Replaced tells clients that the member at a client address fell silent, and that another leads in its place.
	Replaced(addr string)
}

// AdmitForward is described in package shard.
type AdmitForward = shard.AdmitForward

// Loop is what a host runs on one goroutine. A pass is Advance, any number of events (Submit,
// Abandon, Receive, and what was given to its loop.Env), and Flush. See shard.Shard for each.
type Loop interface {
	Advance(uptime time.Duration, wallMs int64)
	Submit(c *Call)
	Abandon(c *Call)
	Receive(from string, e *wire.Envelope)
	Flush() (more bool)
	NextRound(uptime time.Duration) time.Duration
	Leave() (done bool)
	Close()
	Replicas() []*replica.Replica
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
	// MemoryShort reports whether the process is near its limit of memory. GrowthPerS is how many bytes
	// live tasks may then gain in a second, or 0 for any number. Nil means that memory is plentiful.
	MemoryShort func() bool
	GrowthPerS  func() int
	// SpareMemory is how many more bytes may be live before memory is tight, on its way to being short. It may be nil too.
	SpareMemory func() int
	// Space is what the disk has left. Nil means that it is ample.
	Space func() room.Space
	// SetErasing is told whether a replica waits to be erased. It may be nil.
	SetErasing func(bool)
	// HandshakeWait is how long the first client in line has waited for its TLS handshake. It may be nil.
	HandshakeWait func() time.Duration
	// DistrustsKeys is as in partition.Host. It may be nil.
	DistrustsKeys func() bool
	// AdmitForward may be nil, and then all are admitted.
	AdmitForward AdmitForward
	// Level is the highest that the node knows. Only a simulation sets it, or Probe.
	Level uint32
	Probe partition.Probe
	Disk  *storage.Disk
	Env   Env
	// Loops has the control loop's world, and then each shard's. Their number changes no answer, and
	// may differ between nodes and between starts.
	Loops []loop.Env
	Rand  *rand.Rand
	Log   *slog.Logger
	Tuning
}

// Tuning holds sizes that change no answer. Zero is the default. The simulator uses tiny
// ones, to make a little data behave like a lot.
type Tuning struct {
	// IdleBytes is the memory that a node spends on tasks with no work under way.
	IdleBytes int
	// AfterSurgeBytes is how much more it may spend on them just after many were busy.
	AfterSurgeBytes int
	DozeAbove       int // A shard with more replicas ticks them less often while all is calm.
	Ledger          *ledger.Tuning
	Replica         replica.Tuning
	Sched           sched.Tuning
	// SuspectEagerly is peers.Observer.Eager.
	SuspectEagerly bool
}

// Node is one member of a cluster.
type Node struct {
	control *control
	loops   []Loop
}

// New starts a node on what its disk holds. uptime is the clock that Advance will be given.
//
// It opens all replicas before any loop runs. The first write to the log vouches for the whole
// disk, so it must already record every replica's doubts about it.
func New(c Config, uptime time.Duration, wallMs int64) (*Node, error) {
	c.IdleBytes = cmp.Or(c.IdleBytes, defaultIdleBytes)
	c.AfterSurgeBytes = cmp.Or(c.AfterSurgeBytes, 2*defaultIdleBytes)
	c.RepairAfter = cmp.Or(c.RepairAfter, DefaultRepairAfter)
	c.ScrubEvery = cmp.Or(c.ScrubEvery, DefaultScrubEvery)
	c.EraseWithin = cmp.Or(c.EraseWithin, DefaultEraseWithin)
	c.Level = cmp.Or(c.Level, release.Level)

	n := &Node{control: newControl(c, uptime, wallMs)}
	n.loops = []Loop{n.control}
	for _, s := range n.control.set.Shards[Control+1:] {
		n.loops = append(n.loops, s)
	}
	for _, l := range n.loops {
		l.Advance(uptime, wallMs)
	}
	if err := n.control.recover(); err != nil {
		return nil, err
	}
	return n, nil
}

// Loops lists the node's loops, as in Config.Loops.
func (n *Node) Loops() []Loop { return n.loops }

// Assign returns the index of the loop to which a call must be submitted. Any goroutine may call it.
func (n *Node) Assign(c *Call) int { return n.control.set.Assign(c) }

// AssignedTo repeats Assign's answer. It is false for a call that was assigned by another Node.
func (n *Node) AssignedTo(c *Call) (index int, ok bool) { return n.control.set.AssignedTo(c) }

// LoopOf is the index of the loop that a Raft group belongs to.
func (n *Node) LoopOf(group uint32) int { return n.control.set.IndexOf(group) }

// Recipients has a bit for each loop that must Receive an envelope at once. The control loop must
// receive every envelope, but without its bit it need not be woken. Any goroutine may call it.
func (n *Node) Recipients(e *wire.Envelope) (loops uint64) {
	loops = n.control.set.Recipients(e)
	dir := n.control.copy.newest.Load()
	versionsDiffer := dir == nil || dir.Version != e.DirectoryVersion
	if loops == 0 || e.Ping || versionsDiffer {
		loops |= 1 << Control
	}
	return loops
}

// Broken reports that envelopes to a peer address may have been lost. refused means that no process
// listens there. It is for the control loop.
func (n *Node) Broken(addr string, refused bool) {
	if refused {
		n.control.refusedBy(addr)
	}
}

// Vitals describes the node from its memory. It is for the control loop, which also calls done.
func (n *Node) Vitals(done func(*tally.Vitals)) { n.control.vitals(done) }

// The defaults of Config.
const (
	DefaultScrubEvery  = upkeep.DefaultScrubEvery
	DefaultEraseWithin = upkeep.DefaultEraseWithin
	// DefaultRepairAfter outlasts a restart or a quick reboot.
	DefaultRepairAfter = 2 * time.Minute
)
