package shard

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/call"
	"intentledger/internal/server/clock"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/lanes"
	"intentledger/internal/server/leases"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/loop"
	"intentledger/internal/server/partition"
	"intentledger/internal/server/peers"
	"intentledger/internal/server/replica"
	"intentledger/internal/server/sched"
	"intentledger/internal/server/wire"
)

const (
	// Control is the index of the shard that runs on the node's control loop. It has the directory's
	// group and no partition, so no task's request ever runs there.
	Control = 0
	// Most is how many shards a node can have, that one included.
	Most = 64
)

// Node is what shards need of the rest of their node.
type Node interface {
	// Directory is the node's newest copy, or nil. Any goroutine may call it.
	Directory() *directory.Map
	// Learn takes a version of the directory. Any goroutine may call it.
	Learn(d *wire.Directory)
	// Copies and CaughtUpSince are as in directory.Host. Only the control loop calls them.
	Copies() []*wire.Directory
	CaughtUpSince(at time.Duration) bool
	// Condition must not be changed. Any goroutine may call it.
	Condition() *Condition
	// Send may lose, repeat or reorder envelopes. Any goroutine may call it.
	Send(peerAddr string, e *wire.Envelope)
	// Replaced is as in node.Env. Any goroutine may call it.
	Replaced(addr string)
	// ServeOwn takes the calls that need no leader. Only the control loop calls it.
	ServeOwn(c *Call) (taken bool)
}

// Condition is what the control loop has last found out about its own node.
type Condition struct {
	peers.Health
	Resting     bool          // It wants no leaderships.
	ReturnGap   time.Duration // between two that it asks back
	Sick        bool
	Dismissals  int // how often it has sent its clients away
	Line        leases.LineNews
	MakesRoom   bool // Its disk was full, and what is free now is for erasing the replicas that have moved away.
	SpareMemory int  // Bytes, before its memory is tight.
	Backlogged  bool // As in leases.Backlogs.
	// DistrustsKeys is as in partition.Host.
	DistrustsKeys bool
}

// AdmitForward finds room on the node for an operation that another has forwarded. Unless it refuses,
// release must be called once the operation has ended, if it is not nil. Any goroutine may call either.
type AdmitForward func(*wire.Command) (release func(), refused *v1.Error)

// Config describes the shards of a node.
type Config struct {
	Node  Node
	Name  string
	Run   uint64 // tells this start of the node from all others
	Level uint32 // the highest that the node knows
	Peers *peers.Table
	Probe partition.Probe
	Log   *slog.Logger
	// Restored is the operator's word that the disk is an old copy, or an empty one in its place.
	Restored bool
	// AdmitForward may be nil.
	AdmitForward AdmitForward
	// IdleBytes is the memory that all shards together spend on tasks with no work under way.
	IdleBytes int
	// AfterSurgeBytes is how much more they may spend on those just after many were busy.
	AfterSurgeBytes int
	DozeAbove       int // replicas; see doze.go
	Ledger          *ledger.Tuning
	Replica         replica.Tuning
	Sched           sched.Tuning
}

// Set is the shards of a node, and what they have in common.
type Set struct {
	Config
	Shards   []*Shard
	time     atomic.Pointer[clock.Time]
	returnAt atomic.Int64 // the uptime from which the node may ask for its next leadership

	// Join sets these, before any shard enters the cluster.
	id     uint64
	groups []group // by id
}

// group is what a node knows about a Raft group, whether or not it holds a replica. Other
// shards than its own may use only the first three fields, and part of outage.
type group struct {
	id    uint32
	shard *Shard
	hint  atomic.Uint64 // the last known leader

	leaderNews
	replica   *replica.Replica
	followed  uint64 // the replica's last leader, even while it has none
	ledTerm   uint64 // the last in which it served
	awake     bool
	turn      int // the replica to try when there is no hint
	waiting   []*Call
	opening   []*call.Request // see warmOpenings
	retired   bool            // its replica is closed, because the directory does not list it
	confirmed bool            // it has had a leader, or a search has let its replica campaign; see searchesFirst
	erasing   bool
	served    int // requests since the load was last weighed
	load      int
	outage    outage

	answeredAt time.Duration // when a forward of its calls last was
}

// NewSet makes a shard for each loop. There must be from 2 to Most.
func NewSet(c Config, disk *lanes.Disk, loops []loop.Env, uptime time.Duration, seeds *rand.Rand) *Set {
	set := &Set{Config: c}
	for i, env := range loops {
		s := &Shard{Set: set, index: i, env: env, rand: rand.New(rand.NewPCG(seeds.Uint64(), seeds.Uint64()))}
		s.clock.Uptime, s.steady = uptime, uptime
		s.scheduler = sched.New(c.Sched)
		s.disk = disk.NewUser(env, &s.clock)
		s.forwarded, s.linkByID = map[uint64]*Call{}, map[uint64]*link{}
		s.calls, s.polls = forwardedCalls, forwardedPolls
		s.passBeganAt.Store(int64(uptime))
		s.report.Store(&Report{})
		set.Shards = append(set.Shards, s)
	}
	return set
}

// Join gives the node its member id. Each shard must then Enter.
func (set *Set) Join(id uint64, groups uint32) {
	set.id = id
	set.groups = make([]group, groups)
	for i := range groups {
		set.groups[i].id, set.groups[i].shard = i, set.Shards[set.IndexOf(i)]
	}
}

// IndexOf names the shard that a group belongs to.
func (set *Set) IndexOf(group uint32) int {
	if group == directory.Group {
		return Control
	}
	return 1 + int(group-1)%set.partitionShards()
}

func (set *Set) partitionShards() int { return len(set.Shards) - 1 }

// Assign chooses the shard to which a call must be submitted, and returns its index. Any goroutine
// may call it.
func (set *Set) Assign(c *Call) int {
	dir := set.Node.Directory()
	if c.Command == nil {
		c.checkEncoded(dir)
	} else {
		c.request.Describe(c.Command)
		c.method = uint8(ledger.MethodNumber(c.Command.GetOp()))
	}
	index := Control
	switch {
	case dir == nil || isForControl(&c.request):
	case set.partitionShards() == 1:
		index = Control + 1
	case set.renewsAtSeveral(dir, c.Command.GetOp().GetRenew()):
		index = set.leastStuck()
	default:
		index = set.IndexOf(someGroupOf(dir, &c.request))
	}
	c.shard = set.Shards[index]
	return index
}

func (set *Set) renewsAtSeveral(dir *directory.Map, renew *v1.RenewRequest) bool {
	attempts := renew.GetAttempts()
	if len(attempts) < 2 {
		return false
	}
	first := set.IndexOf(dir.Partition(attempts[0].GetTask()))
	return slices.ContainsFunc(attempts[1:], func(a *v1.Attempt) bool { return set.IndexOf(dir.Partition(a.GetTask())) != first })
}

// leastStuck is the partitions' shard that has most lately begun a pass. If renewals waited for a
// stuck one to share them out, the leases of the others would end.
func (set *Set) leastStuck() int {
	byLatestPass := func(a, b *Shard) int { return cmp.Compare(a.PassBeganAt(), b.PassBeganAt()) }
	return slices.MaxFunc(set.Shards[Control+1:], byLatestPass).index
}

// Recipients has a bit for the index of each shard that must receive an envelope. Any goroutine may call it.
func (set *Set) Recipients(e *wire.Envelope) (shards uint64) {
	for _, m := range e.Messages {
		shards |= 1 << set.IndexOf(m.Group)
	}
	for _, f := range e.Forwards {
		shards |= 1 << set.IndexOf(f.GetGroup())
	}
	for _, news := range e.Successions {
		shards |= 1 << set.IndexOf(news.Group)
	}
	for _, a := range e.Answers {
		shards |= 1 << forwardedBy(a.Id)
	}
	return shards & (1<<len(set.Shards) - 1) // An earlier run may have had more shards.
}

// Leader is the last known leader of a group, or 0. Any loop may call it, once it has entered.
func (set *Set) Leader(group uint32) uint64 { return set.groups[group].hint.Load() }
