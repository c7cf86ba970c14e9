package replica

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"intentledger/internal/server/call"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/peers"
	"intentledger/internal/server/replica/members"
	"intentledger/internal/server/sched"
	"intentledger/internal/server/storage"
)

const (
	// SliceBytes of commands take about half a millisecond to judge. An entry is closed once it
	// holds this much.
	SliceBytes = 48 << 10
	// Commands are seldom smaller than this.
	smallCommand = 128
	// With this many entries uncommitted, requests queue and the next entry grows.
	maxProposals = 32
	// Nor is more proposed with this much uncommitted. A small request would wait in the log
	// behind all of it, where in the queue it waits for one turn.
	maxProposedBytes = 2 << 20
	// A leader that hears its followers yet commits nothing for this long, because their
	// disks hang or they are being rebuilt, stops serving until its entries land.
	stuckAfter = 2 * time.Second
	// It waits slowerToBeStuck times as long as its last entry or its own writes took, if that is longer, up
	// to slowestCommit. Otherwise a group whose every commit is slow would answer nothing.
	slowerToBeStuck, slowestCommit = 3, 20 * time.Second
)

// requests is what a leader has been asked and has not answered yet.
type requests struct {
	queued *sched.Queue
	due    int // of those, how many belong to a round that has begun
	// proposals are the entries that the machine has judged and that are not applied yet, in log
	// order. They outlast the leadership, since most still commit. Proposals are never forwarded,
	// so every entry of their term with data in it is the first of these.
	proposals []proposal
	landedAt  time.Duration // when the last was applied
	lastTook  time.Duration // from its proposal until then
	slowUntil time.Duration // see CommitsPromptly
	movedAt   time.Duration // see AwaitTransfer

	spareRequests []*call.Request // the memory of the last proposal's, for the next

	reads
	jobs jobs
}

type proposal struct {
	at        time.Duration
	term      uint64
	committed func(answer bool)
	bytes     int
	writes    int             // as its queue counts them
	requests  []*call.Request // nil once they have been bounced
	reads     []heldRead      // that have seen it
	confirms  []*call.Request // reads that came before it was made
	// checkpoint holds the state as of this entry, and must not be written unless that commits.
	checkpoint *storage.Batch
}

// Serve gives the machine a request. The replica must be Serving.
func (r *Replica) Serve(q *call.Request) { r.machine.Serve(q) }

// Propose queues a request for the log, by its Class. The machine's Judge gets it back, unless it is shed.
func (r *Replica) Propose(q *call.Request) (queued bool) {
	r.host.Wake(r)
	return r.queued.Push(q)
}

// Writes is the queue that Propose fills.
func (r *Replica) Writes() *sched.Queue { return r.queued }

// Withdraw takes back a request that is Queued, and reports whether it could.
func (r *Replica) Withdraw(q *call.Request) bool {
	switch {
	case q.Class == call.Exempt:
		return false
	case q.Place.Read:
		r.confirmed.Remove(q)
	default:
		r.queued.Remove(q)
	}
	return true
}

// Resume says that a task may now be AtHand. The machine must call it for every task that was not, at
// the latest in its Follow.
func (r *Replica) Resume(task ledger.Key) {
	r.queued.Resume(task)
	r.confirmed.Resume(task)
	r.host.Wake(r)
}

// Awaits reports whether a request for a task has yet to reach the machine's Judge or Read.
func (r *Replica) Awaits(task ledger.Key) bool {
	return r.queued.Has(task) || r.confirmed.Has(task) || r.unconfirmed[task] > 0
}

// Fetch is the Host's.
func (r *Replica) Fetch(read func(), done func()) {
	r.host.Fetch(func() error {
		read()
		return nil
	}, done)
}

// FetchBig is Fetch for a long read. It runs on the state lane, so a node does one at a time. Side by
// side they would take all of the host's readers and cores, and every new task would wait for them.
func (r *Replica) FetchBig(read func(), done func()) {
	r.ReadStore(func(*storage.GroupState) { read() }, done)
}

// Queued reports whether requests wait for a Flush that may propose.
func (r *Replica) Queued() bool { return r.queued.Ready() || len(r.newReads) > 0 }

// Gathered counts the writes that have yet to be judged, less those that are being paced.
func (r *Replica) Gathered() int { return r.queued.Unpaced() }

// ProposedWithin reports whether an entry that is younger than d has yet to be applied.
func (r *Replica) ProposedWithin(d time.Duration) bool {
	return len(r.proposals) > 0 && r.host.Now()-r.proposals[len(r.proposals)-1].at < d
}

const promptCommit, promptFor = 10 * time.Millisecond, 500 * time.Millisecond

// CommitsPromptly reports that entries have landed in the last promptFor, and that none of them, nor a
// later one, has had to wait for a busy loop, disk or follower.
func (r *Replica) CommitsPromptly() bool {
	now := r.host.Now()
	oneIsLate := len(r.proposals) > 0 && now-r.proposals[0].at > promptCommit
	return now-r.landedAt < promptFor && now >= r.slowUntil && !oneIsLate
}

// beginRound makes the queued writes due. It asks a majority to confirm the new reads, unless the writes' entry will.
func (r *Replica) beginRound() {
	if r.queued.Ready() {
		r.due = r.queued.Len()
	}
	if !r.writesDue() || !r.CommitsPromptly() {
		r.confirmReads()
	}
}

// Due reports whether work waits for Judge. A follower may have some too.
func (r *Replica) Due() bool {
	return r.running() && (r.jobs.any() || r.readsDue() || r.writesDue())
}

func (r *Replica) writesDue() bool {
	return r.due > 0 && r.running() && !r.jobs.underway(JobLead) && r.roomForEntry() && r.mayPropose()
}

func (r *Replica) roomForEntry() bool {
	bytes := 0
	for i := range r.proposals {
		bytes += r.proposals[i].bytes
	}
	return len(r.proposals) < maxProposals && bytes < maxProposedBytes && r.queued.HasRoom() && !r.logIsFull()
}

// Judge gives a slice of time to each job, to the confirmed reads, and to the writes that are due.
// The writes also stop at a budget of bytes. It returns what is left of that.
func (r *Replica) Judge(budget int) int {
	if !r.running() {
		return budget
	}
	r.runJobs()
	r.answerReads()
	if budget <= 0 || !r.writesDue() {
		return budget
	}
	slice := r.beginSlice()
	for {
		budget -= r.proposeEntry(slice)
		r.wakeWaitersIntoRound()
		r.Flush(false)
		if budget <= 0 || !r.writesDue() || slice.over() {
			return budget
		}
	}
}

// wakeWaitersIntoRound lets the requests that an entry has freed follow it at once. In the next round,
// a slot that many wait for would cost two trips through the log each time that it changed hands.
func (r *Replica) wakeWaitersIntoRound() {
	if !r.jobs.underway(JobWaiters) {
		return
	}
	before := r.queued.Len()
	r.runJob(JobWaiters)
	if r.queued.Ready() {
		r.due += r.queued.Len() - before
	}
}

// proposeEntry makes an entry of the writes whose turn it is, and returns the size of their commands.
func (r *Replica) proposeEntry(slice timeSlice) (size int) {
	first := r.queued.Pull()
	if first == nil {
		r.due = 0 // Their tasks are being fetched, and they join a later round.
		r.confirmReads()
		return 0
	}
	requests := slices.Grow(r.spareRequests, min(1+r.Gathered(), SliceBytes/smallCommand))
	r.spareRequests = nil
	// A batch of refusals is logged too, with no facts: they need a majority's word as well.
	entry, committed := r.machine.Judge(func(judge func(*call.Request) bool) {
		began := r.host.Spent()
		for q := first; q != nil; q = r.queued.Pull() {
			q.Move(call.Judged)
			requests, size = append(requests, q), size+q.Size
			r.queued.Proposed(1)
			goOn := judge(q)
			ended := r.host.Spent()
			r.queued.Charge(ended - began)
			if !goOn || size >= SliceBytes || slice.overAt(ended) || !r.queued.HasRoom() {
				return
			}
			began = ended
		}
	})
	r.due = max(0, r.due-len(requests))
	if !r.queued.Ready() {
		r.due = 0
	}
	r.proposals = append(r.proposals, proposal{
		at: r.host.Now(), term: r.term, committed: committed, bytes: len(entry), writes: len(requests), requests: requests,
		confirms: r.takeReadsForEntry(),
	})
	if err := r.propose(entry); err != nil {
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
	r.proposals = slices.Delete(r.proposals, 0, 1)
	r.lastTook = r.host.Now() - p.at
	if p.writes > 0 {
		r.landedAt = r.host.Now()
		if r.landedAt-p.at > promptCommit {
			r.slowUntil = r.landedAt + promptFor
		}
		r.queued.Landed(p.writes, r.landedAt-p.at)
		r.host.Landed(size)
	}
	r.queueConfirmed(p.confirms) // First, since committed may end the service, which bounces them.
	p.committed(p.requests != nil)
	for _, read := range p.reads {
		read.request.Answer(read.reply)
	}
	if p.checkpoint != nil {
		r.commitCheckpoint(p.checkpoint)
	}
	r.spareRequests = slices.Delete(p.requests, 0, len(p.requests))
}

// tickRequests leaves a leader alone that is only slow. Its callers would come back with the same work.
func (r *Replica) tickRequests(now time.Duration) {
	if r.Queued() {
		r.host.Wake(r) // Time has let a paced request go on.
	}
	if len(r.proposals) == 0 || r.Behind() {
		return
	}
	since := max(r.proposals[0].at, r.landedAt)
	since = max(since, min(r.movedAt, since+peers.LongestTransfer))
	usual := r.lastTook
	if !r.host.DiskStalled() {
		usual = max(usual, r.host.WriteTime())
	}
	if now-since > max(stuckAfter, min(slowerToBeStuck*usual, slowestCommit)) {
		r.stopServing()
	}
}

// AwaitTransfer says that a long transfer to or from a member is getting on. A leader whose entries may be
// part of it, or behind it, is not stuck.
func (r *Replica) AwaitTransfer(member uint64) {
	if r.leads() && members.Votes(r.config, member) {
		r.deliveries.movedAt = r.host.Now()
	}
	if r.serving && len(r.proposals) > 0 && r.running() && r.raft.Progress(member).State == tracker.StateReplicate {
		r.movedAt = r.host.Now()
	}
}

// LeadAfresh ends the machine's Lead. Another begins once all that it has judged is committed. It
// may be called only from an entry's committed function.
func (r *Replica) LeadAfresh() { r.stopServing() }

// serveIfReady starts a leader that has applied an entry of its own term, and so all earlier ones.
func (r *Replica) serveIfReady() {
	ownTerm := r.role == raft.StateLeader && r.applied.Term == r.term
	if r.serving || !ownTerm || r.partial.givenUp || !r.InStep() || behind(r.applied, r.forgotten) {
		return
	}
	r.serving = true
	r.logger.Info("leading", "term", r.term)
	if machine, ok := r.machine.(sched.Warmer); ok {
		r.queued.Warmer, r.confirmed.Warmer = machine, machine
	}
	r.machine.Lead(r.term, r.takeHandoff())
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
			q.MayHaveApplied = true
			q.Bounce()
		}
		for _, read := range r.proposals[i].reads {
			read.request.Bounce()
		}
		bounceAll(r.proposals[i].confirms)
		r.proposals[i].requests, r.proposals[i].reads, r.proposals[i].confirms = nil, nil, nil
	}
	bounceAll(r.queued.Drain())
	r.due = 0
	r.bounceReads()
	clear(r.jobs[JobLead:])
}

func (r *Replica) stopLeading() {
	r.stopServing()
	for i := range r.proposals {
		r.proposals[i].writes = 0
	}
	r.queued.Deposed()
	r.heldAcks = nil
	r.EndOffers()
}
