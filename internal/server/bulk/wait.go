package bulk

import (
	"time"

	"intentledger/internal/server/peers"
)

// A Wait is for one page, on a link whose transfers can be seen to get on, but cannot be told apart.
type Wait struct {
	askedAt, heardAt time.Duration
}

// WaitFrom begins a wait.
func WaitFrom(now time.Duration) Wait { return Wait{now, now} }

// Silence returns how long the link has carried nothing that could be the page, or be in front of it. Call it in every tick.
func (w *Wait) Silence(now time.Duration, transferring bool) time.Duration {
	if transferring && now-w.askedAt < peers.LongestTransfer {
		w.heardAt = now
	}
	return now - w.heardAt
}
