package ledger

import (
	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
)

// A provider's queue may be on another partition, and hold an offer that is out of date. So it asks the claim's own
// partition before each cancellation that it gives a worker. See journal/unwanted-chores.md.

// flagUnsent says that a claim is being cancelled for a replacement, and that no worker has been handed that yet.
const flagUnsent flags = 1 << 61

// handOut answers with a claim as its chore shows it, if a worker may have that cancellation now.
func (x *call) handOut(c *claim) *v1.Result {
	if x.env.Held {
		return x.errorf(connect.CodeUnavailable, "no cancellation goes out while the ledger is held")
	}
	if c.flags.has(flagUnsent) && !x.env.Restored(x.key.Name, c.fence) { // A restore may have lost the hand-out.
		x.stopReplacement(c)
	}
	if c = x.claimAt(c.at); c.state != cancelling && c.state != stray {
		return x.refuse(v1.Reason_REASON_CONFLICT, nil, "%v, so there is nothing to cancel", c)
	}
	x.setFlags(c, c.flags&^flagUnsent)
	return &v1.Result{Response: &v1.Result_Settle{Settle: &v1.SettleResponse{Claims: []*v1.Claim{x.showForChore(x.claimAt(c.at))}}}}
}

func (t rulebook) showForChore(c *claim) *v1.Claim {
	return t.showWithChain(t.asSent(c), t.chainForChore(c))
}
