package raftdriver

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/wire"
)

// A group carries entries directly whenever it can, as replicas do. A test decides when each disk syncs, and
// when each packet arrives. Every entry that is handed out is checked.
type group struct {
	t       *testing.T
	peers   []*peer // by id, from 1
	packets []packet
	applied []string // by index, from 1

	proposed, led, followed int // The last two count what went past the library.
}

type peer struct {
	member
	afterSync []func()
	durable   []uint64 // the terms of its entries, as of its last sync
	applied   uint64
}

type packet struct {
	from, to uint64
	message  *wire.RaftMessage
}

// newGroup returns one that member 1 leads.
func newGroup(t *testing.T, size, messageBytes int) *group {
	g, voters := &group{t: t}, &pb.ConfState{AutoLeave: new(false)}
	for id := range uint64(size) {
		voters.Voters = append(voters.Voters, id+1)
	}
	for _, id := range voters.Voters {
		p := &peer{member: member{log: raft.NewMemoryStorage(), voters: voters, direct: true}}
		var err error
		p.Driver, err = New(Config{Self: id, Members: voters, MessageBytes: messageBytes, Log: memoryLog{p.log}, Replica: &p.member})
		must(t, err)
		g.peers = append(g.peers, p)
	}
	g.peers[0].Campaign()
	g.run()
	g.heartbeat(g.peers[0])
	return g
}

func (g *group) send(p *peer, m *pb.Message) {
	if m.GetTo() == p.self {
		p.Step(m)
		return
	}
	encoded := &wire.RaftMessage{}
	Encode(m, encoded)
	g.packets = append(g.packets, packet{p.self, m.GetTo(), encoded})
}

func (g *group) storeDirectly(p *peer, entries []*pb.Entry, ack Ack) {
	must(g.t, p.log.Append(entries))
	p.afterSync = append(p.afterSync, func() { g.send(p, p.Acknowledge(ack)) })
}

func (g *group) propose(p *peer) {
	g.proposed++
	data := fmt.Append(nil, "entry ", g.proposed)
	if entries, ack, ok := p.LeadDirectly(data); ok {
		g.led++
		for m := range p.Appends {
			g.send(p, m)
		}
		g.storeDirectly(p, entries, ack)
	} else {
		_ = p.Propose(data) // Only a leader takes it.
	}
	clear(data)
}

func (g *group) arrive(sent packet) {
	p := g.peers[sent.to-1]
	m := p.Decode(sent.from, sent.message)
	if m.GetType() == pb.MsgApp {
		HideCommit(m) // Heartbeats bring it.
		if ack, ok := p.FollowDirectly(m); ok {
			g.followed++
			g.storeDirectly(p, m.Entries, ack)
			return
		}
	}
	p.Step(m)
}

func (g *group) flush(p *peer) {
	g.apply(p, p.TakeCommitted())
	if !p.HasReady() {
		return
	}
	for _, m := range p.Ready().Messages {
		respond := func() {
			for _, response := range m.Responses {
				g.send(p, response)
			}
		}
		switch m.GetType() {
		case pb.MsgStorageAppend:
			if last, _ := p.log.LastIndex(); len(m.Entries) > 0 && m.Entries[0].GetIndex() <= last {
				if term, _ := p.log.Term(m.Entries[0].GetIndex()); term == m.Entries[0].GetTerm() {
					g.t.Fatalf("member %d stores entry %d twice", p.self, m.Entries[0].GetIndex())
				}
			}
			p.store(g.t, m)
			if p.BasicStatus().RaftState == raft.StateLeader {
				p.Staged(m)
			}
			p.afterSync = append(p.afterSync, respond)
		case pb.MsgStorageApply:
			g.apply(p, m.Entries)
			respond()
		default:
			g.send(p, m)
		}
	}
}

func (g *group) apply(p *peer, entries []*pb.Entry) {
	for _, e := range entries {
		if p.applied++; e.GetIndex() != p.applied {
			g.t.Fatalf("member %d is handed entry %d in place of %d", p.self, e.GetIndex(), p.applied)
		}
		found := fmt.Sprintf("%q of term %d", e.Data, e.GetTerm())
		if int(p.applied) > len(g.applied) {
			g.expectDurable(e)
			g.applied = append(g.applied, found)
		}
		if want := g.applied[p.applied-1]; found != want {
			g.t.Fatalf("entry %d is %s at member %d, and %s elsewhere", p.applied, found, p.self, want)
		}
	}
}

func (g *group) expectDurable(e *pb.Entry) {
	holders := 0
	for _, p := range g.peers {
		if i := int(e.GetIndex()) - 1; i < len(p.durable) && p.durable[i] == e.GetTerm() {
			holders++
		}
	}
	if holders <= len(g.peers)/2 {
		g.t.Fatalf("entry %d is committed, and only %d members have synced it", e.GetIndex(), holders)
	}
}

func (g *group) sync(p *peer) {
	last, _ := p.log.LastIndex()
	p.durable = p.durable[:0]
	for i := range last {
		term, _ := p.log.Term(i + 1)
		p.durable = append(p.durable, term)
	}
	due := p.afterSync
	p.afterSync = nil
	for _, then := range due {
		then()
	}
}

// run goes on until nothing is left to do. Packets to the absent members are lost.
func (g *group) run(absent ...uint64) {
	hasWork := func(p *peer) bool { return p.HasReady() || len(p.afterSync) > 0 || p.lead.commit > p.handedOut }
	for len(g.packets) > 0 || slices.ContainsFunc(g.peers, hasWork) {
		for _, p := range g.peers {
			g.flush(p)
			g.sync(p)
		}
		sent := g.packets
		g.packets = nil
		for _, each := range sent {
			if !slices.Contains(absent, each.to) {
				g.arrive(each)
			}
		}
	}
}

func (g *group) heartbeat(p *peer) {
	p.TickWithoutQuorumCheck()
	g.run()
}

func (g *group) write(count int, absent ...uint64) {
	for range count {
		g.propose(g.peers[0])
		g.run(absent...)
	}
}

func (g *group) expectAppliedByAll(count int) {
	g.t.Helper()
	for _, p := range g.peers {
		if int(p.applied) != count {
			g.t.Fatalf("member %d has applied %d entries of %d", p.self, p.applied, count)
		}
	}
}

func TestASteadyGroupCommitsWithoutTheLibrary(t *testing.T) {
	g := newGroup(t, 3, 1<<10)
	g.write(10)
	if leader := g.peers[0]; g.led != 10 || g.followed != 20 || leader.applied != 11 || leader.Progress(2).Match != 11 {
		t.Fatalf("%d entries were led directly, %d followed, and %d applied", g.led, g.followed, leader.applied)
	}
	g.heartbeat(g.peers[0])
	g.expectAppliedByAll(11)
	if want := `"entry 10" of term 1`; g.applied[10] != want {
		t.Errorf("the last entry is %s; want %s", g.applied[10], want)
	}
}

func TestAGroupIsSteadyAgainOnceALostFollowerIsSentNothing(t *testing.T) {
	g := newGroup(t, 3, 1<<10)
	if g.write(mostUnacknowledged+10, 3); g.led != mostUnacknowledged {
		t.Fatalf("%d entries were sent directly to a follower that acknowledges none", g.led)
	}
	g.write(MaxInflightMessages, 3)
	before := g.led
	if g.write(10, 3); g.led != before+10 {
		t.Fatalf("%d entries of 10 were led directly, once the library had paused that follower", g.led-before)
	}
	g.heartbeat(g.peers[0])
	g.heartbeat(g.peers[0])
	g.expectAppliedByAll(1 + g.proposed)
}

func TestAFollowerVotesByEntriesThatTheLibraryHadNotSeen(t *testing.T) {
	g := newGroup(t, 3, 1<<10)
	g.write(1, 3)
	follower, rival := g.peers[1], g.peers[2]
	follower.ForgetLeader()
	g.write(2, 3) // The first shows it its leader again.
	if len(follower.follow.unshown) == 0 {
		t.Fatal("the library has seen all entries")
	}
	last := rival.last
	g.arrive(packet{3, 2, &wire.RaftMessage{
		Type: int32(pb.MsgVote), Term: 2, Index: last.index + 2, LogTerm: last.term, Context: []byte("CampaignTransfer"),
	}})
	if status := follower.BasicStatus(); status.GetTerm() != 2 || status.GetVote() != raft.None {
		t.Errorf("in term %d it votes for %d, who lacks a committed entry", status.GetTerm(), status.GetVote())
	}
}

func TestDirectEntriesSurviveAnyOrderOfEvents(t *testing.T) {
	led, followed := 0, 0
	for seed := range uint64(300) {
		dice := rand.New(rand.NewPCG(seed, 0))
		g := newGroup(t, []int{1, 2, 3, 3, 3, 4, 5, 5}[seed%8], []int{20, 1 << 10}[dice.IntN(2)])
		trouble := []int{100, 1000, 10000}[dice.IntN(3)]
		for range 3000 {
			g.doAnything(dice, trouble)
		}
		g.recover()
		g.expectAppliedByAll(len(g.applied))
		led, followed = led+g.led, followed+g.followed
	}
	if led < 5000 || followed < 5000 {
		t.Errorf("only %d entries were led directly, and %d followed", led, followed)
	}
}

// doAnything causes each kind of fault once in about trouble calls.
func (g *group) doAnything(dice *rand.Rand, trouble int) {
	p := g.peers[dice.IntN(len(g.peers))]
	leads := p.BasicStatus().RaftState == raft.StateLeader
	switch fault, step := dice.IntN(trouble), dice.IntN(100); {
	case fault == 0:
		for _, each := range g.peers {
			each.ForgetLeader()
		}
		p.Campaign()
	case fault == 1 && leads:
		p.HandTo(uint64(1 + dice.IntN(len(g.peers))))
	case fault == 2 && len(g.packets) > 0:
		g.packets = g.packets[1:]
	case fault == 3 && len(g.packets) > 0:
		g.packets = append(g.packets, g.packets[0])
	case fault == 4:
		dice.Shuffle(len(g.packets), func(i, j int) { g.packets[i], g.packets[j] = g.packets[j], g.packets[i] })
	case step < 1 && leads:
		p.TickLeader()
	case step < 10 && leads:
		g.propose(p)
	case step < 25:
		g.sync(p)
	case step < 60:
		g.flush(p)
	case len(g.packets) > 0:
		first := g.packets[0]
		g.packets = g.packets[1:]
		g.arrive(first)
	}
}

// recover has each member try to lead, so one with the longest log does.
func (g *group) recover() {
	g.run()
	for _, p := range g.peers {
		for _, each := range g.peers {
			each.RaiseTerm(each.BasicStatus().GetTerm() + 1)
		}
		p.Campaign()
		g.run()
		if p.BasicStatus().RaftState == raft.StateLeader {
			g.heartbeat(p)
			g.heartbeat(p)
		}
	}
}
