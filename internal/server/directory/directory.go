// Package directory holds what the whole cluster shares: its members, the partition map,
// the providers and the API keys. It is one more Raft group, and every node keeps a copy,
// so partitions serve and elect without it.
package directory

import (
	"bytes"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/call"
	"intentledger/internal/server/facts"
	"intentledger/internal/server/format1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/peers"
	"intentledger/internal/server/replica"
	"intentledger/internal/server/standby"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// Group is the directory's Raft group. Partitions are numbered from 1.
const Group uint32 = 0

var stateKey = []byte("directory")

// Put adds a directory to a batch of the state.
func Put(w ledger.Writer, d *wire.Directory) { w.Put(stateKey, wire.Encode(d)) }

// Get reads what Put wrote, or returns nil.
func Get(store ledger.Store) *wire.Directory {
	data := store.Get(stateKey)
	if data == nil {
		return nil
	}
	d := &wire.Directory{}
	if err := d.UnmarshalVT(data); err != nil {
		panic(fmt.Errorf("directory: %w: %w", storage.ErrDamaged, err))
	}
	return d
}

// FromRecord returns the directory in a record of a state. It is nil for any other record.
func FromRecord(key, value []byte) *wire.Directory {
	d := &wire.Directory{}
	if !bytes.Equal(key, stateKey) || value == nil || d.UnmarshalVT(value) != nil {
		return nil
	}
	return d
}

// planEvery is how often the leader looks for replicas to move, if anything has changed.
const planEvery = 200 * time.Millisecond

// Host is the node, as the directory sees it.
type Host interface {
	Now() time.Duration
	UnixMs() int64
	Rand() *rand.Rand
	// Copies returns a new list of the node's own copy, and of any that it has been shown from another history.
	Copies() []*wire.Directory
	// CaughtUpSince reports whether the node's copy includes that of each member, as shown since a time.
	// It starts to ping the others.
	CaughtUpSince(at time.Duration) bool
	// Learn is called with each new version.
	Learn(d *wire.Directory)
	// Probe starts to ping a member, and reports whether it has left the pings
	// unanswered since an earlier call.
	Probe(member uint64) (silent bool)
	// Health is what a member last said of itself. Every member pings the directory's leader every few seconds.
	Health(member uint64) *peers.Health
	// Serves asks whether a group has a leader that a majority follows. It calls done later.
	Serves(group uint32, done func(bool))
}

// Machine implements replica.Machine.
type Machine struct {
	replica *replica.Replica
	store   ledger.Store
	host    Host
	// state is never changed once the host has learned it. It is nil on a replica without data.
	state *wire.Directory
	// judged is state with the changes that this leader has proposed.
	judged *wire.Directory
	places *places               // in judged
	known  map[uint64]knownLevel // by member; see level.go

	planAt  time.Duration
	planned uint64 // the version
	// absent lists the members that have held up a move, for as long as they stay silent and
	// are not lost. Only the leader knows them. Its successor is told again.
	absent  []uint64
	fitness fitness

	moves        map[uint32]*move // by group; see stalls.go
	watchMovesAt time.Duration

	sealing sealingSince // See standby.go.

	// See recovery.go.
	doubtedAt   time.Duration // since when this leader has known that a recovery is needed, or 0
	recoveryDue bool
	hurried     bool            // by an operator
	postponed   []*call.Request // until the next Tick
}

// NewMachine returns the machine of a replica whose records are in store.
func NewMachine(r *replica.Replica, store ledger.Store, host Host) *Machine {
	return &Machine{replica: r, store: store, host: host}
}

// Load implements replica.Machine.
func (m *Machine) Load() {
	m.judged, m.places = Get(m.store), newPlaces()
	m.commit(m.judged)
}

// Forget implements replica.Machine.
func (m *Machine) Forget() { m.Load() }

func (m *Machine) commit(d *wire.Directory) {
	m.state = d
	if d != nil {
		m.host.Learn(d)
	}
}

// Save implements replica.Machine.
func (m *Machine) Save(b *storage.Batch) {
	if m.judged != nil {
		Put(b, m.judged)
	}
}

// Judge implements replica.Machine. The entry holds the difference that the commands made.
func (m *Machine) Judge(pulled iter.Seq[*call.Request]) ([]byte, func(answer bool)) {
	requests := slices.Collect(pulled)
	base, draft := m.judged, newDraft(m.judged, m.places)
	next := draft.Directory
	replies := make([]wire.Reply, len(requests))
	inDoubt := m.wentBack(base)
	if inDoubt && m.recoveryDue {
		m.recover(draft)
		inDoubt, m.doubtedAt, m.recoveryDue = false, 0, false
	}
	for i, q := range requests {
		if inDoubt {
			replies[i].Result = wire.Errorf(connect.CodeUnavailable, "the directory is recovering")
			continue
		}
		// The command is copied through its encoding, because its strings may alias a large buffer.
		var own wire.Command
		if err := own.UnmarshalVT(wire.Encode(q.Command)); err != nil {
			panic(err)
		}
		// A plan holds only for the very state that it was made for.
		if plan := own.GetReplan(); plan == nil || plan.Version == next.Version && next.EqualVT(base) {
			draft.actor, draft.unixMs = own.Actor, m.host.UnixMs()
			replies[i].Result = draft.change(&own)
			replies[i].ToSpread = draft.toSpread(&own)
		}
	}
	if !inDoubt {
		m.raiseLevel(next)
		readmit(next)
	}
	// The entry that raises the level is of that level, so a node that was rolled back stops at it.
	entry := facts.Entry{Level: LevelOf(next)}
	if !next.EqualVT(base) {
		next.Version++
		m.judged, entry.Record = next, wire.Encode(Diff(base, next))
	}
	judged := m.judged
	return entry.Encode(), func(answer bool) {
		m.commit(judged)
		for i := 0; answer && i < len(requests); i++ {
			q, reply := requests[i], &replies[i]
			// No node can tell that its settings of a known provider are old, so the asker is given the new ones.
			mayHaveChangedProvider := judged != base && reply.Result.GetSetProvider().GetVersion() > 1
			if mayHaveChangedProvider || answeredWithDirectory(q.Command) {
				reply.Directory = judged
			}
			q.Answer(reply)
		}
	}
}

// answeredWithDirectory is false for the commands that come in numbers, whose senders can wait for
// gossip. A node that is asked for a provider that it does not know reads the directory first.
func answeredWithDirectory(c *wire.Command) bool {
	switch c.Kind.(type) {
	case *wire.Command_Settled, *wire.Command_Sighting, *wire.Command_KnownLevel, *wire.Command_Op, *wire.Command_WorkerSeen,
		*wire.Command_ProviderSpread, *wire.Command_Relist, *wire.Command_FirstKey, *wire.Command_PutAudit:
		return false
	}
	return true
}

// Fold implements replica.Machine.
func (m *Machine) Fold(_ uint64, data []byte, mayRepeat bool) error {
	next, err := fold(m.state, data, mayRepeat)
	if err == nil {
		m.judged = next
		m.commit(next)
	}
	return err
}

func fold(d *wire.Directory, data []byte, mayRepeat bool) (*wire.Directory, error) {
	if facts.IsFormat1(data) {
		return format1.Directory(d, data)
	}
	var entry facts.Entry
	if err := entry.Decode(data); err != nil || entry.Record == nil {
		return d, err
	}
	var delta wire.Delta
	if err := delta.UnmarshalVT(entry.Record); err != nil {
		return nil, err
	}
	if mayRepeat && delta.Base < d.GetVersion() {
		return d, nil
	}
	if delta.Base != d.GetVersion() {
		return nil, fmt.Errorf("a change to version %d of the directory, which is at %d", delta.Base, d.GetVersion())
	}
	return Patch(d, &delta), nil
}

func (d draft) change(c *wire.Command) *v1.Result {
	if why := standby.WhyIdle(d.Directory); why != "" && changesCatalog(c) {
		return wire.Errorf(connect.CodeUnavailable, "%s", why)
	}
	if refusal := d.checkKeyChange(c); refusal != nil {
		return wire.Failed(refusal)
	}
	switch kind := c.Kind.(type) {
	case *wire.Command_CopyCatalog:
		return d.copyCatalog(kind.CopyCatalog)
	case *wire.Command_Depart:
		return d.depart(kind.Depart)
	case *wire.Command_Arrive:
		return d.arrive(kind.Arrive)
	case *wire.Command_PutKey:
		return d.putKey(kind.PutKey)
	case *wire.Command_RevokeKey:
		return d.revokeKey(kind.RevokeKey, c.SuspendsDescendants, c.Actor)
	case *wire.Command_SetFeed:
		return d.setFeed(kind.SetFeed)
	case *wire.Command_NarrowKey:
		return d.narrowKey(kind.NarrowKey)
	case *wire.Command_PutAudit:
		d.mergeAudit(kind.PutAudit.Records)
	case *wire.Command_ConfirmKey:
		return d.confirmKey(kind.ConfirmKey)
	case *wire.Command_FirstKey:
		d.noteFirstKey(kind.FirstKey)
	case *wire.Command_Op:
		return d.setProviderOnRecord(c.Namespace, kind.Op.GetSetProvider())
	case *wire.Command_SetRetention:
		return d.setRetention(kind.SetRetention)
	case *wire.Command_WorkerSeen:
		d.noteWorker(kind.WorkerSeen)
	case *wire.Command_ProviderSpread:
		d.noteSpread(kind.ProviderSpread)
	case *wire.Command_Join:
		join(d.Directory, kind.Join)
	case *wire.Command_Drain:
		return drain(d.Directory, kind.Drain)
	case *wire.Command_Remove:
		return remove(d.Directory, kind.Remove)
	case *wire.Command_SetLeadingSites:
		return setLeadingSites(d.Directory, kind.SetLeadingSites.Sites)
	case *wire.Command_Locate:
		d.Members[kind.Locate.Id-1].Site = kind.Locate.Site
	case *wire.Command_Sighting:
		d.Members[kind.Sighting.Member-1].Lost = kind.Sighting.Lost
	case *wire.Command_Replan:
		for _, target := range kind.Replan.Targets {
			retarget(d.Placements[target.Group], target.Members)
		}
	case *wire.Command_Settled:
		settle(d.Placements[kind.Settled.Group], kind.Settled.Plan)
	case *wire.Command_Relist:
		relist(d.Directory, kind.Relist)
	}
	return nil
}

// Serve implements replica.Machine.
func (m *Machine) Serve(q *call.Request) {
	switch {
	case m.state == nil:
		q.Answer(&wire.Reply{Result: wire.Errorf(connect.CodeUnavailable, "every copy of the directory was lost")})
	case q.Command.GetInspect() != nil:
		m.replica.Read(q)
	case m.wentBack(m.state):
		m.hurried = m.hurried || q.Command.GetReadDirectory().GetHurries()
		m.postponed = append(m.postponed, q)
	case q.Command.GetReadDirectory() != nil:
		m.replica.Read(q)
	case m.isAboutStranger(q.Command):
		q.Answer(&wire.Reply{})
	case q.Command.GetKnownLevel() != nil:
		m.noteLevel(q)
	case q.Command.GetSighting().GetStalls():
		m.noteStall(q.Command.GetSighting())
		q.Answer(&wire.Reply{})
	case q.Command.GetSighting().GetLost() && !m.seemsLost(q.Command.GetSighting()):
		q.Answer(&wire.Reply{})
	default:
		m.replica.Propose(q)
	}
}

// isAboutStranger reports whether a node speaks of a member or a group that the directory does not
// have. A process that has outlived a restore of the others' disks may know of one.
func (m *Machine) isAboutStranger(c *wire.Command) bool {
	noMember := func(id uint64) bool { return id == 0 || id > uint64(len(m.state.Members)) }
	noGroup := func(group uint32) bool { return int(group) >= len(m.state.Placements) }
	switch kind := c.Kind.(type) {
	case *wire.Command_Sighting:
		return noMember(kind.Sighting.Member)
	case *wire.Command_Locate:
		return noMember(kind.Locate.Id)
	case *wire.Command_FirstKey:
		return noMember(kind.FirstKey.Member)
	case *wire.Command_Settled:
		return noGroup(kind.Settled.Group)
	case *wire.Command_Relist:
		return noGroup(kind.Relist.Group) || slices.ContainsFunc(slices.Concat(kind.Relist.Voters, kind.Relist.Outgoing), noMember)
	}
	return false
}

// AtHand implements replica.Machine.
func (m *Machine) AtHand(*call.Request) bool { return true }

// Read implements replica.Machine.
func (m *Machine) Read(q *call.Request) { q.Answer(&wire.Reply{Directory: m.state}) }

// Saved implements replica.Machine.
func (m *Machine) Saved() {}

// Lead implements replica.Machine.
func (m *Machine) Lead(uint64, *wire.Handoff) {
	m.planned, m.absent, m.known = 0, nil, map[uint64]knownLevel{}
	m.doubtedAt, m.recoveryDue, m.hurried, m.moves = 0, false, false, map[uint32]*move{}
	m.fitness = fitness{unfitSince: map[uint64]time.Duration{}}
	m.places = newPlaces() // An earlier leadership may have added what was never committed.
}

// HandOff implements replica.Machine.
func (m *Machine) HandOff(time.Duration) *wire.Handoff { return nil }

// Tick implements replica.Machine.
func (m *Machine) Tick() {
	m.bouncePostponed()
	if m.state == nil {
		return
	}
	m.tickRecovery()
	if !m.wentBack(m.state) {
		m.tickPlanner()
		m.callOffIfLate()
	}
}

// bouncePostponed sends requests back to their owners, who bring them again until their time is up.
func (m *Machine) bouncePostponed() {
	for _, q := range m.postponed {
		q.Bounce()
	}
	m.postponed = nil
}

func (m *Machine) propose(c *wire.Command) { m.replica.Propose(call.For(c)) }

func (m *Machine) tickPlanner() {
	m.watchMoves()
	m.absent = slices.DeleteFunc(m.absent, func(id uint64) bool {
		over := !m.host.Probe(id) || !usable(m.state.Members[id-1])
		if over {
			m.planned = 0
		}
		return over
	})
	if m.planned == m.state.Version || m.host.Now() < m.planAt {
		return
	}
	m.planned, m.planAt = m.state.Version, m.host.Now()+planEvery
	if targets := Plan(m.state, m.stalledGroups(), slices.Concat(m.absent, m.fitness.passedOver)...); len(targets) > 0 {
		plan := &wire.Replan{Version: m.state.Version, Targets: targets}
		m.propose(&wire.Command{Kind: &wire.Command_Replan{Replan: plan}})
	}
}

// Follow implements replica.Machine.
func (m *Machine) Follow() { m.bouncePostponed() }
