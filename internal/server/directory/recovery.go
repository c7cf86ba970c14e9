package directory

import (
	"slices"
	"time"

	"intentledger/internal/server/replica/members"
	"intentledger/internal/server/wire"
)

// The directory's group can go back in time, when an operator restores its disks or vouches for them.
// Nodes then hold copies, and partitions hold plans, from a history that the group has lost. So its
// leader logs a recovery before it serves anything else:
//
//  1. It waits to hear from every member, which brings the newest copy to its node.
//  2. It merges that copy into its own state; see merge.go. If changes may still be missing, it suspends the keys.
//  3. It begins a generation. The version and every plan skip to a number that no history has used.
//
// A copy that turns up later is merged in the same way. A group that is not where the result
// says has itself listed again; see relist.

const (
	// awaitCopiesFor is how long a recovery waits for members that do not answer.
	awaitCopiesFor = 5 * time.Second
	// skippedVersions is the least that a generation skips when the clock is of no use.
	skippedVersions = 1 << 20
)

// Includes reports whether d has all the changes that led to a version.
func Includes(d *wire.Directory, version uint64) bool {
	inRun := func(run *wire.Versions) bool { return run.First <= version && version <= run.Last }
	return d.Generation <= version && version <= d.Version || slices.ContainsFunc(d.Merged, inRun)
}

// Honours implements replica.Machine. What a partition answers with a hold, the directory answers with a recovery.
func (m *Machine) Honours(cause uint64) bool { return slices.Contains(m.state.GetCauses(), cause) }

func (m *Machine) newCauses(d *wire.Directory) []uint64 {
	return members.Without(m.replica.OwedHolds(), d.Causes)
}

func (m *Machine) unmergedCopies(d *wire.Directory) []*wire.Directory {
	return slices.DeleteFunc(m.host.Copies(), func(c *wire.Directory) bool { return Includes(d, c.Version) })
}

// wentBack reports whether d may lack changes that were once committed. A leader that has been deposed
// takes its successor's changes for such, and does no harm, since it can commit nothing.
func (m *Machine) wentBack(d *wire.Directory) bool {
	return len(m.newCauses(d)) > 0 || len(m.unmergedCopies(d)) > 0
}

// tickRecovery proposes a recovery once that is due. Any entry will do, since Judge adds it.
func (m *Machine) tickRecovery() {
	if !m.wentBack(m.judged) {
		m.doubtedAt, m.recoveryDue, m.hurried = 0, false, false
		return
	}
	if m.doubtedAt == 0 {
		m.doubtedAt = m.host.Now()
	}
	m.recoveryDue = m.host.Now()-m.doubtedAt > awaitCopiesFor || !m.mayHaveSuccessor() && (m.hurried || m.hasNewestCopy())
	if m.recoveryDue && m.replica.Gathered() == 0 {
		m.propose(&wire.Command{Kind: &wire.Command_Inspect{Inspect: &wire.Inspect{}}})
	}
}

func (m *Machine) hasNewestCopy() bool {
	return len(m.newCauses(m.judged)) == 0 || m.host.CaughtUpSince(m.doubtedAt)
}

// mayHaveSuccessor reports whether a copy says that the directory has since moved to other members.
// If they have it, this replica is about to be given up.
func (m *Machine) mayHaveSuccessor() bool {
	config := m.replica.Config()
	return slices.ContainsFunc(m.unmergedCopies(m.judged), func(c *wire.Directory) bool {
		return c.Placements[Group].Plan > config.Plan && !members.Fits(config, c.Placements[Group])
	})
}

// recover makes the draft the first version of a new generation.
func (m *Machine) recover(d draft) {
	own := m.judged
	d.Causes = append(d.Causes, m.newCauses(own)...)
	d.noteMerged(own)
	for _, c := range m.unmergedCopies(own) {
		d.merge(c, Includes(c, own.Version))
	}
	d.suspendKeysAfterLoss(m.newCauses(own))
	// The directory cannot ask itself to be listed again while no node can find it.
	if p, config := d.Placements[Group], m.replica.Config(); !members.Fits(config, p) {
		relist(d.Directory, members.RelistOf(Group, config, nil, p))
	}
	d.Generation = m.unusedNumber(d.Directory)
	d.Version = d.Generation
	d.renewFeeds()
	for _, p := range d.Placements {
		p.Plan = d.Generation
	}
}

// unusedNumber is the time in microseconds, so it differs when the same disks are put back twice. It
// stays below 2^53, which JavaScript's numbers can hold.
func (m *Machine) unusedNumber(d *wire.Directory) uint64 {
	var highest uint64
	for _, run := range d.Merged {
		highest = max(highest, run.Last)
	}
	for _, p := range d.Placements {
		highest = max(highest, p.Plan)
	}
	if now := uint64(max(m.host.UnixMs(), 0)) * 1000; now > highest {
		return now
	}
	return highest + skippedVersions + m.host.Rand().Uint64N(skippedVersions)
}

// relist places a group on the members that really have it. The planner may then move it again.
func relist(d *wire.Directory, r *wire.Relist) {
	p := d.Placements[r.Group]
	if p.Plan == r.Seen.GetPlan() && p.Settled == r.Seen.GetSettled() {
		d.Placements[r.Group] = members.Relisted(r)
		d.Placements[r.Group].FirstHash, d.Placements[r.Group].Plan = p.FirstHash, max(p.Plan, r.Plan)+1
	}
}

// readmit takes back the removed members that are listed, perhaps by an earlier release, to be drained, unless their names
// or addresses have passed to others. It is only for a cluster of one replica. In any other, a group may already
// have gone on without them; see members.Excused.
func readmit(d *wire.Directory) {
	if len(d.Placements[Group].Target) != 1 {
		return
	}
	for _, p := range d.Placements {
		for _, id := range p.Holders() {
			if m := d.Members[id-1]; m.Removed && CheckNewcomer(d, m) == nil {
				m.Removed, m.Draining = false, true
			}
		}
	}
}
