package sim

import (
	"slices"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/wire"
)

// copyAmidDrains copies each disk while some node is drained, so most of a group's voters may have no replica in their copies.
func (r *rewind) copyAmidDrains() {
	order := slices.Clone(r.machines)
	r.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	copied := map[uint32]bool{}
	for _, m := range order {
		drained := pick(r.dice, r.machines...)
		scene{r.actor}.drainWholly(drained)
		r.sleep(2 * time.Second)
		m.takeBackup()
		for _, v := range m.process.views {
			if v.InGoodStanding() {
				copied[v.Group()] = true
			}
		}
		r.insist(drainCommand(drained, true))
		r.sleep(3 * time.Second)
	}
	if len(copied) < int(r.history.dir.Groups()) {
		r.copyAmidDrains() // Some group was on none of the copies.
	}
}

// awaitHoldUnaided demands that every group serves, and every partition is held, with no vouch.
func (r *rewind) awaitHoldUnaided() {
	unheld := func(p *v1.PartitionStatus) bool { return p.Hold != v1.HoldState_HOLD_STATE_HELD }
	scene{r.actor}.within(40*time.Second, "every group serves, and is held", func() bool {
		status := r.try(r.anyServer(), statusCommand(), 3*patience).GetStatus()
		return status.GetServing() && status.Directory.Serving && !slices.ContainsFunc(status.Partitions, unheld)
	})
}

func TestCopiesFromBetweenDrainsNeedNoVouch(t *testing.T) {
	t.Parallel()
	seeds := []uint64{117} // A search first finds an old membership of the directory.
	for seed := range 5 * *takes {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		take(t, seed, set(4+int(seed%2), 3, 2), func(s scene) {
			s.afterwards(func(r *rewind) {
				r.copyAmidDrains()
				// One node finds the directory only after the others have, and have closed the replicas that it does not need.
				slow, until := pick(r.dice, r.machines...), r.now+5*time.Second
				r.drops = func(from, _ *machine, m *wire.GroupMessage) bool {
					return from == slow && r.now < until && m.Group == directory.Group && m.GetAsk() != nil
				}
				r.putBack(nil)
				r.awaitHoldUnaided()
				r.recoverAndChange()
			})
		})
	}
}

func TestRestoredReplicasDoNotWaitForANodeThatWasRemovedSince(t *testing.T) {
	play(t, set(5, 3, 1), func(s scene) {
		s.afterwards(func(r *rewind) {
			s, gone := scene{r.actor}, r.holders(1)[0]
			for _, m := range r.machines {
				m.takeBackup()
			}
			before := r.holders(1)
			s.drainWholly(gone)
			r.insist(removeCommand(gone))
			r.sleep(2 * time.Second)
			r.others(append(before, r.holders(1)...)...)[0].takeBackup() // It knows of the removal, and never held the partition.
			r.putBack(nil)
			r.awaitHoldUnaided()
			r.recoverAndChange()
		})
	})
}
