package sim

import (
	"slices"
	"time"

	"intentledger/internal/server/node"
	diskroom "intentledger/internal/server/room"
)

// In these seeds, disks have a size, and fill together or alone.
const firstSeedWithFullDisks = 33_000_000_000

// From this one of them on, little may wait for a node's log.
const firstSeedWithSmallBacklog = 33_500_000_000

func hasFullDisks(seed uint64) bool { return seed/1e9 == firstSeedWithFullDisks/1e9 }

const diskReserve = 32 << 10

func (s *shape) shapeForFullDisks(seed uint64) {
	fillUp := func(victims func(*world, *machine) []*machine) func(*actor, *machine) {
		return func(a *actor, aimed *machine) {
			free, lasts := pick[int64](a.dice, 0, diskReserve/8, diskReserve*3/4, diskReserve*5/4), a.between(time.Second, 6*time.Second)
			for _, m := range victims(a.world, aimed) {
				a.mendAfter(lasts, m.leaveRoom(free))
			}
		}
	}
	faults := []fault{{"all disks fill together", fillUp(all)}, {"some disks fill", fillUp((*world).some)}}
	s.faults = append(s.faults, slices.Repeat(faults, 1+len(s.faults)/8)...)
	if seed >= firstSeedWithSmallBacklog {
		s.backlogBytes = 4 << 10 // So replicas drop appends beside any slow write.
	}
}

// leaveRoom fills the rest of a disk with something else. The node's own files then use up what is free, or give room
// back. With none left its writes wait, as package storage has them do on a real disk.
func (m *machine) leaveRoom(free int64) (mend func()) {
	if m.space.Reserve > 0 {
		return func() {}
	}
	size, mended := m.disk.Used()+free, false
	setSpace := func(s diskroom.Space) {
		for _, which := range []node.Lane{node.LogLane, node.StateLane} {
			switch {
			case s.Refused && !m.space.Refused:
				m.w.count("disk: a lane waits for room")
				m.hang(which)
			case !s.Refused && m.space.Refused:
				m.unhang(which)
			}
		}
		m.space = s
	}
	var look func()
	look = func() {
		if !mended {
			free := max(size-m.disk.Used(), 0)
			setSpace(diskroom.Space{Free: free, Reserve: diskReserve, Refused: free == 0})
			m.w.after(50*ms, look)
		}
	}
	look()
	return func() {
		mended = true
		setSpace(diskroom.Space{})
	}
}
