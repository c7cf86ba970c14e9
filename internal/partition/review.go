package partition

import (
	"time"

	"intentledger/internal/ledger"
	"intentledger/internal/replica"
	"intentledger/internal/wire"
)

func (p *Partition) serveReview(q *replica.Request) {
	if q.Command.GetReview().GetClose() != nil {
		p.replica.Propose(q)
	} else {
		p.replica.Read(q)
	}
}

func (p *Partition) readReview(c *wire.Command) *wire.Reply {
	r := c.GetReview()
	if query := r.GetWaiting(); query != nil {
		return &wire.Reply{Review: &wire.ReviewReply{Waiting: p.lead.listStuck(c.Namespace, query)}}
	}
	task := &p.tasks.get(taskKey(c)).task
	if request := r.GetHistory(); request != nil {
		page, refusal := task.History(request)
		return &wire.Reply{Result: refusal, Review: &wire.ReviewReply{History: page}}
	}
	return &wire.Reply{Review: &wire.ReviewReply{Task: task.Describe()}}
}

// keepUp follows each Apply to a closed task.
func (p *Partition) keepUp(e *entry, outcome ledger.Outcome) {
	if e.task.Purging() {
		p.tasks.changed(e) // It may have been loaded with dead records still to delete.
	}
	if p.lead != nil && outcome.Changed && e.task.Stalled() {
		p.lead.proposeUpkeep(e.task.Key())
	}
}

// A sweep walks the store's list of closed tasks that are due for upkeep, a few each tick.
type sweep struct {
	at     time.Duration
	cursor []byte
}

const (
	// The pause between sweeps lets the store catch up with the last, so few commands are repeats.
	sweepEvery   = 2 * time.Second
	sweepPerTick = 16
)

func (l *leadership) sweepClosed(now time.Duration) {
	if now < l.sweep.at {
		return
	}
	var due []ledger.Key
	due, l.sweep.cursor = ledger.DueForUpkeep(l.tasks.env.Store, l.host.UnixMs(), l.sweep.cursor, sweepPerTick)
	for _, task := range due {
		l.proposeUpkeep(task)
	}
	if l.sweep.cursor == nil {
		l.sweep.at = now + sweepEvery
	}
}

func (l *leadership) proposeUpkeep(task ledger.Key) {
	l.replica.Propose(&replica.Request{Command: wire.ForReview(task.Namespace, &wire.Review{Kind: &wire.Review_Upkeep{Upkeep: task.Name}})})
}
