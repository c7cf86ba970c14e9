package partition

import (
	"cmp"
	"fmt"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/call"
	"intentledger/internal/server/replica"
	"intentledger/internal/server/standby"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// This file joins package standby to the log. A seal, and how far a standby has come, are parts of the partition's wire.Hold.

func follows(hold *wire.Hold) bool { return hold.State == v1.HoldState_HOLD_STATE_STANDBY }

// changesService is false for a standby's progress, which is in nearly all its entries.
func changesService(before, after *wire.Hold) bool {
	return before != after && (!follows(before) || !follows(after))
}

// mayWake is false while the tasks are not whole, or may be another cluster's. A leader of a partition that
// has opened also waits for its node to hear of that, since its copy may lack the providers' last settings.
func (p *Partition) mayWake() bool {
	settled := p.hold == p.committedHold
	return settled && !p.restoring() && !follows(p.hold) && p.hold.SealedFor == 0 && !standby.Follows(p.host.Directory().GetOrigin())
}

func (p *Partition) servesDormant(c *wire.Command) bool {
	copies := c.GetBackup().GetLog() != nil || c.GetBackup().GetTasks() != nil || c.GetBackup().GetEvents() != nil
	return c.GetRestore() != nil || c.GetInspect() != nil || c.GetLogProvider() != nil || copies && p.committedHold.SealedFor != 0
}

func (p *Partition) dormantReply() *wire.Reply {
	why := cmp.Or(standby.WhyIdle(p.host.Directory()), standby.Switching)
	if p.restoring() {
		why = "the ledger is being restored from a backup"
	}
	return &wire.Reply{Result: wire.Errorf(connect.CodeUnavailable, "%s", why)}
}

func (p *Partition) nextSeal() uint64 {
	return standby.NextSeal(p.hold.SealedFor, p.host.Directory().GetDeparture())
}

func (p *Partition) sealIsDue() bool { return p.nextSeal() != p.hold.SealedFor }

func (p *Partition) openingIsDue() bool {
	return follows(p.hold) && p.host.Directory().GetOrigin().GetArrival() != nil
}

// switchIfDue begins an entry with what the node's copy of the directory asks for.
func (p *Partition) switchIfDue(j *judgement) {
	if p.openingIsDue() {
		p.open(j, p.host.Directory().Origin.Arrival)
	}
	if p.sealIsDue() {
		hold := p.hold.CloneVT()
		hold.SealedFor = p.nextSeal()
		p.logHold(j, hold)
	}
}

// open ends the partition's time as a standby. It is held unless it has every write. One that has lost
// writes of its own cannot know that: it may have been open before.
func (p *Partition) open(j *judgement, arrival *v1.Arrival) {
	copies := standby.Copies(p.hold.Copies)
	p.lead.inheritService(j, copies.Served()...)
	hold := &wire.Hold{Causes: p.hold.Causes, InheritedFloors: copies.Floors()}
	if len(hold.Causes) > 0 || p.wholeBeforeMs(p.hold) == 0 || !copies.SealedFor(arrival.Number) {
		p.beginHold(j, hold)
		return
	}
	p.logHold(j, hold)
	p.desk.release(arrival.Recount)
	j.entry.Feeds = p.feeds.Open(j.entry.Feeds, p.host.Feeds(), j.unixMs)
}

func (p *Partition) wholeBeforeMs(hold *wire.Hold) int64 {
	if !follows(hold) {
		return 0
	}
	return standby.Copies(hold.Copies).WholeBeforeMs(p.host.Routes(), p.replica.Group())
}

func (p *Partition) sourceWasHeld() bool { return standby.Copies(p.committedHold.GetCopies()).Held() }

// copyTasks logs facts of the first cluster, and in the same entry how far they bring the standby.
func (p *Partition) copyTasks(j *judgement, r *wire.Restore) *wire.Reply {
	refuse := func(code connect.Code, why any) *wire.Reply {
		return &wire.Reply{Result: wire.Errorf(code, "partition %d of the standby: %v", p.replica.Group(), why)}
	}
	switch {
	case !follows(p.hold):
		return refuse(connect.CodeFailedPrecondition, "it does not stand by")
	case len(p.hold.Causes) > 0:
		return refuse(connect.CodeDataLoss, "it has lost writes of its own")
	case r.Events != nil:
		j.entry.Feeds = p.feeds.Archive(j.entry.Feeds, r.Events)
		return &wire.Reply{Result: &v1.Result{}, Backup: &wire.BackupReply{Events: p.feeds.ArchiveEnds(r.Events.Source)}}
	case len(r.Changes) == 0 && r.Copy.Reached == nil:
		return &wire.Reply{Result: &v1.Result{}, Backup: &wire.BackupReply{Copies: p.hold.Copies}}
	}
	for _, c := range r.Changes {
		if err := p.restoreFacts(j, c); err != nil {
			return refuse(connect.CodeDataLoss, err)
		}
	}
	if r.Copy.Reached != nil {
		copies, fits := standby.Copies(p.hold.Copies).With(r.Copy.Reached, r.Copy.AfterIndex)
		if !fits {
			return refuse(connect.CodeDataLoss, "it lacks writes that it has acknowledged")
		}
		p.logHold(j, &wire.Hold{State: p.hold.State, Copies: copies})
	}
	return &wire.Reply{Result: &v1.Result{}}
}

// shownSeal is 0 for a partition that is held, since its standby would not be.
func (p *Partition) shownSeal() uint64 {
	if p.shownHold() != v1.HoldState_HOLD_STATE_UNSPECIFIED {
		return 0
	}
	return p.committedHold.SealedFor
}

func (l *leadership) exportEvents(q *call.Request, ends *wire.ArchivePages) {
	export, seal, store := l.feeds.NewExport(ends, l.committedHold.Floor, l.switched()), l.shownSeal(), l.tasks.Env.Store
	l.replica.Fetch(func() { export.ReadStored(store) }, func() {
		if l.lead != l {
			q.Bounce()
			return
		}
		l.replica.AnswerOnceCommitted(q, &wire.Reply{Result: &v1.Result{}, Backup: &wire.BackupReply{Events: export.Finish(seal)}})
	})
}

func (p *Partition) readLogForStandby(after *v1.LogPosition, done func(*v1.ReadLogResponse, error)) {
	if after.GetStamp() == 0 {
		p.judgeSomething() // See checkContinues.
	}
	hold, seal := p.committedHold, p.shownSeal()
	p.replica.ReadLog(after, func(page *v1.ReadLogResponse, err error) {
		if err == nil {
			if page.Floors = hold.InheritedFloors; hold.Floor != 0 {
				page.Floors = []*v1.RangeFloor{{Floor: hold.Floor}}
			}
			if page.Current {
				page.SealedFor = seal
			}
		}
		done(page, err)
	})
}

// checkContinues goes by the stamp, since a standby has no folder with which tasks could be compared. A position
// lacks one only for a moment, as after an election in an idle partition.
func checkContinues(store *storage.GroupState, copied *v1.LogPosition, recovered bool) error {
	if copied.Stamp == 0 && !recovered || replica.Continues(store, copied) {
		return nil
	}
	return fmt.Errorf("%w: the log does not go on from entry %d, as that was copied", replica.ErrNotExtended, copied.Index)
}
