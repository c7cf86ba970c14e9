package sim

import (
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

func releaseCommand(stopped ...string) *wire.Command {
	return &wire.Command{Kind: &wire.Command_ReleaseHold{ReleaseHold: &v1.ReleaseHoldRequest{AcceptDataLoss: true, Stopped: stopped}}}
}

// releaseHolds is the operator who has vouched, or read of a loss, and must now end the holds that follow. A replica
// that was cut off may bring its hold long after the others, so they keep watching.
func (w *world) releaseHolds() {
	if w.releasing {
		return
	}
	w.releasing = true
	w.spawn("releaser", func(a *actor) {
		for !a.closed {
			a.sleep(a.between(50*ms, time.Second))
			if a.model.anyHeld() && a.try(a.anyServer(), releaseCommand(), patience).GetReleaseHold() != nil {
				a.count("hold: released")
			}
		}
	})
}

func (m *model) anyHeld() bool {
	for _, hold := range m.holds {
		if hold.State == v1.HoldState_HOLD_STATE_HELD {
			return true
		}
	}
	return false
}

// restored reports whether a chore's claim is marked as one whose call must not be repeated.
func restored(c *v1.Claim) bool { return c.ClaimedAtMs == 0 || c.SearchOnly }
