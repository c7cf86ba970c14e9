package raftdriver

import (
	"testing"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/wire"
)

// member is a driver with an owner whose disk syncs at once.
type member struct {
	*Driver
	log       *raft.MemoryStorage
	voters    *pb.ConfState
	lost      uint64 // the index of an entry whose data is lost, or 0
	old       uint64
	noCredit  bool
	copied    int
	applyLate bool // it leaves committed entries unapplied
	woken     bool
	direct    bool // it lets entries go past the library
	diskHangs bool // no append ends
	stalled   bool // and its node has noticed
	stages    bool // it still shows the append, and calls Staged
}

type memoryLog struct{ *raft.MemoryStorage }

func (l memoryLog) HardState() (term, vote, commit uint64) {
	state, _, _ := l.InitialState()
	return state.GetTerm(), state.GetVote(), state.GetCommit()
}

func (m *member) VotersSettled() bool { return m.direct }
func (m *member) Wake()               { m.woken = true }
func (m *member) DiskStalled() bool   { return m.stalled }
func (m *member) OldThrough() uint64  { return m.old }
func (m *member) MayCopy() bool       { return !m.noCredit }
func (m *member) Copied(size int)     { m.copied += size }

func (m *member) Snapshot() (*pb.Snapshot, error) {
	status := m.BasicStatus()
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: &status.Applied, Term: status.Term, ConfState: m.voters}}, nil
}

func (m *member) ReadableBefore(lo, hi uint64) uint64 {
	if m.lost >= lo {
		return min(hi, m.lost)
	}
	return hi
}

// flush carries out all that the driver has decided, and returns the messages for its peers.
func (m *member) flush(t *testing.T) (out []*pb.Message) {
	for m.HasReady() {
		for _, message := range m.Ready().Messages {
			results := message.Responses
			switch message.GetType() {
			case pb.MsgStorageAppend:
				if m.stages {
					m.store(t, message)
					m.Staged(message)
				}
				if m.diskHangs {
					continue
				}
				m.store(t, message)
			case pb.MsgStorageApply:
				if m.applyLate {
					continue
				}
			default:
				results = []*pb.Message{message}
			}
			for _, result := range results {
				if result.GetTo() == m.self {
					m.Step(result)
				} else {
					out = append(out, result)
				}
			}
		}
	}
	return out
}

func (m *member) store(t *testing.T, message *pb.Message) {
	must(t, m.log.Append(message.Entries))
	if message.Term != nil {
		must(t, m.log.SetHardState(&pb.HardState{Term: message.Term, Vote: message.Vote, Commit: message.Commit}))
	}
}

// cluster is members 1, 2 and 3. All their messages go through Encode and Decode.
type cluster struct {
	t       *testing.T
	members map[uint64]*member
	// deliver may change a message, and says whether it arrives.
	deliver func(*pb.Message) bool
}

func deliverAll(*pb.Message) bool { return true }

func allButTo(id uint64) func(*pb.Message) bool {
	return func(m *pb.Message) bool { return m.GetTo() != id }
}

// newCluster returns one that member 1 leads in term 1, with one entry that all have applied.
func newCluster(t *testing.T) *cluster {
	c := &cluster{t: t, members: map[uint64]*member{}, deliver: deliverAll}
	for id := uint64(1); id <= 3; id++ {
		m := &member{log: raft.NewMemoryStorage(), voters: &pb.ConfState{Voters: []uint64{1, 2, 3}, AutoLeave: new(false)}}
		var err error
		m.Driver, err = New(Config{Self: id, Members: m.voters, MessageBytes: 1 << 10, Log: memoryLog{m.log}, Replica: m})
		must(t, err)
		c.members[id] = m
	}
	c.members[1].Campaign()
	c.run()
	c.expect(1, raft.StateLeader, 1, 1)
	return c
}

// run exchanges messages until none is left.
func (c *cluster) run() {
	for busy := true; busy; {
		busy = false
		for id := uint64(1); id <= 3; id++ {
			for _, sent := range c.members[id].flush(c.t) {
				busy = true
				to := c.members[sent.GetTo()]
				encoded := &wire.RaftMessage{}
				Encode(sent, encoded)
				arriving := to.Decode(id, encoded)
				if c.deliver(arriving) {
					to.Step(arriving)
				}
			}
		}
	}
}

func (c *cluster) propose(entries ...string) {
	for _, data := range entries {
		must(c.t, c.members[1].Propose([]byte(data)))
		c.run()
	}
}

func (c *cluster) heartbeat() {
	c.members[1].TickLeader()
	c.run()
}

func (c *cluster) expect(id uint64, role raft.StateType, term, leader uint64) {
	c.t.Helper()
	s := c.members[id].BasicStatus()
	if s.RaftState != role || s.GetTerm() != term || s.Lead != leader {
		c.t.Fatalf("member %d is %v in term %d under leader %d; want %v, %d, %d", id, s.RaftState, s.GetTerm(), s.Lead, role, term, leader)
	}
}

func (c *cluster) expectLog(id, last, commit uint64) {
	c.t.Helper()
	m := c.members[id]
	gotLast, _ := m.log.LastIndex()
	gotCommit := m.BasicStatus().GetCommit()
	if gotLast != last || gotCommit != commit {
		c.t.Fatalf("member %d has %d entries, and %d committed; want %d and %d", id, gotLast, gotCommit, last, commit)
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
