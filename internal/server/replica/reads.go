package replica

import (
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"

	"intentledger/internal/server/call"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/sched"
	"intentledger/internal/server/wire"
)

// reads wait for a majority to confirm that this replica still leads, and then for their turn. A round
// of heartbeats does that, and so does the commit of an entry that was made after they came; see proposal.
type reads struct {
	newReads    []*call.Request // in no round yet
	readRounds  []readRound
	lastRoundID uint64
	unconfirmed map[ledger.Key]int // counts the reads above and those in proposals, by task
	confirmed   *sched.Queue
	restUntil   time.Duration // see answerReads
	charged     time.Duration // see ChargeRead
}

// A readRound is the reads that one round of heartbeats confirms.
type readRound struct {
	id       uint64
	index    uint64 // 0 until a majority has answered
	requests []*call.Request
}

type heldRead struct {
	request *call.Request
	reply   *wire.Reply
}

// Read hands a request to the machine's Read once the state is known to be current.
func (r *Replica) Read(q *call.Request) {
	if r.unconfirmed == nil {
		r.unconfirmed = map[ledger.Key]int{}
	}
	q.Move(call.Confirming)
	r.unconfirmed[q.Task]++
	r.newReads = append(r.newReads, q)
	r.host.Wake(r)
}

// Reading counts the reads that wait for a round to begin, or for their turn.
func (r *Replica) Reading() int { return len(r.newReads) + r.confirmed.Len() }

// AnswerOnceCommitted answers a read when all that the machine has judged is committed.
func (r *Replica) AnswerOnceCommitted(q *call.Request, reply *wire.Reply) {
	if len(r.proposals) == 0 {
		q.Answer(reply)
		return
	}
	last := &r.proposals[len(r.proposals)-1]
	last.reads = append(last.reads, heldRead{q, reply})
}

// confirmReads starts a round for the reads that came since the last. A read never joins
// a round that is under way, which may have been confirmed before the read arrived.
func (r *Replica) confirmReads() {
	roundIsOut := r.roundIsOut()
	if len(r.newReads) == 0 || roundIsOut {
		return
	}
	r.lastRoundID++
	r.readRounds = append(r.readRounds, readRound{id: r.lastRoundID, requests: r.newReads})
	r.newReads = nil
	r.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, r.lastRoundID))
}

// takeReadsForEntry is for an entry that is about to be proposed. Its commit shows as much as heartbeats would, and
// spares a busy shard two packets and a pass. While commits are slow, heartbeats are far quicker. See journal/plain-second.md.
func (r *Replica) takeReadsForEntry() (taken []*call.Request) {
	if r.CommitsPromptly() {
		taken, r.newReads = r.newReads, nil
	}
	return taken
}

func (r *Replica) roundIsOut() bool {
	return len(r.readRounds) > 0 && r.readRounds[len(r.readRounds)-1].index == 0
}

// restartReadRound follows a change of voters. Raft counts a round's answers only when one arrives, and
// a leader that has become the only voter gets no more.
func (r *Replica) restartReadRound() {
	if !r.roundIsOut() {
		return
	}
	last := len(r.readRounds) - 1
	r.newReads = append(r.readRounds[last].requests, r.newReads...)
	r.readRounds = r.readRounds[:last]
	r.host.Wake(r)
}

// serveReads queues the reads whose round is confirmed and whose index is applied.
func (r *Replica) serveReads(states []raft.ReadState) {
	for _, state := range states {
		for i := range r.readRounds {
			if r.readRounds[i].id == binary.BigEndian.Uint64(state.RequestCtx) {
				r.readRounds[i].index = state.Index
				r.host.Wake(r) // for the next round
			}
		}
	}
	for len(r.readRounds) > 0 && r.readRounds[0].index != 0 && r.readRounds[0].index <= r.applied.Index {
		r.queueConfirmed(r.readRounds[0].requests)
		r.readRounds[0] = readRound{}
		r.readRounds = r.readRounds[1:]
	}
}

func (r *Replica) queueConfirmed(requests []*call.Request) {
	for _, q := range requests {
		r.unconfirmed[q.Task]--
		if r.unconfirmed[q.Task] == 0 {
			delete(r.unconfirmed, q.Task)
		}
		r.confirmed.Push(q)
	}
}

func (r *Replica) readsDue() bool {
	return r.confirmed.Ready() && !r.jobs.underway(JobLead) && r.host.Now() >= r.restUntil
}

// restCredit is how much of a longer rest than was due the reads may make up for. A loop with nothing
// else to do sleeps until its next tick.
const restCredit = 10 * time.Millisecond

// answerReads works for one slice. A read that waits for its turn only sees a later state, which
// is as linearizable: this replica has served without a break since it was confirmed.
//
// Reads that fill their slice then rest for as long as they ran. Their answers cost the collector and
// the connections about as much again, and other tasks' packets would queue behind them.
func (r *Replica) answerReads() {
	if !r.readsDue() {
		return
	}
	began := r.host.Spent()
	r.charged = 0
	for ran := time.Duration(0); r.readsDue(); {
		q := r.confirmed.Pull()
		if q == nil {
			return
		}
		q.Move(call.Judged)
		r.machine.Read(q)
		took := r.host.Spent() - began + r.charged - ran
		r.confirmed.Charge(took)
		ran += took
		if ran >= sliceTime {
			r.restUntil = max(r.restUntil, r.host.Now()-restCredit) + 2*ran
			return
		}
	}
}

// ChargeRead is for a Read whose answer will take far longer to send than it took to make. That time
// counts towards the slice and the rest.
func (r *Replica) ChargeRead(d time.Duration) { r.charged += d }

func (r *Replica) bounceReads() {
	bounceAll(r.confirmed.Drain())
	for _, round := range r.readRounds {
		bounceAll(round.requests)
	}
	bounceAll(r.newReads)
	r.reads = reads{lastRoundID: r.lastRoundID, confirmed: r.confirmed}
}

func bounceAll(requests []*call.Request) {
	for _, q := range requests {
		q.Bounce()
	}
}
