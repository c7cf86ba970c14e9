package balance

import (
	"cmp"
	"slices"
	"time"

	"intentledger/internal/server/peers"
)

const (
	// The control loop does no request's work. If its tick is later than this, the process has been kept from running.
	slightLateness = 4 * time.Millisecond
	// A write to the log that has been out for longer is slow.
	slightWrite = 20 * time.Millisecond
	// A pass that is this late is a stall, of which peers are told for stallIsNewsFor.
	leastStall, stallIsNewsFor = 60 * time.Millisecond, 300 * time.Millisecond
	// A longer pause is an outage, and says no more about the time that follows it.
	longestPause = 500 * time.Millisecond
	// A ping is slow if it takes this much longer than its link needs.
	slightTrip = 10 * time.Millisecond
	// What a rack's links have held up fades over this time.
	linksCountFor = 5 * time.Second
	// A node has a hot task, or the like, if its load is over this many times each neighbour's.
	busierTimes = 4
)

// Delays follows the passes of the control loop.
type Delays struct {
	elapsed, late, writing time.Duration // since the last Take
	stalledAt              time.Duration // as uptime
}

// Note takes the start of a pass, the time since the one before, by how much it missed its tick, and how long the log's
// present write has been out.
func (d *Delays) Note(uptime, since, late, writingFor time.Duration) {
	since, late = min(since, longestPause), min(late, longestPause)
	d.elapsed += since
	if late > slightLateness {
		d.late += late
	}
	if late >= leastStall {
		d.stalledAt = uptime
	}
	if writingFor > slightWrite {
		d.writing += since
	}
}

// Stalled reports whether the node has just stood still.
func (d *Delays) Stalled(uptime time.Duration) bool {
	return d.stalledAt > 0 && uptime-d.stalledAt < stallIsNewsFor
}

// Take returns the samples since the last call.
func (d *Delays) Take() (processor, disk Sample) {
	ms := func(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }
	processor, disk = Sample{ms(d.late), ms(d.elapsed)}, Sample{ms(d.writing), ms(d.elapsed)}
	d.elapsed, d.late, d.writing = 0, 0, 0
	return processor, disk
}

// Busiest reports whether a node's own load may be what keeps it waiting. Were that taken for sickness, a hot task
// would be handed from node to node, and make each sick in turn.
func Busiest(load int, all []*peers.Peer) bool {
	nearlyAsBusy := func(p *peers.Peer) bool { return p.Neighbour && p.Status().Load >= load/busierTimes }
	return load > slightLoad && !slices.ContainsFunc(all, nearlyAsBusy)
}

// Trip is the sample of one link's last ping.
func Trip(excess time.Duration) Sample {
	if excess > slightTrip {
		return Sample{1, 1}
	}
	return Sample{0, 1}
}

// InTime turns a sample into the same share of the time between two hearings.
func (s Sample) InTime() Sample {
	const ms = float64(JudgeEvery / time.Millisecond)
	return Sample{s.share() * ms, ms}
}

// Stalls counts the neighbours to which a connection waits for TCP's timeout, at one moment.
type Stalls struct {
	stalled, of int
	rack        string
	spanRacks   bool
}

// Note takes the state of one link.
func (s *Stalls) Note(rack string, stalled bool) {
	if s.of++; stalled {
		s.spanRacks = s.spanRacks || s.stalled > 0 && rack != s.rack
		s.stalled, s.rack = s.stalled+1, rack
	}
}

// AreOwn reports that they are too many, and too far apart, for another node or rack to be the cause.
func (s *Stalls) AreOwn() bool { return s.spanRacks && s.stalled > s.of/2 }

// Links sums the samples of the links between a node and its near peers. Both ends of a link see its trouble. So
// the rack with the most is left out: a node's own fault shows on all its links, and another's on only some.
type Links struct{ racks []rackLinks }

type rackLinks struct {
	name        string
	new, recent Sample
}

func (s *Sample) add(more Sample) { s.HeldUp, s.Of = s.HeldUp+more.HeldUp, s.Of+more.Of }

// Note takes the sample of one link.
func (l *Links) Note(rack string, sample Sample) {
	i := slices.IndexFunc(l.racks, func(r rackLinks) bool { return r.name == rack })
	if i < 0 {
		i, l.racks = len(l.racks), append(l.racks, rackLinks{name: rack})
	}
	l.racks[i].new.add(sample)
}

// Take returns the sum since the last call.
func (l *Links) Take() (sum Sample) {
	if len(l.racks) == 0 {
		return sum
	}
	for i := range l.racks {
		l.racks[i].recent.fadeAndAdd(linksCountFor, l.racks[i].new)
	}
	worst := slices.MaxFunc(l.racks, func(a, b rackLinks) int { return cmp.Compare(a.recent.HeldUp, b.recent.HeldUp) }).name
	for i, r := range l.racks {
		if l.racks[i].new = (Sample{}); r.name != worst {
			sum.add(r.new)
		}
	}
	return sum
}
