package sim

import (
	"intentledger/internal/server/storage/memdisk"
)

// In these seeds, nodes have witnesses that outlast a power cut.
const firstSeedWithWitnesses = 35_000_000_000

func hasWitnesses(seed uint64) bool { return seed/1e9 == firstSeedWithWitnesses/1e9 }

// witnesses is nil in a run that has none. A machine with another disk has another witness, as it could not lock the first.
type witnesses struct {
	lasting map[*memdisk.Disk]*memdisk.Lasting
	// forgetsWitness is the chance that an operator starts a node without it.
	forgetsWitness float64
	// outdated has the disks that were old, and were mended in a start that lacked their witness.
	outdated map[*memdisk.Disk]bool
}

func (w *world) useWitnesses() {
	w.lasting, w.outdated = map[*memdisk.Disk]*memdisk.Lasting{}, map[*memdisk.Disk]bool{}
}

func (w *world) shapeForWitnesses() {
	w.useWitnesses()
	w.forgetsWitness = pick(w.dice, 0, 0, 0.3)
	w.faults = append(w.faults, falseMajority, falseMajority,
		fault{"a disk is rolled back", (*actor).rollDiskBack},
		fault{"a machine loses power", stop(one, (*machine).cutPower)},
		fault{"all machines lose power", stop(all, (*machine).cutPower)})
}

// attachWitness comes before each start.
func (m *machine) attachWitness() {
	w := m.w
	if w.lasting == nil {
		return
	}
	if w.lasting[m.disk] == nil {
		w.lasting[m.disk] = &memdisk.Lasting{}
	}
	if m.disk.UseLasting(w.lasting[m.disk]); w.chance(w.forgetsWitness) {
		w.tracef(m, "lacks its witness")
		m.disk.UseLasting(nil)
		w.outdated[m.disk] = w.outdated[m.disk] || m.suspect
	}
}

// heedOutdatedWitness is for a witness that comes back, and still tells of the writes that its disk once lost. Its node must
// take that for a new loss. Beside one disk that is really old, that holds a partition, and the operator is told to release it.
func (w *world) heedOutdatedWitness(p *process) {
	if w.outdated[p.disk] && !p.suspect && p.store.Log.Contradicted() {
		w.releaseHolds()
	}
}
