package sim

import (
	"slices"
	"time"

	"intentledger/internal/server/wire"
)

// stageHalfMovedDisk ends some runs. A voter's disk goes back to the start of a move, and it then meets only
// the voter that missed the move and the one that has left. They look like its whole group, and must not
// elect. Chance alone gets that in order once in many thousands of seeds.
func (a *actor) stageHalfMovedDisk() {
	const group = 1
	if a.replicas != 3 || slices.ContainsFunc(a.machines, func(m *machine) bool { return m.suspect }) {
		return
	}
	holders := a.holders(group)
	forgetful, leaving, ignorant := holders[0], holders[1], holders[2]
	exclude := func(excluded ...*machine) {
		a.drops = func(from, to *machine, m *wire.GroupMessage) bool {
			return m.Group == group && (slices.Contains(excluded, from) || slices.Contains(excluded, to))
		}
	}
	newcomers := a.others(holders...)

	exclude(append(slices.Clone(newcomers), ignorant)...)
	if a.insist(drainCommand(leaving, false)).Result.GetError() != nil {
		return // There is no node to move to.
	}
	a.sleep(2 * time.Second) // The move gets as far as a learner.
	forgetful.takeBackup()
	exclude(ignorant)
	for until := a.now + 20*time.Second; leaving.process.view(group) != nil; a.sleep(100 * ms) {
		if a.now > until {
			return
		}
	}

	a.count("fault: a disk goes back to the start of a move")
	exclude(newcomers...)
	forgetful.cutPower()
	forgetful.restore()
	forgetful.start()
	a.sleep(3 * time.Second)
}
