package partition

import (
	"bytes"

	"intentledger/internal/server/wire"
)

// HoldIn returns the hold in a record of a state. It is nil for any other record.
func HoldIn(key, value []byte) *wire.Hold {
	hold := &wire.Hold{}
	if !bytes.Equal(key, holdKey) || hold.UnmarshalVT(value) != nil {
		return nil
	}
	return hold
}
