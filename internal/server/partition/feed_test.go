package partition

import v1 "intentledger/api/intentledger/v1"

func (partitionHost) Feeds() []*v1.StoredFeed { return nil }
