package shard

import (
	"fmt"

	"intentledger/internal/server/directory"
	"intentledger/internal/server/replica"
)

// Vouch describes the risk of trusting each replica that waits for its peers' word. If the operator
// accepts that for a group, it waits no longer.
func (s *Shard) Vouch(accepts func(group uint32) bool, keyID uint32) (risks []string) {
	for _, r := range s.replicas {
		if !r.NeedsOperator() {
			continue
		}
		risks = append(risks, fmt.Sprintf("%s waits for %s. If this disk is old or empty, acknowledged writes that no running replica holds "+
			"are lost for good, and their effects can be made a second time. So a partition is then held, until intentledger release-hold",
			directory.GroupName(r.Group()), r.WaitsFor(s.dir.Name)))
		if accepts(r.Group()) {
			s.Log.Warn("an operator vouched for this replica", "group", r.Group())
			r.Vouch(keyID)
		}
	}
	return risks
}

// vouchIfStranded takes --restored for the operator's word, once every voter that is still a member has answered.
// A copy may be from a time when its node did not hold the group, or when a node that has since been removed did.
func (s *Shard) vouchIfStranded(r *replica.Replica) {
	if s.restored && r.Stranded(s.isUnheeded) {
		s.Log.Warn("some of this group's voters are empty or removed, so it goes on from the restored copies that are left", "group", r.Group())
		r.Vouch(0)
	}
	if excused := r.AdjustQuorum(s.isRemoved); len(excused) > 0 {
		s.Log.Warn("most of this group's voters have been removed, so it goes on with the others", "group", r.Group())
	}
}

func (s *Shard) isRemoved(member uint64) bool { return s.dir.Member(member).GetRemoved() }

func (s *Shard) isUnheeded(member uint64) bool {
	return s.isRemoved(member) && !s.needsAsKeeper(member)
}
