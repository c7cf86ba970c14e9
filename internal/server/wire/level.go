package wire

import (
	"math"

	"intentledger/internal/common/release"
)

// UnknownLevel is that of a command from a later release, whose kind this one cannot decode.
const UnknownLevel = math.MaxUint32

// Level is the lowest cluster level at which the command may be carried out. A release that adds
// an operation, or a field that an earlier leader must not ignore, adds a case here.
func (x *Command) Level() uint32 {
	switch {
	case x.Kind == nil, x.GetOp() != nil && x.GetOp().Request == nil, x.GetReview() != nil && x.GetReview().Kind == nil:
		return UnknownLevel
	}
	return release.FirstLevel
}
