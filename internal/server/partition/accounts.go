package partition

import (
	"cmp"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/accounts"
	"intentledger/internal/server/call"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/tally"
	"intentledger/internal/server/wire"
)

// accountDesk joins package accounts to one leadership. It implements accounts.Host.
type accountDesk struct {
	*accounts.Desk
	p      *Partition
	closed bool
	asking map[*call.Request]*accounts.Petition
}

func newAccountDesk(p *Partition, leadership uint64) *accountDesk {
	d := &accountDesk{p: p, asking: map[*call.Request]*accounts.Petition{}}
	d.Desk = accounts.NewDesk(&p.accounts, d, leadership)
	p.tasks.Env.Accounts = ledger.AccountEnv{Listener: d.Desk, Rules: func(namespace string) []*v1.AccountRule {
		return p.Settings(chores.Provider{Namespace: namespace, Name: v1.AccountRulesName}).GetAccountRules()
	}}
	return d
}

func (d *accountDesk) close() {
	d.closed, d.p.tasks.Env.Accounts = true, ledger.AccountEnv{}
	d.Close()
}

func (d *accountDesk) Now() time.Duration  { return d.p.host.Now() }
func (d *accountDesk) UnixMs() int64       { return d.p.host.UnixMs() }
func (d *accountDesk) Partition() uint32   { return d.p.replica.Group() }
func (d *accountDesk) Routes() []*v1.Route { return d.p.host.Routes() }
func (d *accountDesk) Held() bool          { return d.p.tasks.Env.Held }
func (d *accountDesk) WantCheckpoint()     { d.p.replica.CheckpointSoon() }
func (d *accountDesk) WantEntry()          { d.p.judgeSomething() }

func (d *accountDesk) AwaitsRelease() bool { return d.p.hold.State == v1.HoldState_HOLD_STATE_HELD }

func (d *accountDesk) Counts() *tally.AccountCounts { return d.p.host.AccountCounts() }

func (d *accountDesk) Send(to uint32, mail *wire.AccountMail, done func(*wire.AccountMailReply)) {
	d.p.host.SendTo(to, &wire.Command{Kind: &wire.Command_AccountMail{AccountMail: mail}}, func(reply *wire.Reply) {
		if !d.closed {
			done(reply.AccountMail)
		}
	})
}

func (d *accountDesk) ReadAccount(namespace, name string, done func(*v1.Account, bool)) {
	read := &wire.Review{Kind: &wire.Review_Account{Account: &v1.GetAccountRequest{Name: name}}}
	d.p.sendFor(name, wire.ForReview(namespace, read), func(reply *wire.Reply) {
		if account := reply.GetReview().GetAccount().GetAccount(); !d.closed {
			done(account, account != nil || connect.Code(reply.GetResult().GetError().GetCode()) == connect.CodeNotFound)
		}
	})
}

func (d *accountDesk) KeepStarts(namespace, name string, starts []*wire.PeriodStart) {
	if d.p.tasks.Env.Level >= wire.StatedLevel {
		task := ledger.SettingsTask(namespace, name)
		d.p.propose(call.For(wire.ForReview(task.Namespace, &wire.Review{Kind: &wire.Review_Upkeep{Upkeep: task.Name}, Starts: starts})))
	}
}

func (d *accountDesk) Fetch(read, done func()) {
	d.p.replica.Fetch(read, func() {
		if !d.closed {
			done()
		}
	})
}

// serve takes mail from a partition, which may be this one.
func (d *accountDesk) serve(q *call.Request, mail *wire.AccountMail) {
	if mail.Holder == nil {
		d.Receive(mail, d.proposeOrBounce(q))
		return
	}
	holder, _ := accounts.ParseLine(mail.Holder)
	q.SetTask(holder)
	d.p.read(q)
}

func (d *accountDesk) proposeOrBounce(q *call.Request) func(stillLeads bool) {
	return func(stillLeads bool) {
		if stillLeads {
			d.p.propose(q)
		} else {
			q.Bounce()
		}
	}
}

// beforeApply gives the rules what a request's accounts have answered, if it has asked.
func (d *accountDesk) beforeApply(q *call.Request) {
	d.p.tasks.Env.Accounts.Answer = nil
	if d.asking[q] != nil {
		d.p.tasks.Env.Accounts.Answer = &d.asking[q].AccountAnswer
	}
}

// afterApply ends the petition that a request had, and starts the one that it needs. Its mail leaves before the entry is committed.
func (d *accountDesk) afterApply(v *verdict) {
	q, task := v.request, &v.entry.Task
	if d.p.tasks.Env.Accounts.Answer != nil {
		d.endPetition(q)
	}
	if slices.ContainsFunc(v.outcome.Asks, d.cannotDate) {
		d.Unanswered()
		v.outcome.Asks, v.outcome.Blocked, v.outcome.Result = nil, false, wire.Errorf(connect.CodeUnavailable, clocksDisagree)
	}
	if v.outcome.Asks != nil && q.Owner != nil {
		d.asking[q] = d.Ask(task.Key(), v.outcome.Asks, task.HeldAt, q.WaitUntil)
	}
}

// Unanswered implements accounts.Host. It stops the time served, or a deadline would cancel a trip that was not let pay.
func (d *accountDesk) Unanswered() {
	d.p.lead.service.unansweredUntil = d.p.host.Now() + asksAgainWithin
}

const clocksDisagree = "the nodes' clocks disagree, so the ledger cannot tell which period of an account this counts in; " +
	"set the wrong clock right, or start another node"

// cannotDate reports that an ask is for money, and that the nodes' clocks would count it at different places.
func (d *accountDesk) cannotDate(ask ledger.Ask) bool {
	return !ask.IsSlot() && ask.Amount > 0 && !d.p.host.ClockDoubt().ByMiddle &&
		earliestUnixMs(d.p.host)/ledger.QuarterMs != latestUnixMs(d.p.host)/ledger.QuarterMs
}

func (d *accountDesk) endPetition(q *call.Request) {
	d.asking[q].End()
	delete(d.asking, q)
}

// park takes a request whose committed verdict is that it must ask.
func (d *accountDesk) park(q *call.Request) {
	q.Park(func() { d.endPetition(q) })
	d.asking[q].Await(d.proposeOrBounce(q))
}

// read is nil for a command that is not about accounts.
func (d *accountDesk) read(q *call.Request) *wire.Reply {
	switch c, r := q.Command, q.Command.GetReview(); {
	case c.GetAccountMail() != nil:
		_, place := accounts.ParseLine(c.GetAccountMail().Holder)
		return &wire.Reply{AccountMail: &wire.AccountMailReply{Holder: d.p.tasks.Get(q.Task).Task.HolderOf(place)}}
	case r.GetAccounts() != nil:
		return &wire.Reply{Review: &wire.ReviewReply{Accounts: d.Accounts(c.Namespace, r.GetAccounts())}}
	case r.GetSlots() != nil:
		if slots := d.Slots(c.Namespace, r.GetSlots()); slots != nil {
			return &wire.Reply{Review: &wire.ReviewReply{Slots: slots}}
		}
		return &wire.Reply{Result: wire.Errorf(connect.CodeUnavailable, "slots are counted again after a restore, once every partition has been released")}
	case !ledger.IsAccount(q.Task):
		return nil
	default:
		account := d.Account(c.Namespace, q.Task.Name, cmp.Or(r.GetAccount().GetAtMs(), d.UnixMs()))
		if account == nil {
			return &wire.Reply{Result: wire.Errorf(connect.CodeNotFound, "account %s is not set", q.Task.Name)}
		}
		return &wire.Reply{Review: &wire.ReviewReply{Account: &v1.GetAccountResponse{Account: account, Changes: d.p.tasks.Get(q.Task).Task.LimitChanges()}}}
	}
}

// answerSet answers a SetAccount.
func (d *accountDesk) answerSet(v *verdict) *wire.Reply {
	if v.outcome.Result.GetError() != nil {
		return &wire.Reply{Result: v.outcome.Result}
	}
	reply := d.read(v.request)
	reply.Unchanged = !v.outcome.Changed
	return reply
}

// release is part of the entry that ends a hold. An import may have brought the first account since the partitions were asked.
func (d *accountDesk) release(recount uint64) {
	if own := d.LatestRecount(); own != nil {
		recount = max(recount, *own+1)
	}
	d.Recount(recount)
}
