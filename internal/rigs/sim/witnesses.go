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
}

func (w *world) useWitnesses() { w.lasting = map[*memdisk.Disk]*memdisk.Lasting{} }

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
	}
}
