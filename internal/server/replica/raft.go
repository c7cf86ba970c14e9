package replica

import (
	"fmt"
	"io"
	"log"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"intentledger/internal/server/storage"
)

const (
	// maxMessageBytes bounds an append, so that a replica that catches up holds no other up.
	// One entry may be larger.
	maxMessageBytes = 256 << 10
	// A follower is sent at most this much that it has not acknowledged.
	maxInflightBytes    = 4 << 20
	maxInflightMessages = 256
)

// raftStorage shows Raft the group's part of the shared log.
type raftStorage struct {
	*storage.GroupLog
	r *Replica
}

func (s raftStorage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	term, vote, commit := s.HardState()
	return &pb.HardState{Term: &term, Vote: &vote, Commit: &commit}, confState(s.r.config), nil
}

func (s raftStorage) Snapshot() (*pb.Snapshot, error) {
	return s.r.offer()
}

// quietLogger drops Raft's commentary without formatting it, and keeps its panics.
type quietLogger struct{ *raft.DefaultLogger }

func (quietLogger) Infof(string, ...any)    {}
func (quietLogger) Warningf(string, ...any) {}

func (r *Replica) startRaft() {
	if r.refetch.blocked {
		return
	}
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        r.self,
		ElectionTick:              quorumCheckTicks,
		HeartbeatTick:             1,
		Storage:                   raftStorage{r.log, r},
		Applied:                   r.applied.Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             uint64(r.tuning.MessageBytes),
		MaxCommittedSizePerReady:  uint64(4 * r.tuning.MessageBytes),
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    quietLogger{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}},
	})
	if err != nil {
		panic(fmt.Errorf("start group %d: %w", r.group, err))
	}
	r.raft = node
	r.term, _, _ = r.log.HardState()
	r.acked = r.log.Last()
	r.dropReachedFloors()
	r.campaignAfter(0)
	r.host.Wake(r)
}

// Flush carries out what Raft has decided since the last call. Only if propose is true does it start
// the queued reads, and make the queued writes due for Judge. What is committed waits for Apply.
func (r *Replica) Flush(propose bool) {
	if !r.running() {
		return
	}
	if r.serving && propose {
		r.beginRound()
	}
	if !r.raft.HasReady() {
		return
	}
	rd := r.raft.Ready()
	r.observe(rd)
	// The append comes after the messages that depend on it, so it is staged first.
	for _, m := range rd.Messages {
		if m.GetType() == pb.MsgStorageAppend {
			r.store(m)
		}
	}
	if r.closed {
		return
	}
	for _, m := range rd.Messages {
		switch m.GetType() {
		case pb.MsgStorageAppend:
		case pb.MsgStorageApply:
			r.committed = append(r.committed, m)
		case pb.MsgVote:
			// A candidate that could forget its term could also tell a restarted voter that
			// the term never began, and be given a second vote in it.
			r.afterSync(func() { r.sendRaft(m) })
		default:
			r.sendRaft(m)
		}
	}
	r.serveReads(rd.ReadStates)
}

// Behind reports whether committed entries wait for Apply.
func (r *Replica) Behind() bool { return len(r.committed) > 0 && r.running() }

// Apply runs committed entries until it has used a budget of bytes or a slice of time, and returns
// what is left of the budget. With math.MaxInt it runs them all, however long that takes.
func (r *Replica) Apply(budget int) int {
	all, slice := budget == math.MaxInt, r.beginSlice()
	for budget > 0 && r.Behind() {
		m := r.committed[0]
		budget -= len(m.Entries[0].Data)
		r.apply(m.Entries[0])
		if r.closed {
			break
		}
		if m.Entries = m.Entries[1:]; len(m.Entries) == 0 {
			r.committed = slices.Delete(r.committed, 0, 1)
			r.deliver(m.Responses)
		}
		r.serveReads(nil)
		if !all && slice.over() {
			break
		}
	}
	return budget
}

func (r *Replica) afterSync(f func()) {
	r.host.AfterSync(func() {
		if !r.closed {
			f()
		}
	})
}

// store stages an append, and delivers its acknowledgements and votes once it is durable.
func (r *Replica) store(m *pb.Message) {
	if m.Snapshot != nil {
		m.Snapshot = nil
		r.Apply(math.MaxInt) // Raft counts on hearing that what it handed out was applied
		if r.closed {
			return
		}
		r.install(func() { r.store(m) })
		return
	}
	if len(m.Entries) > 0 {
		r.log.Append(m.Entries)
		r.noteConfigs(m.Entries)
	}
	if m.Term != nil {
		r.log.SetHardState(m.GetTerm(), m.GetVote(), m.GetCommit())
	}
	if len(m.Responses) == 0 {
		return
	}
	if r.blank || len(r.floors) > 0 {
		r.storeStanding()
	}
	last := r.log.Last()
	r.afterSync(func() {
		r.synced = last
		r.dropReachedFloors()
		r.deliver(m.Responses)
		r.releaseAcks()
	})
}

func (r *Replica) deliver(responses []*pb.Message) {
	for _, m := range responses {
		if m.GetTo() == r.self {
			r.step(m)
		} else {
			r.sendRaft(m)
		}
	}
}

func (r *Replica) progress(peer uint64) (found tracker.Progress) {
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id == peer {
			found = p
		}
	})
	return found
}
