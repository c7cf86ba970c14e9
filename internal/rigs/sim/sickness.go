package sim

import (
	"slices"
	"time"

	"intentledger/internal/server/node"
	"intentledger/internal/server/transport"
	"intentledger/internal/server/wire"
)

// In these seeds, nodes also fall sick for long enough to be judged.
const firstSeedWithSickness = 31_000_000_000

func hasSickness(seed uint64) bool { return seed/1e9 == firstSeedWithSickness/1e9 }

// A sickness begins, and returns its cure.
type sickness func(m *machine) (mend func())

func (s *shape) shapeForSickness() {
	lasting := func(name string, begin sickness) fault {
		return fault{name, func(a *actor, m *machine) { a.mendAfter(a.between(time.Second, 6*time.Second), begin(m)) }}
	}
	sicknesses := []fault{
		lasting("a disk stalls again and again", func(m *machine) func() { return m.stallDisk(m.w.between(50*ms, 400*ms), 500*ms) }),
		lasting("a node has a CPU quota", func(m *machine) func() { return m.limitCPU(pick(m.w.dice, 0.1, 0.3, 0.5)) }),
		lasting("a node's near links lose packets", func(m *machine) func() { return m.spoilLinks(pick(m.w.dice, 0.01, 0.02, 0.1), 0) }),
		lasting("a node's near links are slow", func(m *machine) func() { return m.spoilLinks(0, 15*ms) }),
	}
	s.faults = append(s.faults, slices.Repeat(sicknesses, 1+len(s.faults)/len(sicknesses))...)
}

// recur has a fault last for a part of each period, until it is mended.
func (w *world) recur(lasts, period time.Duration, begin, end func()) (mend func()) {
	on, mended := false, false
	stop := func() {
		if on {
			on = false
			end()
		}
	}
	var again func()
	again = func() {
		if !mended {
			on = true
			begin()
			w.after(lasts, stop)
			w.after(period, again)
		}
	}
	again()
	return func() {
		mended = true
		stop()
	}
}

func (m *machine) stallDisk(lasts, period time.Duration) (mend func()) {
	return m.w.recur(lasts, period, func() { m.hang(node.LogLane) }, func() { m.unhang(node.LogLane) })
}

// limitCPU is a container's quota, for a process that would use more.
func (m *machine) limitCPU(share float64) (mend func()) {
	const period = 100 * ms
	return m.w.recur(time.Duration((1-share)*float64(period)), period, m.pause, m.resume)
}

// spoilLinks has all of a machine's links lose a share of their packets, and take longer each way.
func (m *machine) spoilLinks(loss float64, extra time.Duration) (mend func()) {
	w, others := m.w, m.w.others(m)
	for _, from := range w.machines {
		for _, to := range w.others(from) {
			w.link(from, to).near = true
		}
	}
	set := func(loss float64, extra time.Duration) {
		for _, other := range others {
			for _, l := range []*link{w.link(m, other), w.link(other, m)} {
				l.nearLoss, l.extra = loss, extra
			}
		}
	}
	set(loss, extra)
	return func() { set(0, 0) }
}

// meterNear counts an envelope as one packet. On a busy near link, the next packets soon show that one was lost.
func (w *world) meterNear(from *process, addr string, l *link) {
	count := &wire.Packets{Sent: 1, LeastRoundTripUs: uint32(2 * w.netTime.Microseconds())}
	delay := l.extra
	if w.chance(l.nearLoss) {
		count.Lost, delay = 1, delay+pick(w.dice, 4*w.netTime, 4*w.netTime, 4*w.netTime, resendAfter)
	}
	l.lastAt = max(l.lastAt, w.now+delay)
	w.after(transport.SentEvery, func() { from.post(func() { from.node.Sent(map[string]*wire.Packets{addr: count}, nil) }) })
}
