package node

import "time"

// DefaultEraseWithin is how long a tombstoned task's payloads may stay in a node's files.
const DefaultEraseWithin = 24 * time.Hour

type erasure struct{}

func (n *Node) tickErasure() {}
