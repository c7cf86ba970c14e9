package model

import (
	"math/rand/v2"
	"slices"
)

// A failure is a trip that ended in a disagreement.
type failure struct {
	disagreement
	*traffic
}

// A playedMove can be played again, with the dice as they were, whatever came before it.
type playedMove struct {
	play func(*traffic)
	dice rand.PCG
}

func (g *traffic) play(move func(*traffic)) {
	g.played = append(g.played, playedMove{move, *g.dice})
	move(g)
}

func runTrip(with setting, seed uint64, tally map[string]int) *failure {
	return try(with, seed, tally, func(g *traffic) { g.run(*requests) })
}

// try plays a trip on a new task. It returns nil if the ledger and the model agree throughout.
func try(with setting, seed uint64, tally map[string]int, play func(*traffic)) (failed *failure) {
	dice := rand.NewPCG(seed, 0)
	g := &traffic{trip: &trip{
		setting: with, model: newRecord(with.level, tally), seed: seed, dice: dice, rng: rand.New(dice),
		leader: newReplica(with.level, nil), reloaded: newReplica(with.level, tiny), follower: newReplica(with.level, nil),
	}}
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case disagreement:
			failed = &failure{cause, g}
		default:
			panic(cause)
		}
	}()
	play(g)
	return nil
}

// openingMoves set the task up, and begin its first step.
const openingMoves = 2

// shrunk leaves out every move without which the trip still ends in the same kind of disagreement.
func (f *failure) shrunk() *failure {
	for i := len(f.played) - 1; i >= openingMoves; i-- {
		shorter := try(f.setting, f.seed, map[string]int{}, func(g *traffic) {
			g.mishap = f.mishap
			for _, move := range slices.Concat(f.played[:i], f.played[i+1:]) {
				*g.dice = move.dice
				g.play(move.play)
			}
		})
		if shorter != nil && shorter.kind == f.kind {
			return shorter.shrunk()
		}
	}
	return f
}
