package partition

import (
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/call"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/tasks"
	"intentledger/internal/server/wire"
)

const (
	// wideTask is how many live attempts make a task one that could crowd others out.
	wideTask = 16
	// With fewer calls than this ahead of it, a call's task is fetched while it waits for its round.
	// Behind a backlog that would be memory spent on calls that may yet be shed.
	fetchEarlyBelow = 128
)

// Serve implements replica.Machine.
func (p *Partition) Serve(q *call.Request) {
	if p.lead.dormant && !p.servesDormant(q.Command) {
		q.Answer(p.dormantReply())
		return
	}
	if q.Encoded() {
		p.proposeEncoded(q)
		return
	}
	switch kind := q.Command.Kind.(type) {
	case *wire.Command_Announcement:
		queue := p.lead.queue(q.Command.Namespace, kind.Announcement.Provider)
		q.Answer(&wire.Reply{Ack: queue.Announce(p.host.Now(), kind.Announcement)})
		return
	case *wire.Command_AccountMail:
		p.desk.serve(q, kind.AccountMail)
		return
	case *wire.Command_Review:
		if kind.Review.GetSetAccount() != nil || kind.Review.GetAccount() != nil {
			q.SetTask(ledger.SettingsTask(q.Command.Namespace, kind.Review.AccountName()))
		}
	case *wire.Command_Backup, *wire.Command_Inspect:
		p.read(q)
		return
	}
	if q.Operation.Access == ledger.Reads {
		p.read(q)
		return
	}
	switch op := q.Command.GetOp().GetRequest().(type) {
	case *v1.Op_Renew:
		// A deposed leader would call its successor's attempts fenced, so that word waits
		// until a majority has confirmed this one.
		if response := p.lead.renew(q.Command, op.Renew); len(response.Fenced) == 0 {
			q.Answer(renewed(response))
		} else {
			p.read(q)
		}
	case *v1.Op_PollChores:
		p.lead.poll(q, op.PollChores)
	case *v1.Op_Report:
		p.proposeReport(q, op.Report)
	case *v1.Op_Begin, *v1.Op_SetTask:
		p.proposeOpening(q)
	case *v1.Op_Claim, *v1.Op_ClaimAll, *v1.Op_Decide:
		p.proposeAs(call.Growth, q)
	default:
		p.proposeOther(q)
	}
}

// proposeEncoded gives an operation of a step the class that Serve would, without decoding it.
func (p *Partition) proposeEncoded(q *call.Request) {
	switch q.Operation.Priority {
	case ledger.NewWork:
		p.proposeOpening(q)
	case ledger.Ongoing:
		p.proposeAs(call.Growth, q)
	case ledger.Urgent:
		p.proposeAs(call.Ongoing, q)
	}
}

func classOfOther(q *call.Request) call.Class {
	switch {
	case q.Command.GetOp() != nil:
		return call.Ongoing
	case q.Command.GetSettlement() != nil || q.Operation.Access == ledger.Writes:
		return call.Background
	}
	return call.Exempt // The cluster's own affairs go on under any load.
}

func (p *Partition) proposeAs(class call.Class, q *call.Request) (queued bool) {
	q.Class, q.Fetched = class, false
	return p.replica.Propose(q)
}

// propose is for the leader's own commands, and for parked requests, which have had their turn.
func (p *Partition) propose(q *call.Request) { p.proposeAs(call.Exempt, q) }

// proposeOpening takes a Begin or a SetTask.
func (p *Partition) proposeOpening(q *call.Request) {
	e := p.tasks.Find(q.Task)
	class := classOfOpening(e, q)
	if q.Backlog && class == call.NextStep { // It has no attempt to hold up, and brings its later steps along.
		class = call.NewTask
	}
	queued := p.proposeAs(class, q)
	if e == nil && queued && p.replica.Gathered() < fetchEarlyBelow {
		p.AtHand(q) // This starts the fetch, if one is needed.
	}
}

// classOfOpening takes the request's task, or nil if that is not in memory.
func classOfOpening(e *tasks.Entry, q *call.Request) call.Class {
	if e == nil || e.Task.Empty() {
		return call.NewTask
	}
	if e.Task.BetweenSteps() {
		return call.NextStep
	}
	scratch := wire.NewScratch()
	defer scratch.Free()
	begin := q.Peek(scratch).GetOp().GetBegin()
	switch {
	case begin != nil && e.Task.Repeats(begin):
		return call.Ongoing
	case begin != nil && e.Task.Retries(begin):
		return call.Retry
	case e.Task.Attempts() < wideTask:
		return call.NextStep
	}
	q.StepHash = call.Hash(begin.GetStep())
	return call.NewTask
}

func (p *Partition) read(q *call.Request) {
	q.Class, q.Fetched = call.Ongoing, false
	p.replica.Read(q)
	if p.replica.Reading() < fetchEarlyBelow {
		p.AtHand(q)
	}
}

// AtHand implements replica.Machine. A task is fetched only once for a request. If it is still not
// in memory after that, it is read on the loop, which reports any damage.
func (p *Partition) AtHand(q *call.Request) bool {
	if q.Task.Name == "" || p.tasks.StillHas(hintOf(q), q.Task) || p.tasks.AtHand(q.Task) {
		return true
	}
	if !q.Fetched {
		p.fetch(q)
	}
	return !p.loader.Loading(q.Task)
}

func (p *Partition) fetch(q *call.Request) {
	why := tasks.ForWrite
	if q.Operation.Access == ledger.Reads {
		why = tasks.ForRead
	}
	q.Fetched = true
	p.loader.Want(ledger.Key{Namespace: q.Task.Namespace, Name: strings.Clone(q.Task.Name)}, why)
}

// Read implements replica.Machine.
func (p *Partition) Read(q *call.Request) {
	if reply := p.desk.read(q); reply != nil {
		p.replica.AnswerOnceCommitted(q, reply)
		return
	}
	switch op := q.Command.GetOp(); {
	case q.Command.GetReview().ReadsWaitingClaims() && p.replay != nil:
		p.replica.Read(q) // The list is not whole yet.
	case q.Command.GetReview().GetFeed() != nil:
		p.lead.readFeed(q)
	case q.Command.GetReview().GetSurvey() != nil:
		p.lead.survey(q)
	case q.Command.GetReview().GetNames() != nil:
		p.searchNames(q)
	case q.Command.GetReview() != nil:
		p.answerRead(q, p.readReview(q.Command))
	case q.Command.GetBackup().GetCalls() != nil:
		p.listCalls(q)
	case q.Command.GetBackup() != nil:
		p.readBackup(q)
	case op == nil && p.holdChanging():
		p.replica.Read(q) // Until the hold is committed, it has no floor that a release could name.
	case op == nil:
		knownMs := uint64((p.host.Now() - p.holdKnownAt).Milliseconds())
		q.Answer(&wire.Reply{
			Status: p.lead.status(), HoldFloor: p.committedHold.Floor, HoldKnownMs: &knownMs, Unplaced: p.committedHold.Unplaced,
			Recount: p.desk.LatestRecount(), WholeBeforeMs: p.wholeBeforeMs(p.committedHold), SourceHeld: p.sourceWasHeld(),
		})
	case op.GetRenew() != nil:
		q.Answer(renewed(p.lead.renew(q.Command, op.GetRenew())))
	case !p.tasks.Get(q.Task).Task.SearchAhead(op):
		p.replica.Read(q) // The next piece follows a round of others' work.
	default:
		p.answerRead(q, &wire.Reply{Result: p.lead.readTask(q.Task, op)})
	}
}

// answerRead holds back a reply that may show what is not committed yet.
func (p *Partition) answerRead(q *call.Request, reply *wire.Reply) {
	if e := p.tasks.Find(q.Task); e != nil && e.Uncommitted == 0 {
		q.Answer(reply)
		return
	}
	p.replica.AnswerOnceCommitted(q, reply)
}

func renewed(response *v1.RenewResponse) *wire.Reply {
	return &wire.Reply{Result: &v1.Result{Response: &v1.Result_Renew{Renew: response}}}
}

func taskKey(c *wire.Command) ledger.Key {
	return ledger.Key{Namespace: c.Namespace, Name: call.TaskOf(c)}
}
