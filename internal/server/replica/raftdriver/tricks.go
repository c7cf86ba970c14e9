package raftdriver

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// The library has no call for any of these. Each shows it a message that no peer sent, or hides part
// of one. A message from raft.LocalAppendThread passes the library's check for unknown senders.

// RaiseTerm makes this member a follower with no leader and no vote in a later term. Any response
// of a higher term does that.
func (d *Driver) RaiseTerm(term uint64) {
	d.Step(&pb.Message{Type: pb.MsgAppResp.Enum(), From: new(raft.LocalAppendThread), Term: &term})
}

// Resign makes a leader a follower in the same term. A quorum check clears the library's record of
// who is active, so a second one finds nobody. The only voter of a group cannot resign.
func (d *Driver) Resign() {
	for range 2 {
		d.Step(&pb.Message{Type: pb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)})
	}
}

// TickWithoutQuorumCheck sends a round of heartbeats and stops the library's clock, so that a leader
// can wait for its followers beyond QuorumCheckTicks. During a hand-over the clock runs all the
// same, since the successor was promised a deadline.
func (d *Driver) TickWithoutQuorumCheck() {
	if d.BasicStatus().LeadTransferee != raft.None {
		d.TickLeader()
		return
	}
	d.Step(&pb.Message{Type: pb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)})
}

// LearnCommitted raises the commit index of a member that has no leader, on a peer's word. The
// library hears of commits only from a leader, so it is shown that peer as one for a moment. The
// caller must have checked that its own entry at that index is the committed one.
func (d *Driver) LearnCommitted(peer, term, index uint64) {
	d.Step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: &peer, Term: &term, Commit: &index})
	d.ForgetLeader()
}

// ResumeAppends sends these followers the entries that were withheld from them. The library tries
// again whenever a follower answers a heartbeat. It also counts that follower as active, so name
// only those that were heard from lately.
func (d *Driver) ResumeAppends(term uint64, peers []uint64) {
	d.withheld = false
	for _, peer := range peers {
		d.Step(&pb.Message{Type: pb.MsgHeartbeatResp.Enum(), From: &peer, Term: &term})
	}
}

// OrderToCampaign returns the message that ends a hand-over. The library makes it only for a follower
// whose acknowledgement of the whole log it has seen.
func (d *Driver) OrderToCampaign(peer uint64) *pb.Message {
	return &pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: &d.self, To: &peer, Term: new(d.BasicStatus().GetTerm())}
}

// Staged lets a leader apply an append's entries once its followers have committed them. The library applies only
// what its storage has reported as stable, so it gets that report now: the Log shows staged entries too. The leader's
// acknowledgement of its own entries stays in the append, so it counts towards a majority only after the sync.
func (d *Driver) Staged(appended *pb.Message) {
	isStable := func(m *pb.Message) bool { return m.GetType() == pb.MsgStorageAppendResp }
	if i := slices.IndexFunc(appended.Responses, isStable); i >= 0 {
		d.knowsStatus, d.isAtRest = false, false
		_ = d.node.Step(appended.Responses[i]) // It cannot fail.
		appended.Responses = slices.Delete(appended.Responses, i, i+1)
	}
}

// hastenPreVotes takes the granted pre-votes out of the responses that wait for the disk, since they promise
// nothing. If they waited, the next in turn would ask meanwhile, both would be granted, and the vote would be
// split. A member whose disk hangs must not do this: it could not give the vote itself.
func (d *Driver) hastenPreVotes(rd *raft.Ready) {
	isGrant := func(m *pb.Message) bool { return m.GetType() == pb.MsgPreVoteResp && !m.GetReject() }
	for _, m := range rd.Messages {
		for _, response := range m.Responses {
			switch {
			case !isGrant(response):
			case response.GetTo() == d.self:
				d.Step(response)
			default:
				rd.Messages = append(rd.Messages, response)
			}
		}
		m.Responses = slices.DeleteFunc(m.Responses, isGrant)
	}
}

// maxProbeBytes of entries cost little more than the probe itself. A new leader's first entry fits.
const maxProbeBytes = 1 << 10

// lightenProbes takes the entries out of a large probe. Until the library knows where a follower's log matches,
// it repeats the probe at every answer to a heartbeat, which on a slow link is many times before the first has
// arrived. It counts no entry of a probe as sent, so they follow once the probe is accepted.
func (d *Driver) lightenProbes(messages []*pb.Message) {
	for _, m := range messages {
		if m.GetType() != pb.MsgApp {
			continue
		}
		size := 0
		for _, e := range m.Entries {
			size += len(e.Data)
		}
		if size > maxProbeBytes && d.Progress(m.GetTo()).State == tracker.StateProbe {
			m.Entries = nil
		}
	}
}

// HideCommit removes the commit index from a leader's append or heartbeat. To the library that is a
// leader that has yet to learn of the commit, and every later message repeats the index.
func HideCommit(m *pb.Message) { m.Commit = nil }
