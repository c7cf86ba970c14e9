package node

import (
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/wire"
)

// ErrUnknownLevel ends a node whose cluster uses what this release cannot read.
var ErrUnknownLevel = errors.New("this release is too old for its cluster")

type levels struct {
	tellLevelAt time.Duration
	tooOld      bool // the node is ending with ErrUnknownLevel
}

// level is the cluster's, as far as this node has heard.
func (n *Node) level() uint32 { return directory.LevelOf(n.dir.Directory) }

// knows ends the node if the answer is no.
func (n *Node) knows(level uint32) bool {
	if level > n.Level && !n.tooOld {
		n.tooOld = true
		n.work(func() error { return n.unknownLevel(level) }, func() {})
	}
	return level <= n.Level
}

func (n *Node) unknownLevel(level uint32) error {
	return fmt.Errorf("%w: that is at level %d, and this release knows only level %d. The data folder is unharmed; start a newer release on it",
		ErrUnknownLevel, level, n.Level)
}

func (n *Node) tickLevel() {
	if n.Level > n.level() && n.now >= n.tellLevelAt && !n.leaving {
		n.tellLevelAt = n.now + directory.TellLevelEvery
		n.tellDirectory(&wire.Command{Kind: &wire.Command_KnownLevel{KnownLevel: &wire.KnownLevel{Member: n.id, Level: n.Level}}})
	}
}

// refuseAboveLevel keeps from the log a command that some member may not understand.
func (n *Node) refuseAboveLevel(c *Call, level uint32) (refused bool) {
	switch needed := c.Command.Level(); {
	case needed <= level:
		return false
	case needed == wire.UnknownLevel:
		c.fail(connect.CodeUnimplemented, "node %q runs a release that does not know this operation", n.Self.Name)
	default:
		c.fail(connect.CodeUnimplemented, "this operation needs cluster level %d, and the cluster is at level %d until every node is upgraded; see intentledger status", needed, level)
	}
	return true
}

// warnOfLevels names the nodes that keep an upgrade from taking effect.
func warnOfLevels(status *v1.StatusResponse) {
	highest := status.Level
	for _, node := range status.Nodes {
		highest = max(highest, node.Level)
	}
	var lagging []string
	for _, node := range status.Nodes {
		if node.Level < highest { // One that is down shows none.
			lagging = append(lagging, node.Member.Name)
		}
	}
	if highest > status.Level && len(lagging) > 0 {
		status.Warnings = append(status.Warnings, fmt.Sprintf(
			"the cluster stays at level %d until these nodes run a release of level %d, or are removed: %q", status.Level, highest, lagging))
	}
}

func (h replicaHost) Knows(level uint32) bool { return h.n.knows(level) }
func (h partitionHost) Level() uint32         { return h.n.level() }
