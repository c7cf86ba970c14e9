package shard

import v1 "intentledger/api/intentledger/v1"

func (h partitionHost) Retentions() []*v1.StoredRetention { return h.s.dir.Retentions }
