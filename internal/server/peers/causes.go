package peers

// A Cause is something about a machine that can hold its callers up.
type Cause int

// Package balance says how each is measured.
const (
	Processor Cause = iota
	Loss
	RoundTrip
	Disk
	Causes
)

func (c Cause) String() string { return [...]string{"cpu", "packet_loss", "round_trip", "disk"}[c] }

// A Share is a part of a node's work, in ten-thousandths.
type Share uint32

const wholeShare = 10_000

// ShareOf takes a ratio from 0 to 1.
func ShareOf(ratio float64) Share { return Share(ratio * wholeShare) }

// Ratio undoes ShareOf.
func (s Share) Ratio() float64 { return float64(s) / wholeShare }
