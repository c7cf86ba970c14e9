package sim

import (
	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/ledger"
	"intentledger/internal/release"
	"intentledger/internal/wire"
)

// A build is a release of the node. The next one knows a higher level, and rules otherwise.
type build uint8

const (
	thisRelease build = iota
	nextRelease
)

func (b build) level() uint32 { return release.Level + uint32(b) }

// apply is the build's rules. The next release grants a Begin that this one refuses as BUSY, and
// gives every attempt twice the lease that it asks for.
func (b build) apply(t *ledger.Task, c *wire.Command, unixMs int64) ledger.Outcome {
	if begin := c.GetOp().GetBegin(); begin != nil && b == nextRelease {
		begin = begin.CloneVT()
		begin.Takeover = begin.Takeover || begin.WaitMs == 0
		begin.LeaseMs *= 2
		c = wire.ForOp(c.Namespace, &v1.Op{Request: &v1.Op_Begin{Begin: begin}})
	}
	return t.Apply(c, unixMs, true)
}

// A judgedEntry is what a leader was asked, for the model to judge again if the entry commits.
type judgedEntry struct {
	unixMs   int64
	commands []judgedCommand
}

type judgedCommand struct {
	command *wire.Command
	release build
	floor   uint64
	held    bool
}

func (c judgedCommand) String() string { return sprintf("%v", c.command) }

// probe implements partition.Probe.
type probe struct {
	process  *process
	release  build
	commands []judgedCommand
}

func (p *probe) Apply(env *ledger.Env, t *ledger.Task, c *wire.Command, unixMs int64) ledger.Outcome {
	p.commands = append(p.commands, judgedCommand{c.CloneVT(), p.release, env.Floor, env.Held})
	return p.release.apply(t, c, unixMs)
}

func (p *probe) Judged(group uint32, term uint64, unixMs int64) {
	if history := p.process.w.history; history.member(p.process) {
		g := history.group(group)
		g.judged[term] = append(g.judged[term], judgedEntry{unixMs, p.commands})
	}
	p.commands = nil
}
