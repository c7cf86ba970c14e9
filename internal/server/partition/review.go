package partition

import (
	"time"

	"intentledger/internal/server/call"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

func (p *Partition) readReview(c *wire.Command) *wire.Reply {
	r := c.GetReview()
	if query := r.GetWaiting(); query != nil {
		return &wire.Reply{Review: &wire.ReviewReply{Waiting: p.lead.listStuck(c.Namespace, query)}}
	}
	if query := r.GetBacklogs(); query != nil {
		return &wire.Reply{Review: &wire.ReviewReply{Backlogs: p.lead.stuck.backlogs(c.Namespace, query)}}
	}
	if query := r.GetFind(); query != nil {
		claim, namespace := p.findByToken(c.Namespace, query)
		return &wire.Reply{Review: &wire.ReviewReply{Found: claim, FoundIn: namespace}}
	}
	task := &p.tasks.Get(taskKey(c)).Task
	if request := r.GetHistory(); request != nil {
		page, refusal := task.History(request)
		return &wire.Reply{Result: refusal, Review: &wire.ReviewReply{History: page}}
	}
	return &wire.Reply{Review: &wire.ReviewReply{Task: task.Describe()}}
}

// A sweep walks the store's list of tasks that are due for upkeep, a few each tick. It also takes
// up the work that an earlier leader left.
type sweep struct {
	at     time.Duration
	cursor []byte
	out    bool // A page is being read.
}

const (
	// The pause between sweeps lets the store catch up with the last, so few commands are repeats.
	sweepEvery   = 2 * time.Second
	sweepPerTick = 16
)

func (l *leadership) sweepClosed(now time.Duration) {
	if now < l.sweep.at || l.sweep.out {
		return
	}
	var due []ledger.Key
	store, unixMs, cursor := l.tasks.Env.Store, l.host.UnixMs(), l.sweep.cursor
	l.sweep.out = true
	l.replica.Fetch(func() { due, cursor = ledger.DueForUpkeep(store, unixMs, cursor, sweepPerTick) }, func() {
		if l.lead != l {
			return
		}
		l.sweep = sweep{cursor: cursor}
		if cursor == nil {
			l.sweep.at = now + sweepEvery
		}
		for _, task := range due {
			l.proposeUpkeep(task)
		}
	})
}

func (l *leadership) proposeUpkeep(task ledger.Key) {
	l.propose(call.For(wire.ForReview(task.Namespace, &wire.Review{Kind: &wire.Review_Upkeep{Upkeep: task.Name}})))
}
