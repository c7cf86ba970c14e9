package sim

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"intentledger/internal/server/transport"
	"intentledger/internal/server/wire"
)

// maxBytesPerSecond on one link is far above what any run's work needs.
const maxBytesPerSecond = 8 << 20

type network struct {
	byAddr map[string]*machine
	links  map[[2]*machine]*link
	// The weather between nodes, and between them and their clients.
	peerWeather, clientWeather weather
	// announced has the client addresses that nodes have reported as silent, in order.
	announced []string
	// drops, if set, picks messages between replicas to lose.
	drops func(from, to *machine, m *wire.GroupMessage) bool
}

// link is one direction between two machines. In fair weather it keeps order, as TCP does.
type link struct {
	cuts    int
	lastAt  time.Duration
	second  time.Duration
	bytes   int     // sent in that second
	carried traffic // ever

	// If bytesPerS is set, data crosses at that rate, and signs of life pass it on their own connection.
	bytesPerS int
	freeAt    time.Duration // when the data so far will have crossed

	losses  int  // faults that make it lose packets
	metered bool // it has had one

	near     bool          // its packets are counted as a near link's
	nearLoss float64       // the share of those that are lost
	extra    time.Duration // that each then takes
	stalled  bool          // its data stands in TCP's timeouts, and only signs of life get through

	divertedTo *machine // a double, which gets what is sent over this link
}

type traffic struct{ envelopes, bytes int }

// weather is the chance that a message is lost, that it is repeated, and that it is held up.
type weather struct{ loss, repeat, delay float64 }

func newNetwork() network {
	return network{byAddr: map[string]*machine{}, links: map[[2]*machine]*link{}}
}

func (n *network) link(from, to *machine) *link {
	l := n.links[[2]*machine{from, to}]
	if l == nil {
		l = &link{}
		n.links[[2]*machine{from, to}] = l
	}
	return l
}

// carry calls arrive for each copy of a message that gets through, usually after due.
func (w *world) carry(sky weather, due time.Duration, arrive func()) {
	switch {
	case w.chance(sky.loss):
		return
	case w.chance(sky.delay):
		w.after(due+w.holdUp(), arrive)
	default:
		w.after(due, arrive)
	}
	if w.chance(sky.repeat) {
		w.after(due+w.holdUp(), arrive)
	}
}

// holdUp may outlast an election, or the life of the sender.
func (w *world) holdUp() time.Duration {
	return w.between(0, pick(w.dice, 5*ms, 50*ms, 500*ms, 3*time.Second))
}

func (w *world) send(from *process, addr string, e *wire.Envelope) {
	to := w.byAddr[addr]
	if to == nil {
		w.fail(checkContract, "%v sends to %q, where there never was a node", from, addr)
	}
	to = cmp.Or(w.link(from.machine, to).divertedTo, to.misaddressedTo, to)
	l := w.link(from.machine, to)
	if l.metered && l.cuts == 0 {
		w.meter(from, addr, l)
	} else if l.near && l.cuts == 0 {
		w.meterNear(from, addr, l)
	}
	switch {
	case l.cuts > 0:
	case l.stalled:
		if signs, _ := transport.Split(e); signs != nil {
			w.sendTo(from, to, signs)
		}
	case l.bytesPerS > 0:
		w.sendSlowly(from, to, e)
	default:
		w.sendTo(from, to, e)
	}
}

// sendSlowly stands in for the transport on a link with a bandwidth.
func (w *world) sendSlowly(from *process, to *machine, e *wire.Envelope) {
	signs, data := transport.Split(e)
	if signs != nil {
		w.sendTo(from, to, signs)
	}
	if data == nil {
		return
	}
	l := w.link(from.machine, to)
	began := max(l.freeAt, w.now)
	l.freeAt = began + time.Duration(data.SizeVT())*time.Second/time.Duration(l.bytesPerS)
	const every = transport.ArrivingEvery
	for at := max(began, w.now+every).Truncate(every) + every; at <= l.freeAt; at += every {
		w.after(at-w.now, func() {
			if p := to.process; p != nil {
				p.post(func() { p.node.Arriving(from.member.PeerAddr) })
			}
		})
	}
	w.after(l.freeAt-w.now, func() { w.sendTo(from, to, data) })
}

func (w *world) sendTo(from *process, to *machine, e *wire.Envelope) {
	l := w.link(from.machine, to)
	if w.drops != nil {
		e = e.CloneVT()
		e.Messages = slices.DeleteFunc(e.Messages, func(m *wire.GroupMessage) bool { return w.drops(from.machine, to, m) })
	}
	data, audited := wire.Encode(e), w.chance(0.05)
	w.fingerprint(data)
	l.carried = traffic{l.carried.envelopes + 1, l.carried.bytes + len(data)}
	if second := w.now.Truncate(time.Second); second != l.second {
		l.second, l.bytes = second, 0
	}
	if l.bytes += len(data); l.bytes > maxBytesPerSecond {
		w.fail(checkProgress, "%v floods %v", from, to)
	}
	l.lastAt = max(l.lastAt, w.now+w.around(w.netTime))
	w.carry(w.peerWeather, l.lastAt-w.now, func() {
		// The real transport encodes on another goroutine.
		if audited && !bytes.Equal(data, wire.Encode(e)) {
			w.fail(checkContract, "%v changed an envelope after sending it: %v", from, e)
		}
		switch p := to.process; {
		case l.cuts > 0 || from.unsent:
		case p != nil:
			copied, err := wire.DecodeEnvelope(bytes.Clone(data))
			if err != nil {
				panic(err)
			}
			if w.Envelopes {
				w.tracef(to, "from %v: %v", from, copied)
			}
			p.receive(from.member.PeerAddr, copied)
		default:
			w.refuse(to, from)
		}
	})
}

// refuse tells a process that nothing listens on a machine, if the machine can say so.
func (w *world) refuse(closed *machine, p *process) {
	if !closed.dark && w.link(closed, p.machine).cuts == 0 {
		w.carry(w.peerWeather, w.around(w.netTime), func() {
			p.post(func() { p.node.Broken(closed.member.PeerAddr, true) })
		})
	}
}

// hangUp resets the connections to a process that has ended.
func (w *world) hangUp(m *machine) {
	for _, other := range w.machines {
		if l := w.links[[2]*machine{other, m}]; l != nil && l.cuts == 0 && other.process != nil {
			w.refuse(m, other.process)
		}
	}
}

// cut loses all that the first machines send to the second, until it is mended.
func (w *world) cut(from, to []*machine) (mend func()) {
	change := func(by int) {
		for _, a := range from {
			for _, b := range to {
				w.link(a, b).cuts += by
			}
		}
	}
	change(+1)
	return func() { change(-1) }
}

// part cuts both directions between some machines and all others.
func (w *world) part(side ...*machine) (mend func()) {
	rest := w.others(side...)
	out, in := w.cut(side, rest), w.cut(rest, side)
	return func() { out(); in() }
}
