package sim

import (
	"slices"

	"intentledger/internal/server/directory"
	"intentledger/internal/server/storage/memdisk"
	"intentledger/internal/server/wire"
)

// These faults make a disk lose what it had synced. The design promises to survive one such
// disk in a group, until it is in good standing again, so no more are dealt.

type backup struct {
	disk            *memdisk.Disk
	spoiled, ruined bool
	id              uint64
}

func (w *world) mayLoseData(m *machine) bool {
	return !w.healed && w.history.present(m) &&
		!slices.ContainsFunc(w.machines, func(other *machine) bool { return other != m && other.suspect && w.mayShareGroup(m, other) })
}

// mayShareGroup is true of any two machines while replicas move, or may yet.
func (w *world) mayShareGroup(a, b *machine) bool {
	moves := func(f fault) bool { return f.name == nodeJoins || f.name == nodeIsDrained }
	dir := w.history.dir.Directory
	return w.repairAfter != 0 || slices.ContainsFunc(w.faults, moves) ||
		slices.ContainsFunc(dir.Placements, (*wire.Placement).Moving) || len(directory.Plan(dir, nil)) > 0 ||
		slices.ContainsFunc(a.groups(), func(group uint32) bool { return slices.Contains(b.groups(), group) })
}

func (m *machine) copyDisk() *backup { return &backup{m.disk.Clone(), m.spoiled, m.ruined, m.storedID} }

func (m *machine) takeBackup() { m.backup = m.copyDisk() }

// wipe and restore are for a machine on which no process runs.
func (m *machine) wipe() {
	m.w.tracef(m, "has an empty disk")
	m.w.count("disk: wiped")
	m.disk.Wipe()
	m.suspect, m.spoiled, m.ruined, m.storedID = true, false, false, 0
}

func (m *machine) restore() {
	m.w.tracef(m, "has an old disk")
	m.w.count("disk: rolled back")
	m.disk.Restore(m.backup.disk)
	m.suspect, m.spoiled, m.ruined, m.storedID = true, m.backup.spoiled, m.backup.ruined, m.backup.id
}

func (m *machine) corrupt() {
	m.w.tracef(m, "has a corrupted disk")
	m.w.count("disk: corrupted")
	m.disk.Corrupt(m.w.Rand)
	m.ruined = true
	m.noteDamage()
}

func (a *actor) wipeDisk(m *machine) {
	if a.mayLoseData(m) {
		anyEnd(m)
		m.wipe()
		a.forAWhile(m.start)
	}
}

func (a *actor) rollDiskBack(m *machine) {
	if m.backup == nil || a.chance(0.7) {
		m.takeBackup()
		a.sleep(a.between(0, pick(a.dice, 50*ms, 1000*ms)))
	}
	if a.mayLoseData(m) {
		anyEnd(m)
		m.restore()
		a.forAWhile(m.start)
	}
}

func (a *actor) corruptDisk(m *machine) {
	if !a.mayLoseData(m) {
		return
	}
	for range 1 + a.IntN(3) {
		m.corrupt()
	}
	if a.chance(0.6) {
		anyEnd(m)
		a.forAWhile(m.start)
	}
}

// stageFalseMajority lets writes land on a bare majority. Then one of it loses them, and meets
// those that never had them while the rest are away. Chance alone seldom gets all that in order.
func (a *actor) stageFalseMajority(*machine) {
	group := a.anyGroup()
	holders := a.holders(group)
	a.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
	half := len(holders) / 2
	ignorant, forgetful, knowing := holders[:half], holders[half], holders[half+1:]

	forgetful.takeBackup()
	d := a.between(100*ms, 1200*ms)
	a.mendAfter(d, a.part(ignorant...))
	if a.sleep(d); !a.mayLoseData(forgetful) {
		return
	}
	anyEnd(forgetful)
	pick(a.dice, forgetful.wipe, forgetful.restore, forgetful.restore)()
	// If the knowing stay a little, the forgetful hears from them and is left with a floor.
	a.mendAfter(pick(a.dice, 0, a.between(0, 200*ms)), func() {
		if !a.healed {
			a.mendAfter(a.between(500*ms, 2000*ms), a.part(knowing...))
		}
	})
	forgetful.start()
}
