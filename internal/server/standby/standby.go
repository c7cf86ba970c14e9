// Package standby has the rules by which a ledger moves from one cluster to another. docs/standby.md has
// what operators see, and journal/standby.md the reasons.
//
// A planned switch is three entries in the two directories. Partitions act on their nodes' copies of those,
// which may be of any age, and log what they do.
//
//	the first cluster's directory   SEALING    each partition logs a seal, and serves nothing after it
//	the first cluster's directory   MOVED      asked for once the standby has copied every log up to its seal
//	the standby's directory         Arrival    each partition opens
//
// In place of MOVED, the first directory may log CALLED_OFF, which lifts that switch's seals. It never logs both,
// and a standby hears of a switch only after MOVED. So the two clusters never both grant.
package standby

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// The states of a switch.
const (
	Sealing   = v1.DepartureState_DEPARTURE_STATE_SEALING
	CalledOff = v1.DepartureState_DEPARTURE_STATE_CALLED_OFF
	Moved     = v1.DepartureState_DEPARTURE_STATE_MOVED
)

// calledOffKept is ample: a switch begins only while every partition has a leader, which then lifts its old seal.
const calledOffKept = 64

// Follows reports whether a cluster is a standby.
func Follows(o *v1.Origin) bool { return o != nil && o.Arrival == nil }

// Leaves reports whether a cluster is being switched from, or has been.
func Leaves(d *v1.Departure) bool { return d != nil && d.State != CalledOff }

// Switching is what a client is told between the seal and the opening.
const Switching = "the ledger is being switched to another cluster"

// WhyIdle is empty if the directory lets its cluster serve.
func WhyIdle(d *wire.Directory) string {
	switch {
	case d.GetDeparture().GetState() == Moved:
		return WhereTo(d.Departure.To)
	case Leaves(d.GetDeparture()):
		return Switching
	case Follows(d.GetOrigin()):
		return "this cluster is a standby, and serves nothing until intentledger standby switch or promote"
	}
	return ""
}

// IdleHeader is set in an answer of /readyz if the node's cluster does not have the ledger. The node is ready all the
// same: a load balancer must still reach a standby to fill it, and a cluster that has moved to be sent on.
const IdleHeader, IdleAsStandby, IdleOnceMoved = "Intentledger-Idle", "standby", "moved"

// WhereTo begins with the word by which SDKs know to ask for routes again.
func WhereTo(to *v1.Successor) string {
	return fmt.Sprintf("MOVED: the ledger has moved to cluster %s, at %s", to.Cluster, strings.Join(to.Addrs[:min(len(to.Addrs), 3)], ","))
}

// Doubt tells an operator what to do about a switch that is InDoubt.
const Doubt = "the directory has lost writes during a switch, so the cluster stays sealed; run intentledger standby promote, with --from"

// InDoubt reports whether the directory has lost writes during a switch. It may have decided that either way.
func InDoubt(d *wire.Directory) bool {
	return d.Departure.GetState() == Sealing && d.Generation >= d.Departure.Number
}

// Depart changes the draft of a directory's next version, unless the request is too late.
func Depart(d *wire.Directory, r *v1.DepartRequest) {
	last := d.Departure
	switch isLatest := r.Number == last.GetNumber(); {
	case last.GetState() == Moved:
	case r.Forced, r.State == Sealing && isLatest && !Leaves(last):
		d.Departure = &v1.Departure{Number: d.Version + 1, State: r.State, To: r.To, PauseMs: r.PauseMs, CalledOff: last.GetCalledOff()}
	case !isLatest || last.GetState() != Sealing || r.To.GetCluster() != last.To.Cluster || InDoubt(d):
	case r.State == Moved:
		last.State = Moved
	case r.State == CalledOff:
		last.State, last.CalledOff = CalledOff, latest(last.CalledOff, []uint64{last.Number})
	}
}

func latest(a, b []uint64) []uint64 {
	all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
	return all[max(len(all)-calledOffKept, 0):]
}

// Merge takes into a directory that has gone back in time what a copy knows of switches. A move always stands.
func Merge(d, other *wire.Directory) {
	if Follows(d.Origin) && other.Origin.GetArrival() != nil {
		d.Origin = other.Origin.CloneVT()
	}
	if other.Departure == nil {
		return
	}
	calledOff := latest(d.Departure.GetCalledOff(), other.Departure.CalledOff)
	weight := func(x *v1.Departure) int {
		if x.GetState() == Sealing && slices.Contains(calledOff, x.Number) {
			return 0
		}
		return 1 + slices.Index([]v1.DepartureState{CalledOff, Sealing, Moved}, x.GetState())
	}
	d.Departure = slices.MaxFunc([]*v1.Departure{other.Departure, d.Departure}, func(a, b *v1.Departure) int {
		return cmp.Or(cmp.Compare(weight(a), weight(b)), cmp.Compare(a.GetNumber(), b.GetNumber()))
	}).CloneVT()
	d.Departure.CalledOff = calledOff
}

// NextSeal returns the switch for which a partition should be sealed, or 0. Only the calling off of that very switch lifts a seal.
func NextSeal(sealedFor uint64, d *v1.Departure) uint64 {
	switch {
	case sealedFor != 0 && !slices.Contains(d.GetCalledOff(), sealedFor):
		return sealedFor
	case Leaves(d):
		return d.Number
	}
	return 0
}
