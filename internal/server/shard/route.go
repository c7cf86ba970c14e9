package shard

import (
	"fmt"

	"connectrpc.com/connect/v2"

	"intentledger/internal/server/call"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/wire"
)

// isForControl reports whether a command is for the directory, or for the node or cluster as a whole.
func isForControl(q *call.Request) bool {
	if q.Encoded() {
		return false
	}
	switch q.Command.Kind.(type) {
	case *wire.Command_Op:
		return q.Operation.Home == ledger.AtDirectory
	case *wire.Command_Review, *wire.Command_Backup, *wire.Command_Restore:
		return false
	}
	return true
}

// someGroupOf names the partition that a command is for, or one of them. It is only a guess at the
// shard that will have the least to pass on, so it need not check the command.
func someGroupOf(dir *directory.Map, q *call.Request) uint32 {
	if q.Task.Name != "" {
		return dir.PartitionAt(q.Hash)
	}
	c := q.Command
	switch kind := c.Kind.(type) {
	case *wire.Command_Backup:
		return max(kind.Backup.Partition, 1)
	case *wire.Command_Restore:
		return max(kind.Restore.Partition, 1)
	}
	switch op := c.GetOp(); {
	case len(op.GetRenew().GetAttempts()) > 0:
		return dir.Partition(op.GetRenew().Attempts[0].GetTask())
	case len(op.GetSettle().GetFindings()) > 0:
		return dir.Partition(op.GetSettle().Findings[0].GetTask())
	case op.GetPollChores() != nil:
		return dir.Partition(op.GetPollChores().Provider)
	case op.GetReport() != nil && op.Task() == "":
		route, _ := taskstore.RouteOfToken(op.GetReport().Token)
		return dir.PartitionAt(route.FirstHash())
	case c.GetReview().GetFind() != nil:
		route, _ := taskstore.RouteOfToken(c.GetReview().GetFind().Token)
		return dir.PartitionAt(route.FirstHash())
	}
	return dir.PartitionAt(q.Hash)
}

// route takes a call that has just been submitted to its group, or splits it among several.
func (s *Shard) route(c *Call) {
	if s.index == Control && s.Node.ServeOwn(c) {
		return
	}
	if s.refuseOutside(c) || s.refuseTooEarly(c) || s.refuseAboveLevel(c, s.level()) {
		return
	}
	command, op := c.Command, c.Command.GetOp()
	switch {
	case op.GetSetProvider() != nil:
		s.setProvider(c)
	case isForControl(&c.request):
		s.dispatchTo(directory.Group, c)
	case command.GetRestore() != nil:
		s.restore(c, command.GetRestore())
	case command.GetBackup() != nil:
		s.backup(c)
	case command.GetReview().GetWaiting() != nil:
		s.listWaiting(c, command.GetReview().GetWaiting())
	case command.GetReview().GetFeed() != nil:
		s.readFeed(c, command.GetReview().GetFeed())
	case command.GetReview().GetSurvey() != nil:
		s.survey(c, command.GetReview().GetSurvey())
	case command.GetReview().GetNames() != nil:
		s.listNames(c, command.GetReview().GetNames())
	case command.GetReview().GetAccounts() != nil:
		s.listAccounts(c, command.GetReview().GetAccounts())
	case command.GetReview().GetUnplaced() != nil:
		s.noteUnplaced(c)
	case command.GetReview().GetBacklogs() != nil:
		s.countWaiting(c)
	case command.GetReview().GetFind() != nil:
		s.dispatchByToken(c, command.GetReview().GetFind().Token)
	case op.GetReport() != nil && op.Task() == "":
		s.dispatchByToken(c, op.GetReport().Token)
	case op.GetRenew() != nil:
		s.renew(c, op.GetRenew())
	case op.GetPollChores() != nil:
		s.dispatchPoll(c)
	case op.GetSettle() != nil:
		s.settle(c, op.GetSettle())
	default:
		s.dispatchTo(someGroupOf(s.dir, &c.request), c)
	}
}

// refuseOutside ends a call if the node is not a member, or this shard has yet to hear that it is.
func (s *Shard) refuseOutside(c *Call) (refused bool) {
	switch {
	case s.dir == nil:
		c.Fail(connect.CodeUnavailable, "this node is still entering its cluster")
	case s.removed():
		c.Fail(connect.CodeUnavailable, "%s", WhyRemoved(s.Name))
	default:
		return false
	}
	return true
}

func (s *Shard) removed() bool { return s.dir.Member(s.id).Removed }

// WhyRemoved explains to an operator why a node serves nothing.
func WhyRemoved(name string) string {
	return fmt.Sprintf("%q has been removed from the cluster; to join again, start it on an empty data folder", name)
}
