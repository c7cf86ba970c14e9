package replica

import (
	"encoding/binary"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"

	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

const (
	// SliceBytes of commands take about half a millisecond to judge. An entry is closed once it
	// holds this much.
	SliceBytes = 48 << 10
	// With this many entries uncommitted, requests queue and the next entry grows.
	maxProposals = 32
	// A leader that hears its followers yet commits nothing for this long, because their
	// disks hang or they are being rebuilt, stops serving until its entries land.
	stuckAfter = 2 * time.Second
)

// Request is a command on its way through a leader.
type Request struct {
	Command *wire.Command
	// WaitUntil is how long the machine may park the request.
	WaitUntil time.Duration
	// Owner hears the outcome. It is nil for the machine's own commands.
	Owner Owner
	// Unpark is set by the machine while it has the request parked. It takes the request out
	// unanswered.
	Unpark func()
	// Loose says that a copy of the command may land, or have landed, unanswered.
	Loose bool
}

// Owner hears once what became of a Request.
type Owner interface {
	Answered(*wire.Reply)
	// Bounced means that this replica cannot say: a write may or may not land. Every
	// command is safe to repeat, so the owner may take it to another leader.
	Bounced()
}

// Answer ends the request.
func (q *Request) Answer(reply *wire.Reply) {
	if q.Owner != nil {
		q.Owner.Answered(reply)
	}
}

// Bounce ends the request without an answer.
func (q *Request) Bounce() {
	if q.Owner != nil {
		q.Owner.Bounced()
	}
}

// requests is what a leader has been asked and has not answered yet.
type requests struct {
	queued []*Request
	due    int // of those, how many belong to a round that has begun
	// proposals are the entries that the machine has judged and that are not applied yet, in log
	// order. They outlast the leadership, since most still commit. Proposals are never forwarded,
	// so every entry of their term with data in it is the first of these.
	proposals []proposal
	proposed  int           // commands in them
	landedAt  time.Duration // when the last was applied

	newReads  []*Request
	reads     []readBatch
	readCount uint64
}

type proposal struct {
	at        time.Duration
	term      uint64
	committed func(answer bool)
	writes    int        // its part of the backlog
	requests  []*Request // nil once they have been bounced
	reads     []heldRead // that have seen it
	// checkpoint holds the state as of this entry, and must not be written unless that commits.
	checkpoint *storage.Batch
}

type heldRead struct {
	request *Request
	reply   *wire.Reply
}

// readBatch is the reads that one round of heartbeats confirms.
type readBatch struct {
	id       uint64
	index    uint64 // 0 until a majority has answered
	requests []*Request
}

// Serve gives the machine a request. The replica must be Serving.
func (r *Replica) Serve(q *Request) { r.machine.Serve(q) }

// Propose queues a request for the log. The machine's Judge gets it back.
func (r *Replica) Propose(q *Request) {
	r.queued = append(r.queued, q)
	r.host.Wake(r)
}

// Read hands a request to the machine's Read once the state is known to be current.
func (r *Replica) Read(q *Request) {
	r.newReads = append(r.newReads, q)
	r.host.Wake(r)
}

// Queued reports whether requests wait for a Flush that may propose.
func (r *Replica) Queued() bool { return len(r.queued)+len(r.newReads) > 0 }

// Gathered counts the writes among those.
func (r *Replica) Gathered() int { return len(r.queued) }

// ProposedWithin reports whether an entry that is younger than d has yet to be applied.
func (r *Replica) ProposedWithin(d time.Duration) bool {
	return len(r.proposals) > 0 && r.host.Now()-r.proposals[len(r.proposals)-1].at < d
}

// Backlog counts the commands that are queued, or proposed and not yet applied.
func (r *Replica) Backlog() int { return len(r.queued) + r.proposed }

// AnswerOnceCommitted answers a read when all that the machine has judged is committed.
func (r *Replica) AnswerOnceCommitted(q *Request, reply *wire.Reply) {
	if len(r.proposals) == 0 {
		q.Answer(reply)
		return
	}
	last := &r.proposals[len(r.proposals)-1]
	last.reads = append(last.reads, heldRead{q, reply})
}

// Due reports whether writes wait for Judge.
func (r *Replica) Due() bool {
	return r.due > 0 && len(r.proposals) < maxProposals && r.running() && r.mayPropose()
}

// Judge proposes the writes that are due until it has used a budget of bytes, and returns what is left.
func (r *Replica) Judge(budget int) int {
	for budget > 0 && r.Due() {
		budget -= r.proposeEntry()
		r.Flush(false)
	}
	return budget
}

// proposeEntry makes an entry of the oldest queued writes, and returns the size of their commands.
func (r *Replica) proposeEntry() (size int) {
	n := 0
	for ; size < SliceBytes && n < len(r.queued); n++ {
		size += r.queued[n].Command.SizeVT()
	}
	requests := r.queued[:n:n]
	r.queued, r.due, r.proposed = r.queued[n:], max(0, r.due-n), r.proposed+n
	if len(r.queued) == 0 {
		r.queued = nil
	}
	// A batch of refusals is logged too, with no facts: they need a majority's word as well.
	entry, committed := r.machine.Judge(requests)
	r.proposals = append(r.proposals, proposal{at: r.host.Now(), term: r.term, committed: committed, writes: n, requests: requests})
	if err := r.raft.Propose(entry); err != nil {
		panic(fmt.Errorf("group %d: Raft refused an entry that was judged already: %w", r.group, err))
	}
	return size
}

// mayPropose reports whether Raft would take an entry, and into the term that the replica knows.
// It may have stepped down, or begun a hand-over, since the last Flush.
func (r *Replica) mayPropose() bool {
	status := r.raft.BasicStatus()
	return status.RaftState == raft.StateLeader && status.GetTerm() == r.term && status.LeadTransferee == raft.None
}

// commitProposal lets out what was waiting for the oldest proposal, which has just been applied.
func (r *Replica) commitProposal(size int) {
	p := r.proposals[0]
	r.proposals[0] = proposal{}
	r.proposals, r.proposed = r.proposals[1:], r.proposed-p.writes
	if p.writes > 0 {
		r.landedAt = r.host.Now()
		r.host.Landed(p.writes, size, r.landedAt-p.at)
	}
	p.committed(p.requests != nil)
	for _, read := range p.reads {
		read.request.Answer(read.reply)
	}
	if p.checkpoint != nil {
		r.writeCheckpoint(p.checkpoint)
	}
}

// confirmReads starts a round for the reads that came since the last. A read never joins
// a round that is under way, which may have been confirmed before the read arrived.
func (r *Replica) confirmReads() {
	unconfirmed := len(r.reads) > 0 && r.reads[len(r.reads)-1].index == 0
	if len(r.newReads) == 0 || unconfirmed {
		return
	}
	r.readCount++
	r.reads = append(r.reads, readBatch{id: r.readCount, requests: r.newReads})
	r.newReads = nil
	r.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, r.readCount))
}

func (r *Replica) serveReads(confirmed []raft.ReadState) {
	for _, state := range confirmed {
		for i := range r.reads {
			if r.reads[i].id == binary.BigEndian.Uint64(state.RequestCtx) {
				r.reads[i].index = state.Index
				r.host.Wake(r) // for the next round
			}
		}
	}
	for len(r.reads) > 0 && r.reads[0].index != 0 && r.reads[0].index <= r.applied.Index {
		ready := r.reads[0].requests
		r.reads = r.reads[1:]
		for _, q := range ready {
			r.machine.Read(q)
		}
	}
}

// tickRequests leaves a leader alone that is only slow. Its callers would come back with the same work.
func (r *Replica) tickRequests(now time.Duration) {
	if len(r.proposals) > 0 && !r.Behind() && now-max(r.proposals[0].at, r.landedAt) > stuckAfter {
		r.stopServing()
	}
}

// LeadAfresh ends the machine's Lead. Another begins once all that it has judged is committed. It
// may be called only from an entry's committed function.
func (r *Replica) LeadAfresh() { r.stopServing() }

// serveIfReady starts a leader that has applied an entry of its own term, and so all earlier ones.
func (r *Replica) serveIfReady() {
	ownTerm := r.role == raft.StateLeader && r.applied.Term == r.term
	if r.serving || !ownTerm || !r.InStep() || behind(r.applied, r.forgotten) {
		return
	}
	r.serving = true
	r.logger.Info("leading", "term", r.term)
	r.machine.Lead(r.term, r.takeBequest())
	r.host.LeaderChanged(r)
}

func (r *Replica) stopServing() {
	if !r.serving {
		return
	}
	r.serving = false
	r.logger.Info("no longer leading", "term", r.term)
	r.machine.Follow()
	for i := range r.proposals {
		for _, q := range r.proposals[i].requests {
			q.Loose = true
			q.Bounce()
		}
		for _, read := range r.proposals[i].reads {
			read.request.Bounce()
		}
		r.proposals[i].requests, r.proposals[i].reads = nil, nil
	}
	bounceAll(r.queued)
	for _, batch := range r.reads {
		bounceAll(batch.requests)
	}
	bounceAll(r.newReads)
	r.queued, r.due, r.reads, r.newReads = nil, 0, nil, nil
}

func (r *Replica) stopLeading() {
	r.stopServing()
	for i := range r.proposals {
		r.proposals[i].writes = 0
	}
	r.proposed, r.heldAcks = 0, nil
	r.EndOffers()
}

func bounceAll(requests []*Request) {
	for _, q := range requests {
		q.Bounce()
	}
}
