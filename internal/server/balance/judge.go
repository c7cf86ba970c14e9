package balance

import (
	"slices"
	"time"

	"intentledger/internal/server/peers"
)

// JudgeEvery is how often the Judge hears the evidence.
const JudgeEvery = 100 * time.Millisecond

// A Sample says how much of a node's work one cause has held up since the last hearing: milliseconds out of
// milliseconds, or packets out of packets.
type Sample struct{ HeldUp, Of float64 }

// What is held up beyond the bearable share is evidence, and each sample that stays below it takes some away. One sample
// adds at most so much, so no single pause or burst of losses is proof. journal/sick-nodes.md has the measurements.
var standards = [peers.Causes]struct{ bearable, most, proof float64 }{
	peers.Processor: {bearable: 0.1, most: 50, proof: 200},
	// A call and its answer cross about four times, and each lost packet costs 200 ms. So this share decides a p99.
	peers.Loss: {bearable: 0.002, most: 4, proof: 16},
	// This finds a machine whose host or network keeps its packets waiting. Sound ones have such spells for seconds.
	peers.RoundTrip: {bearable: 0.25, most: 75, proof: 4000},
	// The followers commit without their leader's disk, so only one that is behind nearly all the time matters.
	peers.Disk: {bearable: 0.5, most: 50, proof: 1500},
}

const (
	// The bearable share rises by this many times what the node's neighbours bear. Among noisy or overloaded
	// machines, the leaders would do no better elsewhere.
	timesTheUsual = 2
	// A sample counts as at least this large, so that evidence also fades while there are no packets.
	leastSample = 25
	// A node tells its neighbours the greater of its shares over these two times.
	lately, usually = 500 * time.Millisecond, 30 * time.Second

	// A node that is short of CPU may look well once it leads nothing. So it stays away four times as
	// long whenever it falls sick again within mostAway of its return.
	// Its first absence grows with the cluster, which misses it the less, and has more machines that starve in spells.
	leastAway, mostAway = 5 * time.Second, 3 * time.Minute
	// It is then on trial: it takes its leaderships back more slowly, and half the usual proof is enough.
	trialLasts = 30 * time.Second
	// A node that has caught up, or recovered, is left alone for this long before it leads.
	restFor = 2 * time.Second
	// A node takes its leaderships back one at a time, over so many seconds but at most so far apart.
	returnTakes, longestReturnGap = 4 * time.Second, time.Second
)

// Judge decides whether its node is sick: much worse for callers than the nodes that could lead in its place.
type Judge struct {
	// Nodes is how many the cluster has.
	Nodes int

	symptoms [peers.Causes]symptom

	restUntil          time.Duration
	awayUntil, awayFor time.Duration
}

type symptom struct {
	lately, usually Sample // faded sums
	evidence        float64
	proven          bool // from when the evidence was proof until none is left
}

func (s *Sample) fadeAndAdd(over time.Duration, more Sample) {
	kept := 1 - float64(JudgeEvery)/float64(over)
	s.HeldUp, s.Of = max(kept*s.HeldUp+more.HeldUp, 0), kept*s.Of+more.Of
}

func (s Sample) share() float64 { return min(s.HeldUp/max(s.Of, 1), 1) }

// Hear takes a sample of each cause. It returns how long the node now stays away, if it has just fallen sick, or 0.
func (j *Judge) Hear(now time.Duration, samples [peers.Causes]Sample, all []*peers.Peer) (away time.Duration) {
	wasSick := j.Sick()
	for cause := range peers.Causes {
		s, standard, sample := &j.symptoms[cause], standards[cause], samples[cause]
		s.lately.fadeAndAdd(lately, sample)
		s.usually.fadeAndAdd(usually, sample)

		bearable, proof := standard.bearable+timesTheUsual*usualShare(cause, all), standard.proof
		if j.onTrial(now) {
			proof /= 2
		}
		s.evidence = min(max(s.evidence+min(sample.HeldUp-bearable*max(sample.Of, leastSample), standard.most), 0), standard.proof)
		s.proven = s.evidence >= proof || s.proven && s.evidence > 0
	}
	if !j.Sick() {
		return 0
	}
	j.Rest(now)
	if wasSick {
		return 0
	}
	return j.stayAway(now)
}

// HearOfStalls takes the word that most of the node's links wait for TCP's timeout. That is proof at the next hearing,
// unless the neighbours lose packets too: the node can commit nothing, and its links have no more packets to count.
func (j *Judge) HearOfStalls(all []*peers.Peer) (proof bool) {
	s, standard := &j.symptoms[peers.Loss], standards[peers.Loss]
	if s.proven || usualShare(peers.Loss, all) > standard.bearable {
		return false
	}
	s.lately.Of = max(s.lately.Of, leastSample)
	s.evidence, s.lately.HeldUp = 2*standard.proof, s.lately.Of
	return true
}

// usualShare is the median of the neighbours. Of two it is the worse one's, since both would have to take the load.
// For that reason too, a silent one counts as always held up. To a node that loses packets, though, any may seem silent.
func usualShare(cause peers.Cause, all []*peers.Peer) float64 {
	var shares []float64
	for _, p := range all {
		switch status := p.Status(); {
		case !p.Neighbour:
		case status.Silent && cause != peers.Loss:
			shares = append(shares, 1)
		default:
			shares = append(shares, status.HeldUp[cause].Ratio())
		}
	}
	if len(shares) == 0 {
		return 1
	}
	slices.Sort(shares)
	return shares[len(shares)/2]
}

func (j *Judge) stayAway(now time.Duration) time.Duration {
	if now >= j.awayUntil {
		if now-j.awayUntil > mostAway {
			j.awayFor = 0
		}
		least := leastAway
		if !j.SickOf(peers.Loss) { // A network that was cut for a moment looks so too.
			least *= time.Duration(max(j.Nodes/3, 1))
		}
		j.awayFor = min(max(4*j.awayFor, least), mostAway)
	}
	j.awayUntil = now + j.awayFor
	return j.awayFor
}

// HeldUp is what the node tells its peers.
func (j *Judge) HeldUp() (shares [peers.Causes]peers.Share) {
	for cause, s := range j.symptoms {
		shares[cause] = peers.ShareOf(max(s.lately.share(), s.usually.share()))
	}
	return shares
}

// SickOf reports whether a cause is proven.
func (j *Judge) SickOf(cause peers.Cause) bool { return j.symptoms[cause].proven }

// Sick reports whether any is.
func (j *Judge) Sick() bool { return j.SlowsForwards() || j.SickOf(peers.Disk) }

// SlowsForwards reports that the node holds up even the calls that it only passes on.
func (j *Judge) SlowsForwards() bool {
	return j.SickOf(peers.Processor) || j.SickOf(peers.Loss) || j.SickOf(peers.RoundTrip)
}

// Rest keeps leaderships away for a moment, as while one of the node's replicas is behind.
func (j *Judge) Rest(now time.Duration) { j.restUntil = now + restFor }

// Resting reports whether the node wants no leaderships.
func (j *Judge) Resting(now time.Duration) bool { return now < max(j.restUntil, j.awayUntil) }

func (j *Judge) onTrial(now time.Duration) bool {
	return j.awayFor > 0 && now < max(j.restUntil, j.awayUntil)+trialLasts
}

// ReturnGap is the time between two hand-backs to a node that is the preferred leader of so many groups.
func (j *Judge) ReturnGap(now time.Duration, groups int) time.Duration {
	gap := min(returnTakes/time.Duration(max(groups, 1)), longestReturnGap)
	if j.onTrial(now) {
		return 2 * gap
	}
	return gap
}

// seemsSick tells a peer that rests for its health from one that is only a little behind, as all are in a surge.
func seemsSick(other peers.Health) bool {
	for cause, share := range other.HeldUp {
		if other.Load == peers.RestingLoad && share.Ratio() > standards[cause].bearable {
			return true
		}
	}
	return false
}

// CannotHandOver reports whether a peer has found itself sick of so many lost packets that its links may stand still.
func (j *Judge) CannotHandOver(other peers.Health) bool {
	const heavyLoss = 0.005
	return other.Load == peers.RestingLoad && other.HeldUp[peers.Loss].Ratio() > heavyLoss+timesTheUsual*j.HeldUp()[peers.Loss].Ratio()
}

// Verdict names the neighbours that should take all that they can from a sick node.
func (j *Judge) Verdict(all []*peers.Peer) Verdict {
	verdict := Verdict{healthier: map[uint64]bool{}}
	for _, p := range all {
		// One that has shed work is no gain over a slow disk. Its shares say whether it is short of CPU itself.
		other := p.Status()
		unfit := other.Silent || other.Unsteady || seemsSick(other.Health) || other.Strained && !j.SlowsForwards()
		if j.Sick() && p.Neighbour && !unfit && other.WriteTime <= slowestSuccessor {
			verdict.healthier[p.ID] = true
		}
	}
	return verdict
}
