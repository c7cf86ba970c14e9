// Package partition is the replicated state of one range of tasks. The leader judges commands by
// the ledger's rules, and the followers fold the facts that it logs. The leader also keeps what is never logged: leases, parked requests and chores.
package partition

import (
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/facts"
	"intentledger/internal/server/format1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/replica"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// Host is the node, as a partition sees it.
type Host interface {
	Now() time.Duration
	UnixMs() int64
	// Uptime is monotonic like Now, but skips no pause.
	Uptime() time.Duration
	Cancels(p chores.Provider) wire.Cancels
	// Settings is nil for a provider that the node's copy of the directory lacks.
	Settings(p chores.Provider) *v1.SetProviderRequest
	// Send takes a command to whichever leader it is for. done is never called at once.
	Send(command *wire.Command, done func(*wire.Reply))
	// IdleBytes is how much memory a partition may spend on tasks with no work under way, with
	// room for so many ordinary ones more.
	IdleBytes(more int) int
	// LeaseExpired reports that a lease ran out at this leader.
	LeaseExpired()
	// Overloaded reports whether the partition's loop has lately had more work than it could take.
	Overloaded() bool
	// Level is the cluster's.
	Level() uint32
	// MadeForRestore reports whether the cluster began as the target of a restore.
	MadeForRestore() bool
	// Holds reports whether a task belongs to a partition.
	Holds(partition uint32, task string) bool
}

// wideTask is how many live attempts make a task one that could crowd others out.
const wideTask = 16

// Partition implements replica.Machine.
type Partition struct {
	host    Host
	replica *replica.Replica
	tasks   cache
	voids   voids
	holds
	loader *loader // nil on a follower that has read nothing ahead
	// These are nil on a follower.
	lead    *leadership
	waiters *waiters
	replay  *replay // also once a new leader has been told of all its tasks

	probe Probe // nil outside a simulation

	decoded facts.Entry    // reused by Fold and Prefetch
	format1 *format1.Judge // nil once the log holds facts
}

// New returns the machine of a replica whose records are in store.
func New(cluster string, r *replica.Replica, store ledger.Store, tuning *ledger.Tuning, probe Probe, host Host) *Partition {
	p := &Partition{host: host, replica: r, probe: probe}
	p.tasks.env = &ledger.Env{
		Cluster: cluster, Store: store, Tuning: tuning,
		CannotCancel: p.cannotCancel,
		WatchBegan:   func(unixMs int64) { p.voids.note(host.Now(), unixMs) },
	}
	return p
}

// Load implements replica.Machine.
func (p *Partition) Load() {
	p.format1 = nil
	p.loadHold()
	p.closeLoader()
	p.tasks.load()
	p.replica.Start(replica.JobLoad, p.tasks.loadStep)
}

// Forget implements replica.Machine.
func (p *Partition) Forget() {
	p.format1 = nil
	p.loadHold()
	p.closeLoader()
	p.tasks.forget()
	p.replica.Start(replica.JobLoad, p.tasks.loadStep)
}

func (p *Partition) closeLoader() {
	if p.loader != nil {
		p.loader.close()
		p.loader = nil
	}
}

// Save implements replica.Machine.
func (p *Partition) Save(b *storage.Batch) {
	p.saveHold(b)
	p.tasks.beginSave(b)
	p.replica.Start(replica.JobSave, p.tasks.saveStep)
}

// changed notes a change to a task that will be in the log.
func (p *Partition) changed(e *entry) {
	p.tasks.changed(e)
	if e.task.SaveIsDue() {
		p.replica.CheckpointSoon()
	}
}

// Saved implements replica.Machine.
func (p *Partition) Saved() {
	p.tasks.saved()
	p.evict()
}

// evict lets idle tasks have the memory that busy ones had lately. Under overload many tasks wait
// between two steps, and reading one back costs every replica more than several effects do.
// It returns by how many bytes the idle tasks are still over their limit.
func (p *Partition) evict() (excess int) {
	limit := p.host.IdleBytes(p.tasks.fewerBusy(p.host.Now()))
	p.tasks.evict(limit, p.inDemand)
	return p.tasks.idleBytes - limit
}

func (p *Partition) inDemand(task ledger.Key) bool {
	return p.lead != nil && (p.replica.Awaits(task) || p.waiters.has(task))
}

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

// Serve implements replica.Machine.
func (p *Partition) Serve(q *replica.Request) {
	if c := q.Command; p.restoring() && c.GetRestore() == nil && c.GetInspect() == nil {
		q.Answer(&wire.Reply{Result: wire.Errorf(connect.CodeUnavailable, "the ledger is being restored from a backup")})
		return
	}
	switch kind := q.Command.Kind.(type) {
	case *wire.Command_Announcement:
		queue := p.lead.queue(q.Command.Namespace, kind.Announcement.Provider)
		q.Answer(&wire.Reply{Ack: queue.Announce(p.host.Now(), kind.Announcement)})
		return
	case *wire.Command_Backup, *wire.Command_Inspect:
		p.read(q)
		return
	}
	if ledger.OperationOf(q.Command.Request()).Access == ledger.Reads {
		p.read(q)
		return
	}
	switch op := q.Command.GetOp().GetRequest().(type) {
	case *v1.Op_Renew:
		// A deposed leader would call its successor's attempts fenced, so that word waits
		// until a majority has confirmed this one.
		if response := p.lead.renew(q.Command.Namespace, op.Renew); len(response.Fenced) == 0 {
			q.Answer(renewed(response))
		} else {
			p.read(q)
		}
	case *v1.Op_PollChores:
		p.lead.poll(q, op.PollChores)
	case *v1.Op_Report:
		p.proposeReport(q, op.Report)
	default:
		p.propose(q)
	}
}

// propose queues a write behind the others of its task.
func (p *Partition) propose(q *replica.Request) { p.proposeFor(taskKey(q.Command), q) }

func (p *Partition) proposeFor(task ledger.Key, q *replica.Request) {
	p.needTask(task, q, forWrite)
	p.replica.Propose(q)
}

// read is propose for a read.
func (p *Partition) read(q *replica.Request) {
	p.needTask(taskKey(q.Command), q, forRead)
	p.replica.Read(q)
}

func (p *Partition) needTask(task ledger.Key, q *replica.Request, why purpose) {
	q.Task = task
	absent := q.Task.Name != "" && p.tasks.find(q.Task) == nil
	if absent && p.loader.want(q.Task, why) {
		p.replica.Pause(q.Task)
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
		p.answerRead(q, p.readReview(q.Command))
	case q.Command.GetBackup() != nil:
		p.readBackup(q)
	case op == nil && p.holdChanging():
		p.replica.Read(q) // Until the hold is committed, it has no floor that a release could name.
	case op == nil:
		q.Answer(&wire.Reply{Status: p.lead.status(), HoldFloor: p.committedHold.Floor})
	case op.GetRenew() != nil:
		q.Answer(renewed(p.lead.renew(q.Command.Namespace, op.GetRenew())))
	default:
		p.answerRead(q, &wire.Reply{Result: p.lead.readTask(taskKey(q.Command), op)})
	}
}

// answerRead holds back a reply that may show what is not committed yet.
func (p *Partition) answerRead(q *replica.Request, reply *wire.Reply) {
	if e := p.tasks.find(taskKey(q.Command)); e != nil && e.uncommitted == 0 {
		q.Answer(reply)
		return
	}
	p.replica.AnswerOnceCommitted(q, reply)
}

func renewed(response *v1.RenewResponse) *wire.Reply {
	return &wire.Reply{Result: &v1.Result{Response: &v1.Result_Renew{Renew: response}}}
}

// Lead implements replica.Machine.
func (p *Partition) Lead(term uint64, inherited *wire.Handoff) {
	p.lead = newLeadership(p, term)
	p.lead.inherit(inherited)
	p.closeLoader()
	p.loader = newLoader(&p.tasks, p.replica, p.evict, p.replica.Resume)
	p.waiters = newWaiters(&p.tasks, p.propose, p.replica.Start)
	if p.restoring() {
		return // Its tasks are not whole yet, so they get no leases or chores.
	}
	p.tasks.env.Observer = p.lead
	p.replay = &replay{}
	p.replica.Start(replica.JobLead, p.lead.replayStep)
}

// HandOff implements replica.Machine.
func (p *Partition) HandOff(by time.Duration) *wire.Handoff { return p.lead.handOff(by) }

// Follow implements replica.Machine.
func (p *Partition) Follow() {
	lead := p.lead
	p.tasks.env.Observer = nil
	p.lead = nil
	p.closeLoader() // This resumes the paused requests, for the replica to bounce.
	p.waiters.bounce()
	lead.bouncePolls()
	p.waiters, p.replay = nil, nil
}

// Tick implements replica.Machine.
func (p *Partition) Tick() {
	now := p.host.Now()
	p.tickHold()
	p.evict()
	p.loader.schedule()
	p.lead.dropUnwantedPage()
	if p.restoring() || p.holdChanging() || p.replay != nil {
		return
	}
	p.lead.expireLeases(now)
	p.waiters.tick(now)
	p.lead.tickChores(now)
	p.lead.sweepClosed(now)
}

// Resumed says that the node was paused, and heard no renewals. See lease.end.
func (p *Partition) Resumed() {
	if p.lead != nil {
		p.lead.resumedAt = p.host.Now()
	}
}
