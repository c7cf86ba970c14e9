package shard

import (
	"fmt"

	"intentledger/internal/server/directory"
)

// Vouch describes the risk of trusting each replica that waits for its peers' word. If the operator
// accepts that, they wait no longer.
func (s *Shard) Vouch(accept bool) (risks []string) {
	for _, r := range s.replicas {
		if !r.NeedsOperator() {
			continue
		}
		risks = append(risks, fmt.Sprintf("%s waits for %s. If this disk is old or empty, acknowledged writes that no running replica holds "+
			"are lost for good, and their effects can be made a second time. So a partition is then held, until intentledger release-hold",
			directory.GroupName(r.Group()), r.WaitsFor(s.dir.Name)))
		if accept {
			s.Log.Warn("an operator vouched for this replica", "group", r.Group())
			r.Vouch()
		}
	}
	return risks
}
