package node

import (
	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/wire"
)

const (
	// With this many calls at its leaders, a node begins no more attempts.
	maxServing   = 20_000
	retryAfterMs = 100
)

// admission sheds new attempts under overload. Work that has begun is never turned away,
// because that would make orphans.
type admission struct {
	serving int
}

// admit lets a call through to a local leader, or refuses it.
func (n *Node) admit(c *Call) bool {
	if n.serving >= maxServing && c.Command.GetOp().GetBegin() != nil {
		c.finish(&wire.Reply{Result: wire.Failed(&v1.Error{
			Code:    uint32(connect.CodeResourceExhausted),
			Message: "the node is overloaded and begins no new attempts for now",
			Refusal: &v1.Refusal{RetryAfterMs: retryAfterMs},
		})})
		return false
	}
	c.counted = true
	c.group.served++
	n.serving++
	return true
}

func (n *Node) leaveLeader(c *Call) {
	if c.counted {
		c.counted = false
		n.serving--
	}
}
