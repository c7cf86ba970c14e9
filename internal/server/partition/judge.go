package partition

import (
	"sync"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/facts"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/replica"
	"intentledger/internal/server/wire"
)

// A Probe lets a simulation stand in for the rules of another release, and see what a leader was
// asked, which the log does not show.
type Probe interface {
	// Apply takes the place of the task's.
	Apply(env *ledger.Env, t *ledger.Task, c *wire.Command, unixMs int64) ledger.Outcome
	// Judged says that the commands since the last call make one entry.
	Judged(group uint32, term uint64, unixMs int64)
}

// A judgement is an entry that the leader has made, with all that must wait for its commit.
type judgement struct {
	lead     *leadership
	unixMs   int64
	entry    facts.Entry
	changed  []changedTask // parallel to the entry's changes
	events   []event
	verdicts []verdict
	hold     *wire.Hold // nil unless the entry changes it
}

var judgements = sync.Pool{New: func() any { return new(judgement) }}

// recycle keeps the room of the lists, which would otherwise be a twentieth of a leader's garbage.
func (j *judgement) recycle() {
	*j = judgement{
		entry:   facts.Entry{Changes: emptied(j.entry.Changes)},
		changed: emptied(j.changed), events: emptied(j.events), verdicts: emptied(j.verdicts),
	}
	judgements.Put(j)
}

func emptied[T any](list []T) []T {
	clear(list)
	return list[:0]
}

type changedTask struct {
	entry *entry
	end   uint64 // of its history, afterwards
}

type verdict struct {
	request *replica.Request
	entry   *entry // nil unless the command is for one task
	outcome ledger.Outcome
	reply   *wire.Reply
}

// Judge implements replica.Machine.
func (p *Partition) Judge(requests []*replica.Request) ([]byte, func(answer bool)) {
	j := judgements.Get().(*judgement)
	j.lead, j.unixMs, j.entry.Level = p.lead, p.host.UnixMs(), p.host.Level()
	p.lead.judging = j
	p.holdIfOwed(j)
	for i, q := range requests {
		if i%warmAtOnce == 0 {
			warm(&p.tasks.index, requests[i:], requestKey, func(e *entry) byte { return e.task.Warm() })
		}
		// The node that took the request may have heard of a new level before this one.
		j.entry.Level = max(j.entry.Level, ledger.LevelFor(q.Command))
		p.tasks.env.Level = j.entry.Level
		j.verdicts = append(j.verdicts, verdict{request: q})
		p.judge(j, &j.verdicts[i])
		if p.replica.Postpone(len(requests) - i - 1) {
			break
		}
	}
	p.lead.judging = nil
	if p.probe != nil {
		p.probe.Judged(p.replica.Group(), p.lead.term, j.unixMs)
	}
	return j.entry.Encode(), func(answer bool) {
		p.commit(j, answer)
		j.recycle()
	}
}

func requestKey(q *replica.Request) ledger.Key { return taskKey(q.Command) }

func (p *Partition) judge(j *judgement, v *verdict) {
	command := v.request.Command
	switch {
	case command.GetRestore() != nil:
		v.reply = p.restore(j, command.GetRestore())
		return
	case command.GetReleasePartition() != nil:
		v.reply = p.release(j, command.GetReleasePartition())
		return
	case command.GetInspect() != nil: // It only made an entry for holdIfOwed.
		return
	case command.GetOp().GetBegin() != nil && p.tasks.env.Held:
		v.reply = &wire.Reply{Result: wire.Errorf(connect.CodeUnavailable, heldMessage)}
		return
	}
	if report := command.GetOp().GetReport(); report != nil && report.Task == "" {
		command = p.withTask(command, v.request.Task)
		if command == nil {
			v.reply = &wire.Reply{Result: wire.Errorf(connect.CodeNotFound,
				"token %q is not known. If the first release granted it, or it was imported, name its task too", report.Token)}
			return
		}
	}
	e, answer := p.tasks.get(taskKey(command)), v.request.Owner != nil
	p.tasks.beforeChange(e)
	before := e.task.End()
	if p.probe != nil {
		v.outcome = p.probe.Apply(p.tasks.env, &e.task, command, j.unixMs)
	} else {
		v.outcome = e.task.Apply(command, j.unixMs, answer)
	}
	v.entry = e
	p.logChange(j, e, before, v.outcome.Changed)
	if e.task.Purging() {
		p.tasks.changed(e) // It may have been loaded with dead records still to delete.
	}
	switch review, result := command.GetReview(), v.outcome.Result; {
	case !answer:
	case review.GetImport() != nil:
		v.reply = importReply(v.outcome)
	case review != nil:
		v.reply = &wire.Reply{Result: result, Review: &wire.ReviewReply{Task: e.task.Describe()}}
	default:
		v.reply = &wire.Reply{Result: result, Unchanged: !v.outcome.Changed}
		p.showNeedsToken(command, result)
	}
}

func (p *Partition) showNeedsToken(command *wire.Command, result *v1.Result) {
	show := func(answer *v1.ClaimResponse) {
		if answer.GetGranted() {
			answer.NeedsToken = p.host.Settings(chores.Provider{Namespace: command.Namespace, Name: command.GetOp().ClaimedAt()}).GetNeedsToken()
		}
	}
	show(result.GetClaim())
	for _, member := range result.GetClaimAll().GetClaims() {
		show(member)
	}
}

// logChange adds to the entry what a task has gained since its history ended at before.
func (p *Partition) logChange(j *judgement, e *entry, before uint64, changed bool) {
	if !changed {
		return
	}
	p.changed(e)
	if e.uncommitted == 0 {
		e.committedEnd = before
	}
	e.uncommitted++
	key := e.task.Key()
	p.waiters.changed(key) // A request that this frees can then share its sync.
	j.entry.Changes = append(j.entry.Changes, facts.Change{Namespace: key.Namespace, Task: key.Name, Offset: before, Facts: e.task.Export(before)})
	j.changed = append(j.changed, changedTask{e, e.task.End()})
}

// commit lets the world see a judgement. Without answer, its leadership has ended meanwhile.
func (p *Partition) commit(j *judgement, answer bool) {
	for _, c := range j.changed {
		c.entry.uncommitted--
		c.entry.committedEnd = c.end
	}
	if j.hold != nil {
		p.committedHold = j.hold
	}
	switch {
	case !answer:
	case j.hold != nil:
		// Leases and chores depend on the hold, so they are built again from the tasks.
		for _, v := range j.verdicts {
			v.request.Answer(v.reply)
		}
		p.replica.LeadAfresh()
	default:
		for i := range j.events {
			j.lead.act(&j.events[i])
		}
		for i := range j.verdicts {
			j.lead.deliver(&j.verdicts[i])
		}
		if !p.holdChanging() {
			j.lead.announce(j.lead.tracker.FlushCancels(p.host.Now()))
		}
	}
}

// deliver answers or parks a request whose verdict is committed.
func (l *leadership) deliver(v *verdict) {
	q, e, now := v.request, v.entry, l.host.Now()
	if v.outcome.Changed {
		l.waiters.changed(e.task.Key())
		if v.outcome.NeedsUpkeep { // Only once this is committed, so that long work takes one turn in a round.
			l.proposeUpkeep(e.task.Key())
		}
	} else if repeated := v.outcome.Result.GetBegin().GetAttempt(); repeated != nil {
		// The first answer was lost, so the client starts renewing only now.
		l.renew(q.Command.Namespace, &v1.RenewRequest{Attempts: []*v1.Attempt{repeated}})
	}
	if settlement := q.Command.GetSettlement(); settlement != nil {
		l.tracker.Found(now, e.task.Key(), settlement.Finding)
		l.stuck.found(&e.task, settlement.Finding)
	}
	if v.outcome.Blocked && q.Owner != nil && now < q.WaitUntil {
		l.waiters.park(q)
		l.tracker.Awaited(now, e.task.Key())
		return
	}
	l.waiters.answered(q)
	q.Answer(v.reply)
}
