// Package workload reads the files that workloads/FORMAT.md describes.
package workload

import (
	"math"
	"slices"
	"time"

	"intentledger/internal/rigs/audit"
	"intentledger/internal/rigs/wayfarer/dice"
)

// Workload is a checked file with its defaults filled in.
type Workload struct {
	About                   string
	Seed                    uint64
	Duration, Warmup, Drain time.Duration
	EffectsPerS             float64
	Bursts                  []Burst
	ClosedTrips             int
	Workers, ChoreWorkers   int
	Gateways                int
	Lease                   time.Duration
	Retry                   Times
	Duplicate               float64
	DuplicateAfter          Times
	Shapes                  []Shape
	Providers               []Provider
	Sharing                 audit.Sharing
	Diverge                 Diverge
	Crash, Pause            Points
	PauseFor                Times
	Events                  []Event // by time, then in file order
}

// Times is a range of durations, ends included.
type Times struct{ Low, High time.Duration }

// Draw picks uniformly.
func (r Times) Draw(d *dice.Dice) time.Duration {
	return time.Duration(d.Between(int(r.Low), int(r.High)))
}

// Counts is a range of whole numbers, ends included.
type Counts struct{ Low, High int }

// Draw picks uniformly.
func (r Counts) Draw(d *dice.Dice) int { return d.Between(r.Low, r.High) }

func (r Counts) mean() float64 { return float64(r.Low+r.High) / 2 }

// Burst multiplies the arrival rate for a while.
type Burst struct {
	At, For time.Duration
	Times   float64
}

// Shape is a kind of trip.
type Shape struct {
	Name                                     string
	Weight                                   float64
	Fanout, Steps, Effects                   Counts
	Think, Gap                               Times
	Nights, Budget, Contend                  float64
	Loop, Rollback                           float64
	Hold, Refund                             float64
	Pay, Change, OneCall                     float64
	SharedTasks                              int
	DecisionBytes, RequestBytes, ResultBytes Counts
	Reads, OldReads                          float64
}

// MostEffects is the most that one trip can plan.
func (s *Shape) MostEffects() int { return s.Fanout.High * s.Steps.High * s.Effects.High }

// Kind says how a provider can be asked whether a call happened.
type Kind string

// The kinds of provider.
const (
	Fencing    Kind = "fencing"
	Idempotent Kind = "idempotent"
	Lookup     Kind = "lookup"
	Opaque     Kind = "opaque"
)

// Provider describes a simulated provider.
type Provider struct {
	Name                         string
	Weight                       float64
	Kind                         Kind
	Call, Check, Lag             Times
	Batch, Capacity              int
	Refuse                       bool // when full; otherwise it queues
	AssumesDone                  bool
	FailBefore, FailAfter, Delay float64
	DelayFor                     Times
	PendingChance, PendingFails  float64
	PendingFor                   Times
}

// Diverge holds the chances that a retry departs from the first plan.
type Diverge struct{ Provider, Amount, Shift, Split, Drop, Rebook float64 }

// Point is a place where an attempt may crash or pause.
type Point int

// The points.
const (
	AfterClaim Point = iota
	AfterCall
	AfterCommit
	InRecovery
)

var pointNames = [...]string{"after_claim", "after_call", "after_commit", "in_recovery"}

func (p Point) String() string { return pointNames[p] }

// Points holds a chance for each Point.
type Points [len(pointNames)]float64

// Action is what an event does.
type Action string

// The actions.
const (
	Orphan     Action = "orphan"
	Kill       Action = "kill"
	Restart    Action = "restart"
	Wipe       Action = "wipe"
	RollBack   Action = "roll_back"
	Pause      Action = "pause"
	CutOff     Action = "cut_off"
	Outage     Action = "outage"
	Disconnect Action = "disconnect"
)

// OnNodes is true for the actions that name nodes or racks.
func (a Action) OnNodes() bool { return a != Orphan && a != Outage && a != Disconnect }

// Death is what an orphan event kills, and how.
type Death string

// The ways to make orphans.
const (
	Attempts Death = "attempts" // Single attempts crash, and their workers go on.
	Killed   Death = "killed"   // Whole workers die, and their connections are reset.
	Silent   Death = "silent"   // Whole workers die, and their connections stay open.
)

// OfWorkers is true if whole workers die.
func (d Death) OfWorkers() bool { return d == Killed || d == Silent }

// Event is something done to a run at a set time.
type Event struct {
	At           time.Duration
	Do           Action
	Nodes, Racks []int
	Count        int
	How          Death
	For, To      time.Duration
	Provider     int // index
}

// HasWholeTrips is true if some trip may pay or change, or some provider may answer late.
func (w *Workload) HasWholeTrips() bool {
	return slices.ContainsFunc(w.Shapes, func(s Shape) bool { return s.Pay+s.Change > 0 }) ||
		slices.ContainsFunc(w.Providers, func(p Provider) bool { return p.PendingChance > 0 })
}

// TripsPerS is the open loop's arrival rate outside bursts.
func (w *Workload) TripsPerS() float64 { return w.EffectsPerS / w.meanEffects() }

func (w *Workload) meanEffects() float64 {
	var effects, weight float64
	for _, s := range w.Shapes {
		effects += s.Weight * s.Fanout.mean() * s.Steps.mean() * s.Effects.mean()
		weight += s.Weight
	}
	return effects / weight
}

// Scaled returns a copy with its load multiplied by a factor above 0.
func (w Workload) Scaled(factor float64) *Workload {
	// Zero means "none" or "no limit", so a count never rounds down to it.
	scale := func(n *int) {
		if *n > 0 {
			*n = max(1, int(math.Round(float64(*n)*factor)))
		}
	}
	w.EffectsPerS *= factor
	scale(&w.ClosedTrips)
	w.Providers, w.Events = slices.Clone(w.Providers), slices.Clone(w.Events)
	for i := range w.Providers {
		scale(&w.Providers[i].Capacity)
	}
	for i := range w.Events {
		scale(&w.Events[i].Count)
	}
	return &w
}
