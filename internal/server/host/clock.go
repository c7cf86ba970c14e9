package host

import (
	"time"

	"intentledger/internal/server/clock"
)

// Time is that by which keys expire. The machine's own clock counts only if its peers do not outvote it.
func (h *Host) Time() time.Time {
	run, now := h.current.Load(), time.Now()
	return time.UnixMilli(run.node.LatestUnixMs(clock.Reading{WallMs: now.UnixMilli(), Uptime: now.Sub(run.began)}))
}

// TimeDoubt is how much earlier than Time it may be, while the clocks disagree.
func (h *Host) TimeDoubt() time.Duration { return h.current.Load().node.TimeDoubt() }
