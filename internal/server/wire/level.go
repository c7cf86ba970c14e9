package wire

import (
	"math"

	"intentledger/internal/common/release"
)

// UnknownLevel is that of a command from a later release, whose kind this one cannot decode.
const UnknownLevel = math.MaxUint32

// StatedLevel is the first with the facts, fields and rulings of 0.9.0.
const StatedLevel = 7

// EvidenceLevel is the first with the facts and fields of 0.10.0, such as a client's promise to mark a call's start.
const EvidenceLevel = 8

// Level is the part of ledger.LevelFor that the table of operations cannot say. A release adds a
// case here for a new field that an earlier leader must not ignore, or for a command of the nodes' own.
func (x *Command) Level() uint32 {
	if x.Kind == nil || x.GetOp() != nil && x.GetOp().Request == nil || x.GetReview() != nil && x.GetReview().Kind == nil {
		return UnknownLevel
	}
	if settings := x.GetOp().GetSetProvider(); settings.GetIfUnknown() != 0 || settings.GetIfLeftOut() != 0 {
		return StatedLevel
	}
	for claim := range x.GetOp().Claims() {
		if len(claim.After) > 0 || claim.OutsideSale != nil {
			return StatedLevel
		}
	}
	return release.FirstLevel
}
