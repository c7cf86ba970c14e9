package node

import (
	"time"

	v1 "intentledger/api/intentledger/v1"
)

// DefaultScrubEvery is how often a node reads all its files.
const DefaultScrubEvery = 24 * time.Hour

type scrub struct{}

func (n *Node) tickScrub() {}

func (n *Node) scrubStatus() *v1.ScrubStatus { return nil }
