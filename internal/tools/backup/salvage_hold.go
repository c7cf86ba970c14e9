package backup

import (
	"slices"
	"strings"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/standby"
	"intentledger/internal/server/wire"
)

// Sound folders lack whatever their cluster lacked, as a standby or one that has not been reconciled does.

// A storedHold is the newest record of a partition's hold in one state.
type storedHold struct {
	*wire.Hold
	sequence uint64
}

// holdOf follows readLogs. It is nil if no folder has one.
func (s *salvager) holdOf(partition uint32, logs *groupLogs) *wire.Hold {
	hold, index := logs.hold, logs.holdIndex
	for _, from := range s.sources {
		if group := from.groups[partition]; group.Mark.Index > index && from.holds[group.Space].Hold != nil {
			hold, index = from.holds[group.Space].Hold, group.Mark.Index
		}
	}
	return hold
}

// owesHold reports whether some folder's node had learnt of a loss for which the partition was never held. That it ran until lately then shows nothing.
func (s *salvager) owesHold(partition uint32, hold *wire.Hold) bool {
	return slices.ContainsFunc(s.sources, func(from *source) bool {
		var standing wire.Standing
		return from.log != nil && standing.UnmarshalVT(from.log.Group(partition).Standing()) == nil &&
			slices.ContainsFunc(standing.OwedHolds, func(cause uint64) bool { return !slices.Contains(hold.GetCauses(), cause) })
	})
}

// lackOf says since when a partition may have lacked writes while its cluster ran. That is zero if it lacked none.
// If there is no such time, it says why.
func lackOf(dir *directory.Map, partition uint32, hold *wire.Hold) (since time.Time, whyUnknown string) {
	backupTime, restored := dir.BackupTime()
	switch state := hold.GetState(); {
	case dir.Departure.GetState() == standby.Moved:
		return since, "the ledger had moved on to cluster " + dir.Departure.To.Cluster
	case standby.Copies(hold.GetCopies()).Held():
		return since, "it is of a standby whose first cluster was held"
	case state == v1.HoldState_HOLD_STATE_STANDBY, hold == nil && dir.Origin != nil:
		if unixMs := standby.Copies(hold.GetCopies()).WholeBeforeMs(dir.Routes, partition); unixMs != 0 {
			return time.UnixMilli(unixMs), ""
		}
		return since, "it is of a standby, and nothing shows that its first copy had finished"
	case state == v1.HoldState_HOLD_STATE_RESTORING, hold == nil && dir.RestoredFrom != "":
		return since, "it is of a restored cluster, and nothing shows that the restore had finished"
	case state != v1.HoldState_HOLD_STATE_HELD:
		return since, ""
	case len(hold.Causes) > 0, dir.Origin.GetArrival().GetMayLackOlder(), strings.Contains(dir.RestoredFrom, lacksOlderMark):
	case dir.Origin.GetArrival().GetWholeBeforeMs() != 0:
		return time.UnixMilli(dir.Origin.Arrival.WholeBeforeMs), ""
	case restored:
		return backupTime, ""
	}
	return since, "it was held for a loss of writes, and had not been released"
}
