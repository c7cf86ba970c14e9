package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// The library ticks only leaders here. Followers keep their own time, which makes
// failover fast and ordered, and keeps the library's randomness out of the simulator.
const (
	heartbeatEvery = 100 * time.Millisecond
	// A follower forgets a silent leader a little before anyone campaigns, because it
	// ignores requests for its vote until then.
	forgetAfter  = 340 * time.Millisecond
	suspectAfter = 400 * time.Millisecond
	// stagger separates the campaigns of a group's followers.
	stagger = 50 * time.Millisecond
	// A leader that hears from no majority for this long steps down, so that its clients
	// move on at about the time that the majority has a new one.
	resignAfter = 500 * time.Millisecond
	// The library's own check is a backstop, and also ends a hand-over that hangs.
	quorumCheckTicks = 7
	// An election has this long to finish, doubled for each that failed, up to 16 times:
	// slow disks must still be able to elect.
	electionTime = 200 * time.Millisecond
	// The preferred leader asks for its place back after following this long.
	reclaimAfter = 2 * time.Second
)

type election struct {
	heardAt     time.Duration // from the leader
	campaignAt  time.Duration
	reclaimAt   time.Duration
	failedTerms int // terms begun since there was last a leader
	leaving     bool

	heartbeatAt     time.Duration
	followerHeard   map[uint64]time.Duration
	followerDamaged map[uint64]bool
	appliedAtBeat   uint64 // a follower that holds this much is at most a heartbeat behind
	lastAtBeat      uint64
}

// observe follows Raft's changes of term and role.
func (r *Replica) observe(rd raft.Ready) {
	newTerm := rd.HardState != nil && rd.GetTerm() != r.term
	if !newTerm && rd.SoftState == nil {
		return
	}
	led, previous := r.role == raft.StateLeader, r.leader
	if newTerm {
		r.term = rd.GetTerm()
	}
	if rd.SoftState != nil {
		r.role, r.leader = rd.RaftState, rd.Lead
	}
	if led {
		r.stopLeading()
	}
	now := r.host.Now()
	switch {
	case r.role == raft.StateLeader:
		r.failedTerms = 0
		r.heartbeatAt, r.appliedAtBeat = now+heartbeatEvery, r.applied.Index
		r.followerHeard, r.followerDamaged = map[uint64]time.Duration{}, map[uint64]bool{}
		for _, id := range voters(r.config) {
			r.followerHeard[id] = now
		}
	case r.leader != 0:
		r.failedTerms = 0
		if r.leader != previous {
			r.reclaimAt = now + r.jitter(reclaimAfter)
		}
	case led && r.raft.BasicStatus().GetVote() == raft.None:
		r.campaignAt = now // unseated by a replica that lost data, not by a rival
	case newTerm || led:
		r.campaignAt = now + r.jitter(electionTime<<min(r.failedTerms, 4))
		r.failedTerms++
	}
	r.host.LeaderChanged(r)
}

// jitter draws a time from d to twice d.
func (r *Replica) jitter(d time.Duration) time.Duration {
	return d + time.Duration(r.host.Rand().Int64N(int64(d)))
}

// campaignAfter sets this replica's turn, counted without the leader that may be lost. A damaged
// replica comes last: it leads only so that its log reaches the others.
func (r *Replica) campaignAfter(d time.Duration) {
	turn := 0
	for _, id := range r.placement.Target {
		if id == r.self {
			break
		}
		if id != r.leader {
			turn++
		}
	}
	if r.Damaged() {
		turn += len(r.placement.Target)
	}
	r.campaignAt = r.host.Now() + d + time.Duration(turn)*stagger
}

func (r *Replica) heardLeader(term uint64) {
	if term < r.term {
		return
	}
	r.heardAt = r.host.Now()
	r.campaignAfter(suspectAfter)
}

func (r *Replica) heardFollower(from uint64, m *wire.RaftMessage) {
	if r.role == raft.StateLeader && m.Term == r.term {
		r.followerHeard[from], r.followerDamaged[from] = r.host.Now(), m.Damaged
	}
}

func (r *Replica) heardCandidate(from, term uint64, last storage.Point) {
	if term <= r.term || r.role == raft.StateLeader {
		return
	}
	if from == r.leader {
		r.forgetLeader() // it would not campaign if it still led
	}
	if r.leader == 0 && r.failedTerms == 0 && behind(last, r.log.Last()) {
		r.campaignAt = min(r.campaignAt, r.host.Now()) // it cannot win, so don't wait a turn
	}
}

// PeerDown tells the replica that a member's process is known to be dead.
func (r *Replica) PeerDown(id uint64) {
	if r.running() && r.leader == id {
		r.campaignAfter(0)
		r.forgetLeader()
	}
}

func (r *Replica) forgetLeader() {
	r.step(&pb.Message{Type: pb.MsgForgetLeader.Enum()})
}

func (r *Replica) tickFollower(now time.Duration) {
	if r.leader != 0 && now-r.heardAt > forgetAfter {
		r.forgetLeader()
	}
	if !r.mayCampaign() {
		r.reclaimAt = now + reclaimAfter
		return
	}
	switch {
	case now >= r.campaignAt:
		// A pre-vote disturbs nobody, so it can be repeated often.
		r.campaignAt = now + r.jitter(stagger)
		_ = r.raft.Campaign() // it cannot fail
		r.host.Wake(r)
	case r.leader != 0 && r.placement.Target[0] == r.self && now >= r.reclaimAt && !r.Damaged():
		r.reclaimAt = now + r.jitter(reclaimAfter/2)
		if _, _, commit := r.log.HardState(); r.applied.Index >= min(commit, r.synced.Index) && !r.host.Resting() {
			r.step(&pb.Message{Type: pb.MsgTransferLeader.Enum(), From: &r.self})
		}
	}
}

func (r *Replica) tickLeader(now time.Duration) {
	switch alone := len(r.config.Voters) == 1; {
	case !r.hearsMajority(r.config.Voters) || !r.hearsMajority(r.config.Outgoing) || r.host.DiskStalled() && !alone:
		r.resign()
	case now >= r.heartbeatAt:
		// On a common beat, so that a node's groups share their packets.
		r.heartbeatAt = now.Truncate(heartbeatEvery) + heartbeatEvery
		r.raft.Tick()
		r.reconcile()
		if r.Damaged() {
			r.handToAny()
		}
		r.host.Wake(r)
		r.log.Release(r.appliedAtBeat)
		r.appliedAtBeat, r.lastAtBeat = r.applied.Index, r.log.Last().Index
	}
}

func (r *Replica) hearsMajority(of []uint64) bool {
	heard := 0
	for _, id := range of {
		if id == r.self || r.host.Now()-r.followerHeard[id] <= resignAfter {
			heard++
		}
	}
	return len(of) == 0 || heard > len(of)/2
}

// resign steps down without a new term. The library has no call for that, but a quorum
// check clears its record of who is active, so a second one finds nobody.
func (r *Replica) resign() {
	for range 2 {
		r.step(&pb.Message{Type: pb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)})
	}
}

func (r *Replica) caughtUp(peer uint64) bool {
	return r.progress(peer).Match >= r.appliedAtBeat && r.host.Now()-r.followerHeard[peer] < 2*heartbeatEvery
}
