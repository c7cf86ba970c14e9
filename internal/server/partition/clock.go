package partition

import (
	"time"

	"intentledger/internal/server/clock"
	"intentledger/internal/server/wire"
)

// Clocks is what the node knows of the time, beyond the time itself. See clock.Time.
type Clocks interface {
	SteadyUptime() time.Duration
	ClockDoubt() clock.Doubt
	SeenTime() *wire.SeenTime
}

// earliestUnixMs is the time by which nothing looks older than it is, while the nodes' clocks disagree.
func earliestUnixMs(host Host) int64 { return host.UnixMs() - host.ClockDoubt().Ahead.Milliseconds() }

func latestUnixMs(host Host) int64 { return host.UnixMs() + host.ClockDoubt().Behind.Milliseconds() }
