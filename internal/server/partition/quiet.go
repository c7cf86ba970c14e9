package partition

import (
	"fmt"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/leases"
	"intentledger/internal/server/ledger"
)

// An attempt that hangs between calls renews its lease for ever, and has no claim that waits. So the attempt itself is listed, like a hanging
// call with no provider. It is not ended, since no deadline fits all work.

// quietAfter is how long an attempt may do nothing before it is listed.
const quietAfter = 10 * time.Minute

// noCall stands for a provider where waiting claims are counted by theirs.
const noCall = "(no call)"

// quietKey has a name in place of a token.
func quietKey(a leases.Attempt) claimKey {
	return claimKey{a.Task.Task.Key(), fmt.Sprintf("attempt-%016x", xxhash.Sum64String(a.Step))}
}

// noteIfQuiet lists an attempt that is being renewed, or takes it off the list.
func (l *leadership) noteIfQuiet(a leases.Attempt) {
	if l.leases.Age(a) < quietAfter {
		return
	}
	key := quietKey(a)
	sinceMs, quiet := a.Task.Task.QuietSince(a.Step)
	switch {
	case !quiet || sinceMs > l.host.UnixMs()-quietAfter.Milliseconds():
		l.stuck.remove(key)
	case l.stuck.claims[key] == nil:
		view := ledger.ClaimView{Token: key.token, Provider: noCall, State: v1.ClaimState_CLAIM_STATE_CLAIMED, MovedAtMs: sinceMs}
		l.stuck.add(l.host.Now(), &a.Task.Task, view, false)
		l.stuck.claims[key].quiet = &v1.Attempt{Step: strings.Clone(a.Step), Epoch: a.Epoch}
	}
}

// unlistQuiet comes before the end of an attempt's lease.
func (l *leadership) unlistQuiet(a leases.Attempt) {
	if l.leases.Age(a) >= quietAfter {
		l.stuck.remove(quietKey(a))
	}
}

// show returns a waiting claim without its payloads, or what stands for a quiet attempt.
func (c *stuckClaim) show(t *ledger.Task) *v1.Claim {
	if c.quiet == nil {
		return t.ActiveClaim(c.token)
	}
	return &v1.Claim{Token: c.token, Task: c.task.Name, Step: c.quiet.Step, Epoch: c.quiet.Epoch, State: c.state, Intent: &v1.Intent{}, ClaimedAtMs: c.sinceMs}
}
