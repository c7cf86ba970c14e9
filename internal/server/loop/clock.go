package loop

import "time"

// A longer gap between two passes means that the loop stood still, not that others fell silent.
const longestGap = 100 * time.Millisecond

// Clock is a loop's own time, which stands nearly still while the loop does.
type Clock struct {
	// Now is for timers. Two loops' values cannot be compared.
	Now time.Duration
	// Uptime skips nothing, and is the same for all loops of a node.
	Uptime time.Duration
	// Paused says that the loop has stood still since its last pass.
	Paused bool

	tickAt time.Duration
}

// Advance begins a pass.
func (c *Clock) Advance(uptime time.Duration) {
	gap := uptime - c.Uptime
	c.Uptime = uptime
	c.Now += min(gap, longestGap)
	c.Paused = gap > 2*longestGap
}

// Tick is true once in each TickEvery.
func (c *Clock) Tick() bool {
	if c.Now < c.tickAt {
		return false
	}
	c.tickAt = c.Now.Truncate(TickEvery) + TickEvery
	return true
}
