package replica

// This file tells a host of many replicas which ones it may pass over.

// HasWork is false if the replica holds no request, and Judge and Apply will have nothing to do until it next calls Wake.
func (r *Replica) HasWork() bool {
	underway := len(r.committed) > 0 || len(r.proposals) > 0 || r.unwritten != nil || r.jobs.any()
	return !r.closed && (underway || r.serving && r.queued.Len()+r.Reading() > 0)
}

// A RestlessMachine is a Machine that can say whether it has work that goes on only in its ticks.
type RestlessMachine interface{ Restless() bool }

// Restless reports that something would go slower if Tick were called less often.
func (r *Replica) Restless() bool {
	if !r.running() || r.leader == 0 || !r.InGoodStanding() {
		return true
	}
	if !r.serving {
		return r.leads()
	}
	machine, ok := r.machine.(RestlessMachine)
	return !ok || machine.Restless() || r.raft.Withheld() || r.queued.Len() > r.queued.Unpaced() || r.confirmed.Len() > 0
}
