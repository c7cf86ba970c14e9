package ledger

import (
	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

func (t presenter) listEntries(*v1.ListEntriesRequest) *v1.Result {
	return wire.Errorf(connect.CodeUnimplemented, "ListEntries is not supported by this build")
}
