// Package loop says what a node's loops are, and what each needs of the world.
//
// A loop is one goroutine's state, with no I/O, clock or randomness of its own, so the simulator
// runs exactly what ships. Loops talk by posting functions to each other.
package loop

import "time"

// TickEvery is the longest that may pass between two passes of a loop.
const TickEvery = 10 * time.Millisecond

// Lane is a queue of slow work, done beside the loops. All the loops of a node share its lanes.
type Lane int

const (
	// LogLane writes the log. It does nothing else, so no acknowledgement waits for the state.
	LogLane Lane = iota
	// StateLane changes the state, one job at a time and in order.
	StateLane
	// ReadLane only reads the state. Its jobs may run side by side, and end in any order.
	ReadLane
	Lanes
)

// Env is the world, as one loop sees it.
type Env interface {
	// Run does work on a lane, and then calls done on this loop. An error ends the node.
	Run(lane Lane, work func() error, done func())
	// Post has this loop call f, after all that was posted before. Any goroutine may call it.
	Post(f func())
	// Spent is how long the current pass has taken so far.
	Spent() time.Duration
	// Busy is how much of its time the loop has lately needed, from 0 to 1. It is 1 while the collector needs the rest.
	Busy() float64
}
