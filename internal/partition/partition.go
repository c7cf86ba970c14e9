// Package partition is the replicated state of one range of tasks. Every replica runs the
// ledger. The leader also keeps what is never logged: leases, parked requests and chores.
package partition

import (
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/chores"
	"intentledger/internal/ledger"
	"intentledger/internal/replica"
	"intentledger/internal/storage"
	"intentledger/internal/wire"
)

// Host is the node, as a partition sees it.
type Host interface {
	Now() time.Duration
	UnixMs() int64
	// Settings is nil for a provider that the node's copy of the directory lacks.
	Settings(p chores.Provider) *v1.SetProviderRequest
	// Send takes a command to whichever leader it is for. done is never called at once.
	Send(command *wire.Command, done func(*wire.Reply))
	// IdleBytes is how much memory a partition may spend on tasks with no work under way, with
	// room for so many ordinary ones more.
	IdleBytes(more int) int
	// LeaseExpired reports that a lease ran out at this leader.
	LeaseExpired()
}

// wideTask is how many live attempts make a task one that could crowd others out.
const wideTask = 16

// Partition implements replica.Machine.
type Partition struct {
	host    Host
	replica *replica.Replica
	tasks   cache
	voids   voids
	lead    *leadership // nil on a follower
}

// New returns the machine of a replica whose records are in store.
func New(cluster string, r *replica.Replica, store ledger.Store, tuning *ledger.Tuning, host Host) *Partition {
	p := &Partition{host: host, replica: r}
	p.tasks.env = &ledger.Env{Cluster: cluster, Store: store, Tuning: tuning}
	return p
}

// Load implements replica.Machine.
func (p *Partition) Load() { p.tasks.load() }

// Save implements replica.Machine.
func (p *Partition) Save(b *storage.Batch) { p.tasks.save(b) }

// Saved implements replica.Machine.
func (p *Partition) Saved() {
	p.tasks.saved()
	p.evict()
}

// evict lets idle tasks have the memory that busy ones had lately. Under overload many tasks wait
// between two steps, and reading one back costs every replica more than several effects do.
func (p *Partition) evict() { p.tasks.evict(p.host.IdleBytes(p.tasks.fewerBusy(p.host.Now()))) }

// Digest summarizes a task, for comparing replicas.
func (p *Partition) Digest(task ledger.Key) uint64 {
	if e := p.tasks.find(task); e != nil {
		return e.task.Digest()
	}
	return ledger.Open(p.tasks.env, task).Digest()
}

// Task names the one task that a command concerns, or is empty.
func Task(c *wire.Command) string {
	switch kind := c.Kind.(type) {
	case *wire.Command_Op:
		return kind.Op.Task()
	case *wire.Command_Expiry:
		return kind.Expiry.Attempt.GetTask()
	case *wire.Command_Settlement:
		return kind.Settlement.Finding.GetTask()
	case *wire.Command_Review:
		return kind.Review.Task()
	}
	return ""
}

func taskKey(c *wire.Command) ledger.Key {
	return ledger.Key{Namespace: c.Namespace, Name: Task(c)}
}

// Annotate implements replica.Machine.
func (p *Partition) Annotate(batch *wire.Batch) {
	batch.NewAsOf = p.replica.Applied().Index
	for i, c := range batch.Commands {
		if op := c.GetOp(); (op.GetBegin() != nil || op.GetSetTask() != nil) && p.tasks.get(taskKey(c)).task.Empty() {
			batch.NewTasks = append(batch.NewTasks, uint32(i))
		}
	}
}

// Apply implements replica.Machine.
func (p *Partition) Apply(term uint64, batch *wire.Batch, requests []*replica.Request) {
	// A replica that has saved no further than the leader had applied has nothing of a new task
	// in its store either. Whatever came since is still in its memory.
	newTasks := batch.NewTasks
	if batch.NewAsOf < p.replica.Checkpointed() {
		newTasks = nil
	}
	for i, command := range batch.Commands {
		if i%warmAtOnce == 0 {
			warm(&p.tasks.index, batch.Commands[i:], taskKey, func(e *entry) byte { return e.task.Warm() })
		}
		unstored := len(newTasks) > 0 && int(newTasks[0]) == i
		if unstored {
			newTasks = newTasks[1:]
		}
		if expiry := command.GetExpiry(); expiry != nil && expiry.Term != term {
			continue // its leader was deposed, and the next gave the lease a new term
		}
		answer := requests != nil && requests[i].Owner != nil
		e := p.tasks.fetch(taskKey(command), unstored)
		outcome := e.task.Apply(command, batch.UnixMs, answer)
		if outcome.Changed {
			p.tasks.changed(e)
			if command.GetSettlement().GetFinding().GetOutcome() == v1.Outcome_OUTCOME_ABSENT {
				p.voids.note(p.host.Now(), batch.UnixMs)
			}
		}
		if e.task.Closed() {
			p.keepUp(e, outcome)
		}
		if p.lead == nil {
			continue
		}
		if outcome.Changed {
			p.lead.changed(e)
		} else if repeated := outcome.Result.GetBegin().GetAttempt(); repeated != nil {
			// The first answer was lost, so the client starts renewing only now.
			p.lead.renew(command.Namespace, &v1.RenewRequest{Attempts: []*v1.Attempt{repeated}})
		}
		if settlement := command.GetSettlement(); settlement != nil {
			p.lead.tracker.Found(p.host.Now(), e.task.Key(), settlement.Finding)
			p.lead.stuck.found(&e.task, settlement.Finding)
		}
		switch {
		case !answer:
		case outcome.Blocked && p.host.Now() < requests[i].WaitUntil:
			p.lead.park(e, requests[i])
		case command.GetReview() != nil:
			requests[i].Answer(&wire.Reply{Result: outcome.Result, Review: &wire.ReviewReply{Task: e.task.Describe()}})
		default:
			requests[i].Answer(&wire.Reply{Result: outcome.Result, Unchanged: !outcome.Changed})
		}
	}
	if p.lead != nil {
		p.lead.wake()
	}
}

// Serve implements replica.Machine.
func (p *Partition) Serve(q *replica.Request) {
	switch kind := q.Command.Kind.(type) {
	case *wire.Command_Announcement:
		queue := p.lead.queue(q.Command.Namespace, kind.Announcement.Provider)
		q.Answer(&wire.Reply{Ack: queue.Announce(p.host.Now(), kind.Announcement)})
		return
	case *wire.Command_Review:
		p.serveReview(q)
		return
	case *wire.Command_Backup:
		p.serveBackup(q)
		return
	case *wire.Command_Inspect:
		p.replica.Read(q)
		return
	}
	switch op := q.Command.GetOp().GetRequest().(type) {
	case *v1.Op_GetTask, *v1.Op_ListEffects:
		p.replica.Read(q)
	case *v1.Op_Renew:
		// A deposed leader would call its successor's attempts fenced, so that word waits
		// until a majority has confirmed this one.
		if response := p.lead.renew(q.Command.Namespace, op.Renew); len(response.Fenced) == 0 {
			q.Answer(renewed(response))
		} else {
			p.replica.Read(q)
		}
	case *v1.Op_PollChores:
		p.lead.poll(q, op.PollChores)
	default:
		p.replica.Propose(q)
	}
}

// Underway reports whether a command is for a task that is at work, in a few steps at once.
func (p *Partition) Underway(c *wire.Command) bool {
	e := p.tasks.find(taskKey(c))
	return e != nil && !e.task.Empty() && e.task.Attempts() < wideTask
}

// Repeats reports whether a command is the Begin of an attempt that is live already.
func (p *Partition) Repeats(c *wire.Command) bool {
	e, begin := p.tasks.find(taskKey(c)), c.GetOp().GetBegin()
	return e != nil && begin != nil && e.task.Repeats(begin)
}

// Read implements replica.Machine.
func (p *Partition) Read(q *replica.Request) {
	switch op := q.Command.GetOp(); {
	case q.Command.GetReview() != nil:
		q.Answer(p.readReview(q.Command))
	case q.Command.GetBackup() != nil:
		p.readBackup(q)
	case op == nil:
		q.Answer(&wire.Reply{Status: p.lead.status()})
	case op.GetRenew() != nil:
		q.Answer(renewed(p.lead.renew(q.Command.Namespace, op.GetRenew())))
	default:
		q.Answer(&wire.Reply{Result: p.tasks.get(taskKey(q.Command)).task.Read(op)})
	}
}

func renewed(response *v1.RenewResponse) *wire.Reply {
	return &wire.Reply{Result: &v1.Result{Response: &v1.Result_Renew{Renew: response}}}
}

// Lead implements replica.Machine.
func (p *Partition) Lead(term uint64, inherited *wire.Bequest) {
	p.lead = newLeadership(p, term)
	p.lead.inherit(inherited)
	p.tasks.env.Observer = p.lead
	for e := range p.tasks.busy.All() {
		e.task.Replay(p.lead)
	}
}

// Bequeath implements replica.Machine.
func (p *Partition) Bequeath(by time.Duration) *wire.Bequest { return p.lead.bequeath(by) }

// Follow implements replica.Machine.
func (p *Partition) Follow() {
	lead := p.lead
	p.tasks.env.Observer = nil
	p.lead = nil
	lead.bounceParked()
}

// Tick implements replica.Machine.
func (p *Partition) Tick() {
	now := p.host.Now()
	p.lead.expireLeases(now)
	p.lead.expireWaits(now)
	p.lead.tickChores(now)
	p.lead.sweepClosed(now)
	p.evict()
}

// Resumed gives every lease a full term: the node was paused, and heard no renewals.
func (p *Partition) Resumed() {
	if p.lead != nil {
		p.lead.extendLeases(p.host.Now())
	}
}
