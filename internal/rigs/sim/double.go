package sim

import (
	"slices"
	"time"

	"intentledger/internal/server/node"
	"intentledger/internal/server/storage/memdisk"
)

// A double is a second machine with a member's name and address. It has the member's old process and
// disk, and a successor has been started in its place. It is in no list of machines, so no other
// fault strikes it. Peers reach it only through links that are diverted to it.

// leaveDouble freezes the machine's process, and moves it and its disk to a double. The machine is
// left with an empty disk and no process.
func (m *machine) leaveDouble() *machine {
	w := m.w
	w.tracef(m, "is frozen, and replaced by a machine with an empty disk")
	double := new(*m)
	double.isDouble, double.dark, double.paused = true, true, 1
	double.shardsStalled, double.full, double.slow = 0, 0, [node.Lanes]int{}
	double.suspect, double.staysSuspect = true, true // It lacks all that its successor writes.
	double.process.machine = double
	m.process, m.disk = nil, memdisk.New(w.Uint64())
	m.suspect, m.ruined, m.storedID = true, false, 0
	if m.vouchedLast == nil || m.vouchedLast == m { // Its peers know of no successor until they have vouched for one.
		m.vouchedLast = double
	}
	return double
}

// original is the machine that a double has the address of. For any other machine it is that machine.
func (m *machine) original() *machine { return m.w.byAddr[m.member.PeerAddr] }

// watchVouching follows which of a member's machines its peers have last vouched for. If that is a double,
// nothing tells it from a successor that an operator has put in place, so its release is the member's.
func (p *process) watchVouching(v *view) {
	m := p.original()
	if v.Vouched() && !v.vouched {
		m.vouchedLast = p.machine
	}
	v.vouched = v.Vouched()
	m.ranNextRelease = m.ranNextRelease || m.vouchedLast == p.machine && p.runs == nextRelease
}

// divert makes a double's address lead to the double, for some machines.
func (w *world) divert(double *machine, from ...*machine) (mend func()) {
	w.tracef(double, "is reached by %v", from)
	set := func(to *machine) {
		for _, m := range from {
			w.link(m, double.original()).divertedTo = to
		}
	}
	set(double)
	return func() { set(nil) }
}

// retire switches a double off for good.
func (m *machine) retire() {
	m.w.tracef(m, "is switched off")
	m.retired = true
	m.cutPower()
}

// replaceFrozenNode rebuilds a node that is only frozen, and later lets its old self come back.
func (a *actor) replaceFrozenNode(m *machine) {
	healthy := a.history.member(m.process) && !m.spoiled && m.hung == [node.Lanes]int{}
	if !healthy || !a.mayLoseData(m) {
		return
	}
	copied := m.copyDisk()
	double := m.leaveDouble()
	if a.chance(0.3) {
		m.backup = copied
		m.restore()
	}
	a.forAWhile(m.start)
	a.spawn("old process", func(a *actor) {
		a.sleep(a.between(0, pick(a.dice, 300*ms, 2*time.Second, 5*time.Second)))
		if a.mayLoseData(m) {
			a.bringBackDouble(double)
		}
	})
}

// bringBackDouble wakes a double, or restarts it, and moves its address to and fro.
func (a *actor) bringBackDouble(double *machine) {
	a.count("node: an old process came back")
	m := double.original()
	// What the double acknowledges is lost with it, and its successor may hear so at any later time.
	// So the member counts as one that has lost data for the rest of the run.
	m.suspect, m.staysSuspect = true, true
	double.resume()
	if a.chance(0.3) {
		anyEnd(double)
		double.start()
	}
	lasts := a.between(500*ms, 4*time.Second)
	a.mendAfter(lasts, double.retire)
	for !double.retired {
		misled := a.some(pick(a.dice, a.others(m)...))
		misled = slices.DeleteFunc(misled, func(other *machine) bool { return other == m })
		d := pick(a.dice, lasts, a.between(10*ms, 700*ms))
		a.mendAfter(d, a.divert(double, misled...))
		if a.chance(0.5) { // The double and those that reach it then make a side of their own.
			a.mendAfter(d, a.part(misled...))
			if a.chance(0.5) { // Only their disks can tell them of the successor.
				restart(misled)
			}
		}
		a.sleep(d + a.between(0, 200*ms))
	}
}

func restart(machines []*machine) {
	for _, m := range machines {
		m.kill()
		m.start()
	}
}
