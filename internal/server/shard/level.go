package shard

import (
	"errors"
	"fmt"

	"connectrpc.com/connect/v2"

	"intentledger/internal/common/release"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/wire"
)

// ErrUnknownLevel ends a node whose cluster uses what this release cannot read.
var ErrUnknownLevel = errors.New("this release is too old for its cluster")

// UnknownLevel wraps ErrUnknownLevel.
func UnknownLevel(level, known uint32) error {
	return fmt.Errorf("%w: that is at level %d, and this release knows only level %d. The data folder is unharmed; start a newer release on it",
		ErrUnknownLevel, level, known)
}

// level is the cluster's, as far as this shard has heard.
func (s *Shard) level() uint32 { return directory.LevelOf(s.dir.Directory) }

// Knows ends the node if the answer is no.
func (s *Shard) Knows(level uint32) bool {
	if level > s.Level && !s.tooOld {
		s.tooOld = true
		s.disk.EndNode(UnknownLevel(level, s.Level))
	}
	return level <= s.Level
}

// refuseTooEarly turns away all but membership and status while the cluster may have members from before 0.8.0.
func (s *Shard) refuseTooEarly(c *Call) (refused bool) {
	if s.level() >= release.LowestServed {
		return false
	}
	switch c.Command.Kind.(type) {
	case *wire.Command_Op, *wire.Command_Review, *wire.Command_Backup, *wire.Command_Restore, *wire.Command_AccountMail, *wire.Command_ReleasePartition,
		*wire.Command_PutKey, *wire.Command_RevokeKey, *wire.Command_ConfirmKey, *wire.Command_NarrowKey, *wire.Command_PutAudit,
		*wire.Command_SetFeed, *wire.Command_SetRetention, *wire.Command_SetLeadingSites, *wire.Command_Locate,
		*wire.Command_CopyCatalog, *wire.Command_Depart, *wire.Command_Arrive:
		c.Fail(connect.CodeUnavailable, "%s; intentledger status names them", release.TooEarly(s.level()))
		return true
	}
	return false
}

// refuseAboveLevel keeps from the log a command that some member may not understand.
func (s *Shard) refuseAboveLevel(c *Call, level uint32) (refused bool) {
	switch needed := c.request.Operation.LevelFor(c.Command); {
	case needed <= level:
		return false
	case needed == wire.UnknownLevel:
		c.Fail(connect.CodeUnimplemented, "node %q runs a release that does not know this operation", s.Name)
	default:
		c.Fail(connect.CodeUnimplemented, "this operation needs cluster level %d, and the cluster is at level %d until every node is upgraded; see intentledger status", needed, level)
	}
	return true
}

func (h replicaHost) Knows(level uint32) bool { return h.s.Knows(level) }
func (h replicaHost) Level() uint32           { return h.s.level() }
