// Package plan derives from a workload and its seed everything that agents intend: when
// trips arrive, what they book, and how retries differ. It is pure, so timing has no say.
package plan

import (
	"sort"

	"intentledger/internal/rigs/audit"
	"intentledger/internal/rigs/wayfarer/dice"
	"intentledger/internal/rigs/wayfarer/workload"
)

// Labels of the seed's streams.
const (
	forArrivals = iota
	forTrips
	forSteps
	forClosing
)

// stayStride spaces planned stays: at most 5 nights, then at least 3 clear.
const stayStride = 8

// Planner is safe for concurrent use.
type Planner struct {
	w                             *workload.Workload
	seed                          dice.Dice
	shapeWeights, providerWeights []float64
	harmonic                      [][]float64 // by shape: running sums of 1/k
}

// New prepares the planning of a workload.
func New(w *workload.Workload) *Planner {
	p := &Planner{w: w, seed: dice.Dice(w.Seed)}
	for _, s := range w.Shapes {
		sums, sum := make([]float64, s.SharedTasks), 0.0
		for k := range sums {
			sum += 1 / float64(k+1)
			sums[k] = sum
		}
		p.shapeWeights, p.harmonic = append(p.shapeWeights, s.Weight), append(p.harmonic, sums)
	}
	for _, provider := range w.Providers {
		p.providerWeights = append(p.providerWeights, provider.Weight)
	}
	return p
}

// Want is an effect that an attempt asks for.
type Want struct {
	Intent                    audit.Intent
	Provider                  int
	Amount                    int64
	RequestBytes, ResultBytes int
	Rebook                    bool // cancel what earlier attempts left on the intent
}

// Trip is the first plan of a trip.
type Trip struct {
	Number uint32
	Shape  int
	Shared int        // which of the shape's shared tasks it joins, if it has any
	Budget int64      // 0 for none
	Agents [][][]Want // by agent, step and position
	// Closing holds the steps that follow all the agents' steps: a payment, a change, both or neither.
	Closing []Closing
}

// Shape returns the shape of a trip without planning it.
func (p *Planner) Shape(number uint32) int {
	d := p.seed.Fork(forTrips, uint64(number))
	return d.Weighted(p.shapeWeights, -1)
}

func drawAmount(d *dice.Dice) int64 { return int64(d.Between(50, 150)) }

func (p *Planner) want(shape *workload.Shape, intent audit.Intent, d *dice.Dice) Want {
	w := Want{
		Intent: intent, Provider: d.Weighted(p.providerWeights, -1), Amount: drawAmount(d),
		RequestBytes: shape.RequestBytes.Draw(d), ResultBytes: shape.ResultBytes.Draw(d),
	}
	if p.w.Providers[w.Provider].AssumesDone { // Money is never assumed.
		w.Amount = 0
	}
	return w
}

// Trip plans a trip. Each planned effect has a slot number that is unique in its task, even
// a shared one, and that fixes its name or its first night.
func (p *Planner) Trip(number uint32) *Trip {
	d := p.seed.Fork(forTrips, uint64(number))
	t := &Trip{Number: number, Shape: d.Weighted(p.shapeWeights, -1)}
	shape := &p.w.Shapes[t.Shape]
	var base, planned int64
	if sums := p.harmonic[t.Shape]; len(sums) > 0 {
		t.Shared = sort.SearchFloat64s(sums, d.Float()*sums[len(sums)-1])
		base = int64(number) * int64(shape.MostEffects())
	}
	t.Agents = make([][][]Want, shape.Fanout.Draw(&d))
	for agent := range t.Agents {
		t.Agents[agent] = make([][]Want, shape.Steps.Draw(&d))
		for step := range t.Agents[agent] {
			wants := make([]Want, shape.Effects.Draw(&d))
			for i := range wants {
				planned++
				wants[i] = p.want(shape, audit.Intent{First: base + planned}, &d)
				if d.Chance(shape.Nights) {
					wants[i].Intent = audit.Intent{First: (base + planned) * stayStride, Nights: int64(d.Between(3, 5))}
				}
				if first := t.Agents[0]; d.Chance(shape.Contend) && agent > 0 && step < len(first) && i < len(first[step]) {
					wants[i].Intent = first[step][i].Intent
				}
			}
			t.Agents[agent][step] = wants
		}
	}
	if shape.Pay+shape.Change > 0 {
		t.Closing = p.closing(number, shape)
	}
	if shape.Budget > 0 {
		t.Budget = max(1, int64(shape.Budget*100*float64(planned)+1e-6))
	}
	return t
}

// Dice returns the stream from which all of a step's draws are forked.
func (p *Planner) Dice(s audit.Step) dice.Dice {
	return p.seed.Fork(forSteps, uint64(s.Trip), uint64(s.Agent), uint64(s.Index))
}

// Diverge returns what a later attempt wants instead of the first plan.
func (p *Planner) Diverge(first []Want, d dice.Dice) []Want {
	chance := &p.w.Diverge
	var wants []Want
	for _, w := range first {
		p.reconsider(&w, &d)
		stay := w.Intent.Nights > 0
		if stay && d.Chance(chance.Shift) {
			w.Intent.First += int64(2*d.Between(0, 1) - 1)
		}
		w.Rebook = d.Chance(chance.Rebook)
		switch {
		case d.Chance(chance.Drop):
		case stay && d.Chance(chance.Split):
			head, tail := w, w
			head.Intent.Nights = int64(d.Between(1, int(w.Intent.Nights)-1))
			tail.Intent = audit.Intent{First: w.Intent.First + head.Intent.Nights, Nights: w.Intent.Nights - head.Intent.Nights}
			head.Amount, tail.Amount = drawAmount(&d), drawAmount(&d)
			wants = append(wants, head, tail)
		default:
			wants = append(wants, w)
		}
	}
	return wants
}

// reconsider may give a want another provider and another amount.
func (p *Planner) reconsider(w *Want, d *dice.Dice) {
	if d.Chance(p.w.Diverge.Provider) {
		w.Provider = d.Weighted(p.providerWeights, w.Provider)
	}
	if d.Chance(p.w.Diverge.Amount) {
		w.Amount = drawAmount(d)
	}
}

// Keeps says whether an attempt adopts an earlier attempt's effect, or else cancels it.
func Keeps(wants []Want, earlier audit.Intent) bool {
	for _, w := range wants {
		if w.Intent.Overlaps(earlier) {
			return !w.Rebook
		}
	}
	return false
}
