package shard

import "intentledger/internal/server/wire"

func (h partitionHost) Directory() *wire.Directory { return h.s.dir.Directory }
