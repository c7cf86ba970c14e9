package shard

import (
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/release"
	"intentledger/internal/server/call"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

// This file is the short way of a call whose leader is here, and against which nothing stands. It
// stays encoded, and its memory is reused. At any obstacle it is decoded, and goes the way of route.

// A Reuser owns an encoded call.
type Reuser interface {
	// Answered takes an encoded v1.Result with no id, which is valid only until it returns. It runs on a
	// loop, so it must not block. The node has then let go of all the call's memory.
	Answered(result []byte)
}

// MayEncode reports whether a call may be given an operation of size bytes by Encode.
func MayEncode(op *v1.Op, size int) bool {
	return size <= call.MostEncodedBytes && wire.FitsScratch(op)
}

// Encode gives a call its operation, in place of Command. It keeps no part of the command but its
// namespace. The call must have a Reuser.
func (c *Call) Encode(command *wire.Command, size int) {
	c.request.Encode(command, size)
	c.method = uint8(ledger.MethodNumber(command.GetOp()))
	provider := command.GetOp().ClaimedAt()
	c.claims = provider != ""
	if c.claims && provider != c.claimedAt {
		c.claimedAt = strings.Clone(provider)
	}
}

// Reset prepares a call whose Reuser was Answered for another Encode. An Abandon of it must not be under way.
func (c *Call) Reset() {
	c.request.Reset()
	*c = Call{request: c.request, Done: c.Done, Reuser: c.Reuser, claimedAt: c.claimedAt}
}

// Spoil is that of call.Request.
func (c *Call) Spoil() { c.request.Spoil() }

// PrefetchBuffer starts to load the memory which Encode will most likely fill.
func (c *Call) PrefetchBuffer() { c.request.PrefetchCommand() }

// Decoded returns the call's command, encoded or not. It is for a stand-in for a node.
func (c *Call) Decoded() *wire.Command {
	c.decode()
	return c.Command
}

func (c *Call) decode() {
	if c.Command == nil {
		c.Command = c.request.Decode()
	}
}

// checkEncoded does, beside the loop, the checks of route and dispatch that need only the directory.
func (c *Call) checkEncoded(dir *directory.Map) {
	if dir == nil || max(c.request.Level, release.LowestServed) > directory.LevelOf(dir.Directory) {
		return
	}
	if !c.claims || dir.Settings(chores.Provider{Namespace: c.request.Task.Namespace, Name: c.claimedAt}) != nil {
		c.checkedIn, c.partition = dir, dir.PartitionAt(c.request.Hash)
	}
}

// leadsEncoded reports whether an encoded call can go to its leader at once. If so, it has set its group.
func (s *Shard) leadsEncoded(c *Call) bool {
	if c.checkedIn == nil || c.checkedIn != s.dir || s.removed() {
		return false
	}
	c.group = &s.groups[c.partition]
	return c.group.shard == s && c.group.replica != nil && c.group.replica.Serving()
}
