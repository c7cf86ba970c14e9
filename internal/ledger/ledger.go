// Package ledger is the protocol of docs/protocol.md as a pure state machine, one Task at
// a time. It has no I/O, clock, randomness or goroutine, so replicas that apply the same
// commands give the same answers.
package ledger

import v1 "intentledger/api/intentledger/v1"

// Key names a task.
type Key struct{ Namespace, Name string }

// Store reads a partition's saved records, which are ordered by key. A failure panics
// inside it. No method is called from within visit.
type Store interface {
	// Get returns nil if the key is absent. The caller owns the result.
	Get(key []byte) []byte
	// Scan visits [lo, hi) in ascending order until visit returns false. The arguments of
	// visit are valid only during the call.
	Scan(lo, hi []byte, visit func(key, value []byte) bool)
	// ScanBack is Scan in descending order.
	ScanBack(lo, hi []byte, visit func(key, value []byte) bool)
}

// Writer collects records that reach the Store atomically. It copies its arguments.
type Writer interface {
	Put(key, value []byte)
	Delete(key []byte)
}

// ClaimView is a claim without its payloads.
type ClaimView struct {
	Token, Provider, Step  string
	State                  v1.ClaimState
	Watched                bool // VOID on the word of ABSENT, and still to be rechecked.
	ClaimedAtMs, MovedAtMs int64
}
