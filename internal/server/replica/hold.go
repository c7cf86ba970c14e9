package replica

import "slices"

// When an operator restores a disk or vouches for one, the group may have lost writes, and must
// not grant anything before it has logged a hold. Any replica may be the next leader, so the debt
// travels on every message: no leader is elected with this replica's vote, or commits with its
// help, without having heard of it.

// OweHold notes a cause for a hold, durably with the next write to the log.
func (r *Replica) OweHold(cause uint64) {
	if slices.Contains(r.owedHolds, cause) || r.machine.Honours(cause) {
		return
	}
	r.owedHolds = append(slices.Clip(r.owedHolds), cause)
	r.storeStanding()
}

// OwedHolds lists the causes for which this replica has seen no hold committed.
func (r *Replica) OwedHolds() []uint64 { return r.owedHolds }

func (r *Replica) dropHonouredHolds() {
	if slices.ContainsFunc(r.owedHolds, r.machine.Honours) {
		r.owedHolds = slices.DeleteFunc(slices.Clone(r.owedHolds), r.machine.Honours)
		r.storeStanding()
	}
}
