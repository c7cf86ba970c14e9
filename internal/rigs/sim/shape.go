package sim

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"time"

	"intentledger/internal/server/ledger"
	"intentledger/internal/server/node"
	"intentledger/internal/server/replica"
	"intentledger/internal/server/storage"
)

// shape is what a seed decides before anything runs. Each seed leaves most faults out: a
// few that strike often find more than all of them at once, which only stop the cluster.
type shape struct {
	nodes, racks, replicas, partitions int
	sites                              int // 0 unless the nodes name theirs
	namespace                          string
	predecessors                       []string // empty unless it is a standby
	logOptions                         storage.Options
	// Typical times for a packet, a sync, and the loop to notice an event.
	netTime, diskTime, loopTime time.Duration
	tiny                        bool    // nodes get tiny pages, caches and thresholds
	backlogBytes                int     // what may wait for a node's log; 0 for the default
	lateReads                   float64 // the chance that a read beside a loop reports long after it has run

	length      time.Duration
	faults      []fault
	faultEvery  time.Duration
	repairAfter time.Duration // a silent node's replicas are rebuilt elsewhere; 0 for the default
	roughStart  bool          // faults strike while the cluster is being created

	wary      bool          // clients keep away from machines without power, as an SDK soon does
	desks     int           // tasks under way at once
	thinkTime time.Duration // of an agent, between two requests
	// The chances that an agent crashes or pauses at each turn, and that a step is delivered twice.
	agentCrash, agentPause, twice float64
	// The chances that a provider declines a call, will never undo an effect, and fails a chore.
	declines, firmness, flakiness float64
	// lateCalls lets calls reach the lookup provider past its stated bound.
	lateCalls  bool
	rejoins    bool // removed nodes join again
	touring    bool // tours run beside the other tasks
	suspicious bool // nodes suspect each other without the history and the load that few runs have time for
	crowded    bool // see crowd.go
	closes     bool // tasks are closed, at any point of their work
}

func drawShape(d dice) shape {
	s := shape{
		nodes: pick(d, 3, 3, 3, 3, 4, 5, 5, 6, 7), replicas: 3, partitions: pick(d, 1, 1, 2, 2, 3),
		namespace:   pick(d, "", "acme"),
		logOptions:  storage.Options{Retention: pick[int64](d, 1<<10, 2<<10, 8<<10, 256<<10)},
		netTime:     pick(d, 100*us, 500*us, 2*ms, 8*ms),
		diskTime:    pick(d, 200*us, 2*ms, 5*ms, 20*ms),
		loopTime:    pick(d, 20*us, 200*us, 2*ms),
		tiny:        d.chance(0.8),
		length:      d.between(3*time.Second, 9*time.Second),
		faultEvery:  pick(d, 200*ms, 500*ms, 500*ms, 1200*ms),
		repairAfter: pick(d, 0, 0, 0, 700*ms),
		roughStart:  d.chance(0.1),
		desks:       pick(d, 1, 2, 2, 3),
		agentCrash:  pick(d, 0, 0.03, 0.1),
		agentPause:  pick(d, 0, 0.03, 0.1),
		twice:       pick(d, 0, 0.2, 0.6),
		lateReads:   0.03,
		declines:    0.1,
		firmness:    pick(d, 0.1, 0.3),
		flakiness:   pick(d, 0, 0.1, 0.3),
		lateCalls:   d.chance(0.3),
	}
	s.racks = 1 + d.IntN(s.nodes)
	s.thinkTime = time.Duration(s.desks) * pick(d, 30*ms, 60*ms)
	s.logOptions.SegmentSize = min(s.logOptions.Retention/pick[int64](d, 1, 4), 8<<10)
	if s.nodes >= 5 && d.chance(0.5) {
		s.replicas = 5
	}
	share := pick(d, 0.1, 0.25, 0.25, 0.6)
	for _, f := range allFaults {
		// After a jump of the wall clock, the search for a late call may rightly take hours.
		if d.chance(share) && (!f.movesClocks() || !s.lateCalls) {
			s.faults = append(s.faults, f)
		}
	}
	if d.chance(0.15) {
		// Replicas that move to and fro while disks go back in time: the bugs there need both.
		s.faults = append(s.faults, churn...)
		s.repairAfter, s.length = pick(d, 0, 700*ms), 2*s.length
		s.faultEvery, s.thinkTime = pick(d, 200*ms, 500*ms), 2*s.thinkTime
	}
	if d.chance(0.1) {
		// Damage is dealt only to a group that is whole, so among many faults it seldom strikes.
		s.faults = append(s.faults, slices.Repeat([]fault{severalDisks}, 1+len(s.faults)/2)...)
	}
	s.suspicious = d.chance(0.5)
	return s
}

// isDozy holds for half of the seeds. It goes by their bits, since other features go by their remainders.
func isDozy(seed uint64) bool { return bits.OnesCount64(seed)%2 == 1 }

// drawShards differs from start to start. Most have few, because every loop's ticks cost time to simulate.
func (w *world) drawShards() int { return pick(w.dice, 1, 1, 2, 3) }

// drawPieceOfWork is sometimes so large that a slice of work ends after a step or two.
func (w *world) drawPieceOfWork() time.Duration {
	const usual = 2 * time.Microsecond
	if !w.tiny {
		return usual
	}
	return pick(w.dice, usual, 20*time.Microsecond, 400*time.Microsecond)
}

// drawTuning differs from node to node, which must change no answer.
func (w *world) drawTuning() node.Tuning {
	if !w.tiny {
		return node.Tuning{SuspectEagerly: w.suspicious}
	}
	tuning := node.Tuning{
		SuspectEagerly: w.suspicious,
		IdleBytes:      pick(w.dice, 1, 4<<10, 0),
		Replica:        replica.Tuning{MessageBytes: pick(w.dice, 1, 400, 0), PageBytes: pick(w.dice, 200, 2000, 0)},
		Ledger: &ledger.Tuning{
			FirstSummaryFacts: 1 + w.IntN(30), NextSummaryFacts: 1 + w.IntN(10), SummaryBytes: 2000,
			RecentBytes: w.IntN(500), ChunkBytes: 64 + w.IntN(500), IndexBatches: 3,
		},
	}
	if isDozy(w.result.Seed) {
		tuning.DozeAbove = 1 // A real shard needs more replicas than most runs have.
	}
	return tuning
}

func (s *shape) String() string {
	var names []string
	for _, f := range s.faults {
		names = append(names, f.name)
	}
	return fmt.Sprintf("%d nodes, %d partitions of %d replicas, %d bytes of log; packets take %v and syncs %v; for %v, every %v: %s",
		s.nodes, s.partitions, s.replicas, s.logOptions.Retention, s.netTime, s.diskTime,
		s.length.Round(ms), s.faultEvery, strings.Join(names, "; "))
}
