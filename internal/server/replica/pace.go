package replica

import "intentledger/internal/server/pace"

// Pacer is the node's.
func (r *Replica) Pacer() *pace.Pacer { return r.state.Pacer() }

// FilterBytes is the most memory that the machine's filter of names may take.
func (r *Replica) FilterBytes() int { return r.state.FilterBytes() }

// noteWait tells the pacer how a proposal has fared, as it is committed.
func (r *Replica) noteWait(p *proposal) {
	if p.writes > 0 {
		r.Pacer().Observe(p.writes, r.host.Now()-p.at, r.queued.Overloaded())
	}
}
