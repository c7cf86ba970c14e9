package partition

import (
	"fmt"

	"connectrpc.com/connect/v2"

	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/wire"
)

// restore loads part of a backup. The histories go through the log like any other facts.
func (p *Partition) restore(j *judgement, r *wire.Restore) *wire.Reply {
	if r.Copy != nil {
		return p.copyTasks(j, r)
	}
	if !p.restoring() {
		if r.Finish && len(r.Changes) == 0 && p.host.MadeForRestore() {
			return &wire.Reply{} // a repeat
		}
		return &wire.Reply{Result: wire.Errorf(connect.CodeFailedPrecondition, "partition %d is not being restored", p.replica.Group())}
	}
	if r.Stamp != 0 && r.Stamp != p.stamp() {
		return &wire.Reply{Result: wire.Errorf(connect.CodeAborted, "partition %d has a new leader, which may lack what was loaded", p.replica.Group())}
	}
	for _, c := range r.Changes {
		if err := p.restoreFacts(j, c); err != nil {
			return &wire.Reply{Result: wire.Errorf(connect.CodeInvalidArgument, "the backup does not fit: %v", err)}
		}
	}
	if r.Finish {
		p.lead.inheritService(j, r.Served)
		p.beginHold(j, p.hold.CloneVT())
	}
	return &wire.Reply{Backup: &wire.BackupReply{Stamp: p.stamp()}}
}

func (p *Partition) restoreFacts(j *judgement, c *wire.RestoredFacts) error {
	if !p.host.Holds(p.replica.Group(), c.Task) {
		return fmt.Errorf("%q is not a task of partition %d", c.Task, p.replica.Group())
	}
	if err := ledger.CheckFacts(c.Offset, c.Facts); err != nil {
		return err
	}
	e := p.tasks.Get(ledger.Key{Namespace: c.Namespace, Name: c.Task})
	p.tasks.BeforeChange(e)
	end, from, facts := e.Task.End(), c.Offset, c.Facts
	switch {
	case e.Task.Shrunk():
		return nil
	case taskstore.IsTombstone(facts):
		from = end
	case !e.Task.Agrees(from, facts):
		return fmt.Errorf("task %q has another history at offset %d", c.Task, from)
	case from+uint64(len(facts)) <= end:
		return nil // a repeat
	case from < end:
		from, facts = end, facts[end-from:]
	}
	if err := e.Task.Follow(from, facts); err != nil {
		return err
	}
	p.logChange(j, e, end, true)
	return nil
}
