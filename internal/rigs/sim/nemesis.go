package sim

import (
	"slices"
	"sync"
	"time"
)

// A moment is a delicate point in a node's life, at which faults are aimed.
type moment int

const (
	momentAck      moment = iota // it has just answered a write
	momentElection               // it has just won one
	momentSnapshot               // it has begun to receive one, or installed it
	momentStart
	momentStanding // a replica of it has just come into good standing
	momentMembers  // it has just committed a change of a group's members
	moments
)

type nemesis struct {
	ambush   [moments]func(*machine)
	mends    []func()
	drifts   bool // some clock has run fast
	healed   bool
	healedAt time.Duration
}

func (w *world) moment(which moment, m *machine) {
	if spring := w.ambush[which]; spring != nil {
		w.ambush[which] = nil
		w.after(0, func() { spring(m) })
	}
}

// awaitMoment returns the next machine to reach a moment, or nil if none does in time.
func (a *actor) awaitMoment(which moment, within time.Duration) (found *machine) {
	over := false
	spring := func(m *machine) {
		if !over {
			over, found = true, m
			a.wake()
		}
	}
	a.ambush[which] = spring
	a.after(within, func() { spring(nil) })
	a.wait()
	return found
}

func (a *actor) makeTrouble() {
	for len(a.faults) > 0 {
		victim := a.aim()
		if a.healed {
			return
		}
		f := pick(a.dice, a.faults...)
		a.tracef(a.name, "%s, aimed at %v", f.name, victim)
		a.count("fault: " + f.name)
		f.strike(a, victim)
	}
}

// aim waits for the time of the next fault, and chooses its victim.
func (a *actor) aim() *machine {
	victim := pick(a.dice, a.machines...)
	if a.chance(0.5) {
		a.sleep(a.between(0, 2*a.faultEvery))
		if leader := a.history.leader(a.anyGroup()); leader != nil && a.chance(0.5) {
			return leader
		}
		return victim
	}
	a.sleep(a.between(0, a.faultEvery/4))
	m := a.awaitMoment(moment(a.IntN(int(moments))), 2*a.faultEvery)
	if m == nil {
		return victim
	}
	a.count("fault: aimed at a delicate moment")
	a.sleep(pick(a.dice, 0, 0, a.between(0, 2*a.netTime), a.between(0, 4*a.diskTime)))
	return pick(a.dice, m, m, victim)
}

func (w *world) anyGroup() uint32 { return w.Uint32N(w.history.dir.Groups()) }

// forAWhile mends a fault after a time that may be shorter than a heartbeat, about that of an
// election, or longer than every timeout.
func (w *world) forAWhile(mend func()) {
	w.mendAfter(pick(w.dice, w.between(ms, 100*ms), w.between(250*ms, 700*ms), w.between(250*ms, 1200*ms), w.between(time.Second, 4*time.Second)), mend)
}

// mendAfter calls mend once: after d, or when the world is healed.
func (w *world) mendAfter(d time.Duration, mend func()) {
	mend = sync.OnceFunc(mend)
	w.mends = append(w.mends, mend)
	w.after(d, mend)
}

// heal ends every fault. It repairs no data, and gives the cluster no command.
func (w *world) heal() {
	w.tracef("nemesis", "heals everything")
	w.healed, w.healedAt = true, w.now
	for _, mend := range w.mends {
		mend()
	}
	for _, m := range w.machines {
		m.start()
	}
}

func (w *world) others(but ...*machine) []*machine {
	return slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return slices.Contains(but, m) })
}

// some returns m and a random part of the other machines.
func (w *world) some(m *machine) []*machine {
	return append(slices.DeleteFunc(w.others(m), func(*machine) bool { return w.chance(0.6) }), m)
}

// holders lists the machines that hold a group's replicas.
func (w *world) holders(group uint32) (holders []*machine) {
	dir := w.history.dir
	for _, id := range dir.Replicas(group) {
		holders = append(holders, w.byAddr[dir.Member(id).PeerAddr])
	}
	return holders
}
