package client

import (
	"sync"
	"sync/atomic"
	"time"
)

// leastJump is the smallest move of the wall clock that counts as a jump. Smaller ones add up to it.
const leastJump = 20 * time.Millisecond

// leaseClock measures the age of leases. Go's monotonic clock stops while the machine is suspended,
// and the ledger's does not. The wall clock jumps forward on waking, so every forward jump is added
// to the time that has passed. If someone has only set the clock, that costs an early renewal.
// A backward jump takes nothing off.
type leaseClock struct {
	wall     func() time.Time
	born     time.Time // With a monotonic reading.
	bornWall time.Time // Without.

	mu      sync.Mutex   // Held to record a jump.
	lead    atomic.Int64 // How far the wall clock was ahead of the monotonic one after its last jump.
	skipped atomic.Int64 // The sum of its forward jumps.
}

func newLeaseClock(wall func() time.Time) *leaseClock {
	return &leaseClock{wall: wall, born: time.Now(), bornWall: wall().Round(0)}
}

// now returns the time since the clock was made.
func (c *leaseClock) now() time.Duration {
	if c.jump().Abs() >= leastJump {
		c.recordJump()
	}
	return time.Since(c.born) + time.Duration(c.skipped.Load())
}

// jump returns how far the wall clock has moved against the monotonic one since the last jump. The
// goroutine may be descheduled between two readings, so they are taken again until they lie close.
func (c *leaseClock) jump() time.Duration {
	for {
		before, wall := time.Since(c.born), c.wall().Sub(c.bornWall)
		if time.Since(c.born)-before < leastJump/2 {
			return wall - before - time.Duration(c.lead.Load())
		}
	}
}

func (c *leaseClock) recordJump() {
	c.mu.Lock()
	defer c.mu.Unlock()
	jump := c.jump()
	c.skipped.Add(int64(max(jump, 0))) // First, so that whoever sees the new lead sees this too.
	c.lead.Add(int64(jump))
}
