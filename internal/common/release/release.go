// Package release says which release this build is, and what it can read.
package release

import (
	"fmt"
	"runtime/debug"
)

// Level numbers what this build can read of other nodes: kinds of fact, operations and fields of
// the directory. A release that adds one raises it, and names the new level in wire.Command.Level
// or tests ledger.Env.Level. A cluster uses a level only once every member knows it.
const Level = 8

// LowestServed is the lowest level at which a cluster serves tasks. Below it, nodes only raise the level,
// and answer for status and membership.
const LowestServed = 6

// FirstLevel is that of a cluster which was made before there were levels.
const FirstLevel = 1

const number = "0.10.0"

// TooEarly says what to do about a cluster below LowestServed.
func TooEarly(level uint32) string {
	return fmt.Sprintf("the cluster is at level %d, and serves tasks from level %d on. This release cannot serve beside one from before 0.8.0. "+
		"Start this release on every member, or remove those that are gone", level, LowestServed)
}

// Version is the release's number, with the commit that it was built from if that is known.
func Version() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				return number + "+" + setting.Value[:min(7, len(setting.Value))]
			}
		}
	}
	return number
}
