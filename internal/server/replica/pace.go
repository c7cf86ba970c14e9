package replica

import (
	"slices"

	"intentledger/internal/server/call"
	"intentledger/internal/server/pace"
)

// Pacer is the node's.
func (r *Replica) Pacer() *pace.Pacer { return r.state.Pacer() }

// FilterBytes is the most memory that the machine's filter of names may take.
func (r *Replica) FilterBytes() int { return r.state.FilterBytes() }

// noteWait tells the pacer how long an entry's first write of an attempt has waited, as the entry is committed.
func (r *Replica) noteWait(p *proposal) {
	ofAnAttempt := func(q *call.Request) bool { return q.Class <= call.NewTask && q.Class != call.Background }
	if i := slices.IndexFunc(p.requests, ofAnAttempt); i >= 0 && p.writes > 0 {
		r.Pacer().Observe(p.writes, r.host.Now()-p.requests[i].Place.Since, r.queued.Overloaded())
	}
}
