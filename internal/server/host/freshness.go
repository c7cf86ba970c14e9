package host

import "intentledger/internal/server/node"

// Freshness is that of Directory.
func (h *Host) Freshness() node.Freshness { return h.current.Load().node.Freshness() }
