package node

import (
	"cmp"
	"fmt"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/release"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/shard"
	"intentledger/internal/server/wire"
)

// level is the cluster's, as far as this node has heard.
func (n *control) level() uint32 { return directory.LevelOf(n.dir.Directory) }

func (n *control) tickLevel() {
	if n.Level > n.level() && n.now >= n.tellLevelAt && !n.leaving && n.speaksForMember() {
		n.tellLevelAt = n.now + directory.TellLevelEvery
		word := &wire.KnownLevel{Member: n.id, Level: n.Level, Stamp: new(n.levelStamp)}
		n.AskGroup(directory.Group, &wire.Command{Kind: &wire.Command_KnownLevel{KnownLevel: word}}, shard.Patiently, func(reply *wire.Reply) {
			n.levelStamp = cmp.Or(reply.LevelStamp, n.levelStamp)
		})
	}
}

// speaksForMember is false of a process that may be an old one, whose successor may run an older release.
func (n *control) speaksForMember() bool {
	holds := n.anyReport(func(r shard.Report) bool { return !r.Empty })
	unvouched := n.anyReport(func(r shard.Report) bool { return r.Unvouched })
	accepted := n.anyReport(func(r shard.Report) bool { return r.Accepted })
	return !holds || accepted && !unvouched
}

// warnOfLevels names the nodes that keep an upgrade from taking effect.
func warnOfLevels(status *v1.StatusResponse) {
	if status.Level < release.LowestServed {
		status.Serving = false
		status.Warnings = append(status.Warnings, release.TooEarly(status.Level))
	}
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
