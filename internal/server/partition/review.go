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
	putOff int  // Tasks that were due by the clock, and not by the time that has been seen to pass.
}

const (
	// The pause between sweeps lets the store catch up with the last, so few commands are repeats.
	sweepEvery   = 2 * time.Second
	sweepPerTick = 16
	// Each task that is put off is read again by the next sweep. So it makes the pause longer, up to a limit.
	pausePerPutOff, longestSweepPause = 5 * time.Millisecond, 10 * time.Minute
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
		l.sweep.cursor, l.sweep.out = cursor, false
		if cursor == nil {
			l.sweep = sweep{at: now + min(sweepEvery+time.Duration(l.sweep.putOff)*pausePerPutOff, longestSweepPause)}
		}
		for _, task := range due {
			l.proposeUpkeep(task)
		}
	})
}

func (l *leadership) proposeUpkeep(task ledger.Key) {
	q := call.For(wire.ForReview(task.Namespace, &wire.Review{Kind: &wire.Review_Upkeep{Upkeep: task.Name}, Seen: l.host.SeenTime()}))
	q.Owner = upkeepOwner{l}
	l.propose(q)
}

// upkeepOwner implements call.Owner.
type upkeepOwner struct{ *leadership }

func (l upkeepOwner) Answered(reply *wire.Reply) {
	if at := reply.GetReview().GetTask().GetClosure().GetShrinksAtMs(); at != 0 && at <= l.host.UnixMs() {
		l.sweep.putOff++
	}
}

func (upkeepOwner) Bounced() {}
