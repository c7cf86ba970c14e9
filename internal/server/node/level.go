package node

import (
	"fmt"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/wire"
)

// level is the cluster's, as far as this node has heard.
func (n *control) level() uint32 { return directory.LevelOf(n.dir.Directory) }

func (n *control) tickLevel() {
	if n.Level > n.level() && n.now >= n.tellLevelAt && !n.leaving {
		n.tellLevelAt = n.now + directory.TellLevelEvery
		n.TellDirectory(&wire.Command{Kind: &wire.Command_KnownLevel{KnownLevel: &wire.KnownLevel{Member: n.id, Level: n.Level}}})
	}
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
