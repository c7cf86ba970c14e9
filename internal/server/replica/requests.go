package replica

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"

	"intentledger/internal/server/ledger"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

const (
	// SliceBytes of commands take about half a millisecond to judge. An entry is closed once it
	// holds this much.
	SliceBytes = 48 << 10
	// With this many entries uncommitted, requests queue and the next entry grows.
	maxProposals = 32
	// Nor is more proposed with this much uncommitted. A small request would wait in the log
	// behind all of it, where in the queue it waits for one turn.
	maxProposedBytes = 2 << 20
	// A leader that hears its followers yet commits nothing for this long, because their
	// disks hang or they are being rebuilt, stops serving until its entries land.
	stuckAfter = 2 * time.Second
)

// Request is a command on its way through a leader.
type Request struct {
	Command *wire.Command
	// Task is set by the machine before Propose or Read. Tasks take turns, and requests that are for
	// no one task share the turns of the zero value.
	Task ledger.Key
	// WaitUntil is how long the machine may park the request.
	WaitUntil time.Duration
	// Owner hears the outcome. It is nil for the machine's own commands.
	Owner Owner
	// Unpark is set by the machine while it has the request parked. It takes the request out
	// unanswered.
	Unpark func()
	// MayHaveApplied says that a copy of the command may land, or have landed, unanswered.
	MayHaveApplied bool

	next *Request // of the same task, in a taskQueue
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
	queued taskQueue
	due    int // of those, how many belong to a round that has begun
	// proposals are the entries that the machine has judged and that are not applied yet, in log
	// order. They outlast the leadership, since most still commit. Proposals are never forwarded,
	// so every entry of their term with data in it is the first of these.
	proposals []proposal
	proposed  int           // commands in them
	landedAt  time.Duration // when the last was applied
	slowUntil time.Duration // see CommitsPromptly

	judging  timeSlice // of the entry that is being made
	unjudged int       // see Postpone

	reads
	jobs jobs
}

type proposal struct {
	at        time.Duration
	term      uint64
	committed func(answer bool)
	bytes     int
	writes    int        // its part of the backlog
	requests  []*Request // nil once they have been bounced
	reads     []heldRead // that have seen it
	// checkpoint holds the state as of this entry, and must not be written unless that commits.
	checkpoint *storage.Batch
}

// Serve gives the machine a request. The replica must be Serving.
func (r *Replica) Serve(q *Request) { r.machine.Serve(q) }

// Propose queues a request for the log. The machine's Judge gets it back.
func (r *Replica) Propose(q *Request) {
	r.queued.push(q)
	r.host.Wake(r)
}

// Pause holds a task's requests back from Judge and Read, while the machine fetches it. The machine
// must Resume it before it pauses it again, and at the latest in its Follow.
func (r *Replica) Pause(task ledger.Key) {
	r.queued.pause(task)
	r.confirmed.pause(task)
}

// Resume ends a Pause.
func (r *Replica) Resume(task ledger.Key) {
	r.queued.resume(task)
	r.confirmed.resume(task)
	r.host.Wake(r)
}

// Awaits reports whether a request for a task has yet to reach the machine's Judge or Read.
func (r *Replica) Awaits(task ledger.Key) bool {
	return r.queued.has(task) || r.confirmed.has(task) || r.unconfirmed[task] > 0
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
func (r *Replica) Queued() bool { return r.queued.ready() || len(r.newReads) > 0 }

// Gathered counts the writes that have yet to be judged.
func (r *Replica) Gathered() int { return r.queued.count }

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

// Backlog counts the commands that are queued, or proposed and not yet applied.
func (r *Replica) Backlog() int { return r.queued.count + r.proposed }

// beginRound makes the queued writes due, and asks a majority to confirm the new reads.
func (r *Replica) beginRound() {
	if r.queued.ready() {
		r.due = r.queued.count
	}
	r.confirmReads()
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
	return len(r.proposals) < maxProposals && bytes < maxProposedBytes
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
	r.judging = r.beginSlice()
	for {
		budget -= r.proposeEntry()
		r.wakeWaitersIntoRound()
		r.Flush(false)
		if budget <= 0 || !r.writesDue() || r.judging.over() {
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
	before := r.queued.count
	r.runJob(JobWaiters)
	if r.queued.ready() {
		r.due += r.queued.count - before
	}
}

// Postpone is for the machine's Judge to call after a request, with the number that are left. If it
// returns true, the entry has taken long enough: those stay queued, and must not be judged.
func (r *Replica) Postpone(left int) bool {
	if left > 0 && r.judging.over() {
		r.unjudged = left
	}
	return r.unjudged > 0
}

// proposeEntry makes an entry of the writes whose turn it is, and returns the size of their commands.
func (r *Replica) proposeEntry() (size int) {
	requests := r.queued.peek(SliceBytes)
	// A batch of refusals is logged too, with no facts: they need a majority's word as well.
	entry, committed := r.machine.Judge(requests)
	requests = requests[:len(requests)-r.unjudged]
	r.unjudged = 0
	for _, q := range requests {
		if r.queued.pop() != q {
			panic(fmt.Errorf("group %d: the machine changed the queue while it judged", r.group))
		}
		size += q.Command.SizeVT()
	}
	r.proposed += len(requests)
	r.due = max(0, r.due-len(requests))
	if !r.queued.ready() {
		r.due = 0 // The rest are paused, and join a later round.
	}
	r.proposals = append(r.proposals, proposal{
		at: r.host.Now(), term: r.term, committed: committed, bytes: len(entry), writes: len(requests), requests: requests,
	})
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
		if r.landedAt-p.at > promptCommit {
			r.slowUntil = r.landedAt + promptFor
		}
		r.host.Landed(size)
	}
	p.committed(p.requests != nil)
	for _, read := range p.reads {
		read.request.Answer(read.reply)
	}
	if p.checkpoint != nil {
		r.commitCheckpoint(p.checkpoint)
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
		r.proposals[i].requests, r.proposals[i].reads = nil, nil
	}
	r.queued.bounce()
	r.due = 0
	r.bounceReads()
	clear(r.jobs[JobLead:])
}

func (r *Replica) stopLeading() {
	r.stopServing()
	for i := range r.proposals {
		r.proposals[i].writes = 0
	}
	r.proposed, r.heldAcks = 0, nil
	r.EndOffers()
}
