package ledger

import (
	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
)

// A provider's queue may be on another partition, and hold an offer that is out of date. So it asks the claim's own
// partition before each cancellation that it gives a worker. See journal/unwanted-chores.md.

// flagUnsent says that a claim is being cancelled for a replacement, and that no worker has been handed that yet.
const flagUnsent flags = 1 << 61

// handOut refuses unless a worker may have a claim's cancellation now.
func (x *call) handOut(c *claim) (refusal *v1.Result, refused bool) {
	if x.env.Held {
		return x.errorf(connect.CodeUnavailable, "no cancellation goes out while the ledger is held"), true
	}
	if c.flags.has(flagUnsent) && !x.env.Restored(x.key.Name, c.fence) { // A restore may have lost the hand-out.
		x.stopReplacement(c)
	}
	if c = x.claimAt(c.at); c.state != cancelling && c.state != stray {
		return x.refuse(v1.Reason_REASON_CONFLICT, nil, "%v, so there is nothing to cancel", c), true
	}
	x.setFlags(c, c.flags&^flagUnsent)
	return nil, false
}
