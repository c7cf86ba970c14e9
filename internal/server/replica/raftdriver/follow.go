package raftdriver

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// An append from the known leader that begins at the very end of the log can only be accepted. So a follower stores
// and acknowledges it directly. The library is shown all such appends as one, before it is given anything else that
// comes from outside. So it never votes, campaigns or judges an append by a log that is shorter than the real one.

// mostUnshown bounds the memory of the entries that the library has not seen. A heartbeat usually comes long before.
const mostUnshown = 256

type follow struct {
	unshown []*pb.Entry // They end at the driver's last.
	stored  []*pb.Entry // The library has been shown these, and its next Ready will ask to store them.
}

// FollowDirectly takes an append in place of Step, if it can. The caller must then stage its entries at once, and send
// the Ack once they are durable.
func (d *Driver) FollowDirectly(m *pb.Message) (ack Ack, ok bool) {
	f, term := &d.follow, m.GetTerm()
	continues := d.last == position{m.GetIndex(), term} && m.GetLogTerm() == term
	if !continues || len(m.Entries) == 0 || len(f.unshown) >= mostUnshown || d.HasReady() {
		return Ack{}, false
	}
	status := d.BasicStatus()
	fromLeader := status.RaftState == raft.StateFollower && status.GetTerm() == term && status.Lead == m.GetFrom()
	if !fromLeader || m.GetCommit() > status.GetCommit() {
		return Ack{}, false
	}
	for _, e := range m.Entries {
		if e.GetType() != pb.EntryNormal || e.GetTerm() != term || len(e.Data) > mostDirectBytes {
			return Ack{}, false
		}
	}
	f.unshown = append(f.unshown, m.Entries...)
	d.last.index += uint64(len(m.Entries))
	return Ack{leader: status.Lead, term: term, index: d.last.index}, true
}

// showFollowed gives the library one append of all the entries that it has not seen. It will acknowledge them again.
func (d *Driver) showFollowed() {
	f := &d.follow
	if len(f.unshown) == 0 {
		return
	}
	before := d.last.index - uint64(len(f.unshown))
	all := numbers{kind: pb.MsgApp, from: d.BasicStatus().Lead, to: d.self, term: d.last.term, logTerm: d.last.term, index: before}
	_ = d.node.Step(new(numbered).set(all, f.unshown)) // It cannot fail.
	f.stored, f.unshown = f.unshown, nil
	d.replica.Wake()
}

// withoutStored takes the entries that the library wants stored, and leaves out those that the log has already.
// A later leader may have replaced any of them meanwhile.
func (f *follow) withoutStored(entries []*pb.Entry) []*pb.Entry {
	for _, stored := range f.stored {
		if len(entries) == 0 || entries[0] != stored {
			break
		}
		entries = entries[1:]
	}
	f.stored = nil
	return entries
}
