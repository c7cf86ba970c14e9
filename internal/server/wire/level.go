package wire

import (
	"math"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/release"
)

// UnknownLevel is that of a command from a later release, whose kind this one cannot decode.
const UnknownLevel = math.MaxUint32

// MoneyLevel is the first at which tasks keep stated money, lineages and turns.
const MoneyLevel = 5

// StrictLevel is the first with the facts, fields and rulings of 0.8.0.
const StrictLevel = 6

// StatedLevel is the first with the facts, fields and rulings of 0.9.0.
const StatedLevel = 7

// Level is the part of ledger.LevelFor that the table of operations cannot say. A release adds a
// case here for a new field that an earlier leader must not ignore, or for a command of the nodes' own.
func (x *Command) Level() uint32 {
	switch {
	case x.Kind == nil, x.GetOp() != nil && x.GetOp().Request == nil, x.GetReview() != nil && x.GetReview().Kind == nil:
		return UnknownLevel
	case x.GetPutKey().GetKey().GetRole() == v1.Role_ROLE_METRICS:
		return StatedLevel
	case x.GetReview().GetImport().GetTerms().GetPurpose() >= v1.Purpose_PURPOSE_CAPTURE:
		return StrictLevel
	case x.GetOp().GetMark().GetStarted():
		return StrictLevel
	case x.GetSetRetention() != nil, x.GetBackup().GetPreview() != nil, x.GetBackup().GetCalls() != nil:
		return MoneyLevel
	case newInRecovery(x), limitsRights(x), changesFeed(x):
		return MoneyLevel
	case len(x.GetOp().GetFinish().GetDecisions()) > 0:
		return MoneyLevel
	case x.GetCopyCatalog() != nil, x.GetDepart() != nil, x.GetArrive() != nil, x.GetRestore().GetCopy() != nil, x.GetBackup().GetEvents() != nil:
		return MoneyLevel
	case x.GetSetLeadingSites() != nil, x.GetLocate() != nil:
		return MoneyLevel
	case namesTurn(x.GetOp()), statesInput(x.GetOp()), x.statesMoney(), setsDeadline(x), x.namesAccounts():
		return MoneyLevel
	}
	return release.FirstLevel
}
