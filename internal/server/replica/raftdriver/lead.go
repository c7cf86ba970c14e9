package raftdriver

import (
	"bytes"
	"fmt"
	"math"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"intentledger/internal/server/wire"
)

// A leader is steady if it has committed an entry of its own term, its voters are settled, it is not handing over, and
// each follower either has been sent the whole log or may be sent nothing now. Raft then has two rules left: a new entry
// goes to the followers of the first kind, and an entry is committed once a majority has it. The driver follows those
// itself. Before the library is given anything else, which is at the next heartbeat at the latest, it is shown the new
// entries and each member's last acknowledgement. It must then arrive at the same commit index.

// Together these bound what a follower is sent beyond the library's own limits, to 1 MiB.
const mostDirectBytes, mostUnacknowledged = 16 << 10, 64

type lead struct {
	steady  bool
	streams []stream // This member, and the followers that are sent each entry.
	voters  int      // All of them, with or without a stream.
	commit  uint64
	unshown int // How many entries the library has not seen. They end at the driver's last.

	// These are reused.
	entry  [1]*pb.Entry
	append numbered
	blanks []*pb.Entry
}

type stream struct {
	member uint64
	match  uint64 // The last entry that it has acknowledged.
	votes  bool
	heard  bool // It has sent an acknowledgement that the library has not seen.
}

func (l *lead) stream(member uint64) *stream {
	for i := range l.streams {
		if l.streams[i].member == member {
			return &l.streams[i]
		}
	}
	return nil
}

// leadsSteadily is true from the first call that finds it so, until the library is next used.
func (d *Driver) leadsSteadily() bool {
	l := &d.lead
	if l.steady {
		return true
	}
	if d.HasReady() || !d.replica.VotersSettled() {
		return false
	}
	status := d.BasicStatus()
	if status.RaftState != raft.StateLeader || status.LeadTransferee != raft.None || status.GetCommit() != d.handedOut {
		return false
	}
	if term, err := d.log.Term(d.handedOut); err != nil || term != status.GetTerm() || term != d.last.term {
		return false
	}
	l.steady, l.voters, l.commit = true, 0, d.handedOut
	d.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if !p.IsLearner {
			l.voters++
		}
		switch {
		case id != d.self && p.IsPaused():
		case id == d.self || p.State == tracker.StateReplicate && p.Next == d.last.index+1:
			l.streams = append(l.streams, stream{member: id, match: p.Match, votes: !p.IsLearner})
		default:
			l.steady = false
		}
	})
	// One that is paused may hold entries that are not committed yet, and only the library would count them.
	d.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		l.steady = l.steady && (p.Match <= l.commit || l.stream(id) != nil)
	})
	if l.steady = l.steady && l.stream(d.self) != nil; !l.steady {
		l.streams = l.streams[:0]
	}
	return l.steady
}

// LeadDirectly takes a copy of an entry in place of Propose, if it can. The caller must then send the Appends,
// stage the entries at once, and Step the Ack once they are durable. The slice is valid until the next call.
func (d *Driver) LeadDirectly(data []byte) (entries []*pb.Entry, ack Ack, ok bool) {
	l := &d.lead
	if len(data) > mostDirectBytes || !d.leadsSteadily() {
		return nil, Ack{}, false
	}
	for _, s := range l.streams {
		if d.last.index-s.match >= mostUnacknowledged {
			return nil, Ack{}, false
		}
	}
	d.last.index++
	l.unshown++
	l.entry[0] = DecodeEntry(d.last.index, &wire.RaftEntry{Term: d.last.term, Data: bytes.Clone(data)})
	return l.entry[:], Ack{leader: d.self, term: d.last.term, index: d.last.index}, true
}

// Appends yields the messages for the entry of the last LeadDirectly. Each is valid until the next.
func (d *Driver) Appends(yield func(*pb.Message) bool) {
	l, term := &d.lead, d.last.term
	for _, s := range l.streams {
		n := numbers{kind: pb.MsgApp, from: d.self, to: s.member, term: term, logTerm: term, index: d.last.index - 1, commit: l.commit}
		if s.member != d.self && !yield(l.append.set(n, l.entry[:])) {
			return
		}
	}
}

// countsDirectly takes an answer to an append in place of the library, if it can.
func (d *Driver) countsDirectly(m *pb.Message) bool {
	l := &d.lead
	if m.GetReject() || m.GetTerm() != d.last.term || m.GetIndex() > d.last.index || !d.leadsSteadily() {
		return false
	}
	from := l.stream(m.GetFrom())
	if from == nil {
		return false
	}
	from.match, from.heard = max(from.match, m.GetIndex()), true
	for _, s := range l.streams {
		if s.match > l.commit && l.holders(s.match) > l.voters/2 {
			l.commit = s.match
		}
	}
	return true
}

// holders counts the voters that have acknowledged an entry that is not committed yet.
func (l *lead) holders(index uint64) (count int) {
	for _, s := range l.streams {
		if s.votes && s.match >= index {
			count++
		}
	}
	return count
}

// TakeCommitted returns the committed entries that no Ready will. Call it before each Ready. The last
// one's index belongs in the hard state.
func (d *Driver) TakeCommitted() []*pb.Entry {
	l := &d.lead
	if !l.steady || l.commit == d.handedOut {
		return nil
	}
	entries, err := d.log.Entries(d.handedOut+1, l.commit+1, math.MaxUint64)
	if err != nil {
		panic(fmt.Errorf("committed entries %d to %d: %w", d.handedOut+1, l.commit, err))
	}
	d.handedOut = l.commit
	return entries
}

// showLed ends a leader's steady time, and brings the library up to date.
func (d *Driver) showLed() {
	l := &d.lead
	if !l.steady {
		return
	}
	known := d.BasicStatus().GetCommit()
	d.showBlanks()
	streams := l.streams
	l.steady, l.streams, l.entry[0] = false, l.streams[:0], nil
	for _, s := range streams {
		if s.heard {
			_ = d.node.Step(l.append.set(numbers{kind: pb.MsgAppResp, from: s.member, to: d.self, term: d.last.term, index: s.match}, nil))
		}
	}
	if found := d.node.BasicStatus().GetCommit(); found != l.commit {
		panic(fmt.Sprintf("entry %d was committed directly, but the Raft library commits through %d", l.commit, found))
	}
	if d.handedOut > known { // Otherwise it would hand them out again. None is a change of members, so it need not wait for them.
		applied := []*pb.Entry{{Index: new(d.handedOut)}}
		_ = d.node.Step(&pb.Message{Type: pb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), Entries: applied})
	}
	d.replica.Wake()
}

// showBlanks has the library append an empty entry for each that it has not seen, since it copies what it is given.
// The Ready that would store and send them is dropped, and holds nothing else. Once they count as stored, the
// library forgets them, and finds the real ones in the log.
func (d *Driver) showBlanks() {
	l := &d.lead
	if l.unshown == 0 {
		return
	}
	for len(l.blanks) < l.unshown {
		l.blanks = append(l.blanks, &pb.Entry{})
	}
	if d.HasReady() || d.node.Step(l.append.set(numbers{kind: pb.MsgProp, from: d.self}, l.blanks[:l.unshown])) != nil {
		panic("the Raft library has changed behind a steady leader")
	}
	for _, m := range d.node.Ready().Messages {
		d.Staged(m)
	}
	l.unshown = 0
}
