package sim

import (
	"errors"
	"maps"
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

// putBackAlone starts every node with --restored: one on its copy, and the others on empty folders.
func (r *rewind) putBackAlone(kept *machine) {
	r.restoring, r.restoredReplies = true, map[*wire.Reply]bool{}
	for _, m := range r.machines {
		m.cutPower()
	}
	for _, m := range r.machines {
		if m == kept {
			m.restore()
		} else {
			m.wipe()
		}
		m.restored = true
		m.start()
		m.restored = false
	}
}

func TestOneRestoredCopyAndEmptyFoldersNeedNoVouch(t *testing.T) {
	play(t, set(3, 3, 2), func(s scene) {
		s.afterwards(func(r *rewind) {
			r.sleep(time.Second)
			kept := pick(r.dice, r.machines...)
			kept.takeBackup()
			r.putBackAlone(kept)
			r.awaitHoldUnaided()
			r.recoverAndChange()
		})
	})
}

// removeWholly returns once every member has stored the removal.
func (r *rewind) removeWholly(m *machine) {
	scene{r.actor}.drainWholly(m)
	r.insist(removeCommand(m))
	r.sleep(2 * time.Second)
}

func TestARestoredCopyGoesOnWithoutAMajorityThatWasRemovedSince(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		t.Run(sprintf("%d replicas", replicas), func(t *testing.T) {
			play(t, set(2*replicas, replicas, 1), func(s scene) {
				s.afterwards(func(r *rewind) {
					before := r.holders(uint32(r.IntN(2)))
					informed := r.others(before...)[0] // Its copy knows of the removals, and holds nothing.
					scene{r.actor}.drainWholly(informed)
					r.sleep(2 * time.Second)
					for _, m := range r.machines {
						m.takeBackup()
					}
					r.Shuffle(len(before), func(i, j int) { before[i], before[j] = before[j], before[i] })
					for _, gone := range before[:replicas/2+1] {
						r.removeWholly(gone)
					}
					informed.takeBackup()
					r.putBack(nil)
					r.awaitHoldUnaided()
					r.recoverAndChange()
				})
			})
		})
	}
}

// Its own Config has only itself left, but its group has gone on.
func TestAReplicaThatMissedTheRemovalOfItsFellowsDoesNotLeadAlone(t *testing.T) {
	play(t, set(5, 3, 1), func(s scene) {
		before := s.holders(1)
		away := before[0]
		away.kill()
		for _, gone := range before[1:] {
			s.drainWholly(gone)
			s.insist(removeCommand(gone))
		}
		s.drops = func(_, to *machine, _ *wire.GroupMessage) bool { return to == away }
		away.start()
		for end := s.now + 5*time.Second; s.now < end; s.sleep(50 * ms) {
			for _, v := range away.process.views {
				s.expect(!v.Serving() && len(v.OwedHolds()) == 0, "it goes on alone in group %d", v.Group())
			}
		}
		s.expect(len(away.process.dir.Present()) == 3, "it has not heard of the removals")
		s.drops = nil
	})
}

func TestARemovedNodeWithTheOnlyCopyHandsItOver(t *testing.T) {
	play(t, set(3, 1, 6), func(s scene) {
		s.afterwards(func(r *rewind) {
			gone := pick(r.dice, r.machines...)
			informed := r.others(gone)[0]
			scene{r.actor}.drainWholly(informed)
			r.sleep(2 * time.Second)
			for _, m := range r.machines {
				m.takeBackup()
			}
			r.removeWholly(gone)
			informed.takeBackup()
			r.putBack(nil)
			r.awaitHoldUnaided()
			r.recoverAndChange()
			r.removeWholly(gone)
		})
	})
}

// One voter's copy has the directory. The others' are from after they left it, and their successors' from before they came.
func TestTheDirectoryElectsThoughNoCopyListsMostOfItsVoters(t *testing.T) {
	play(t, set(5, 3, 1), func(s scene) {
		s.afterwards(func(r *rewind) {
			r.sleep(time.Second)
			for _, m := range r.machines {
				m.takeBackup()
			}
			left := r.holders(directory.Group)[1:]
			for _, m := range left {
				scene{r.actor}.drainWholly(m)
			}
			r.sleep(2 * time.Second)
			for _, m := range left {
				m.takeBackup()
			}
			r.putBack(nil)
			r.awaitHoldUnaided()
			r.recoverAndChange()
		})
	})
}

// No flag is given, and no witness objects: the one copy that is left was only away.
func TestAGroupThatGoesOnWithoutRemovedVotersSkipsTermsAndStaysHeldUntilRebuilt(t *testing.T) {
	play(t, set(6, 3, 1), func(s scene) {
		s.afterwards(func(r *rewind) {
			s, away, successors := scene{r.actor}, r.machines[0], r.machines[3:5] // The last node keeps the newest directory.
			for _, m := range r.machines[3:] {
				s.drainWholly(m)
			}
			r.sleep(2 * time.Second)
			away.kill()
			for i, gone := range r.machines[1:3] {
				r.insist(drainCommand(successors[i], true))
				r.removeWholly(gone)
				gone.kill()
			}
			const lostTerm = 1 << 16 // Far above any that the group has reached.
			r.restoring, r.restoredReplies = true, map[*wire.Reply]bool{}
			for _, m := range successors {
				m.kill()
				m.wipe()
			}
			r.drops = func(_, _ *machine, m *wire.GroupMessage) bool { return m.Group == 1 && m.GetPage() != nil }
			away.start()
			r.sleep(2 * time.Second)
			for _, m := range successors {
				m.start()
			}
			r.awaitHoldUnaided()
			for _, replica := range r.try(away, statusCommand(), 3*patience).GetStatus().GetPartitions()[0].Replicas {
				s.expect(replica.Role != "leader" || replica.Term > lostTerm, "it leads in term %d, which the lost history may have used", replica.Term)
			}
			reply := r.try(away, releaseCommand(), patience)
			s.expect(reply.GetResult().GetError() != nil, "the hold is released while one disk has the partition")
			r.drops = nil
			r.recoverAndChange()
		})
	})
}

func TestAHoldIsNotReleasedBeforeTheDirectoryHasLoggedItsRecovery(t *testing.T) {
	play(t, set(6, 3, 1), func(s scene) {
		s.afterwards(func(r *rewind) {
			s, keepers := scene{r.actor}, r.holders(directory.Group)
			for _, m := range r.others(keepers...) {
				s.drainWholly(m)
			}
			r.copyAll(r.machines...)
			r.drops = func(_, _ *machine, m *wire.GroupMessage) bool { return m.Group == directory.Group }
			r.putBack(nil)
			s.within(40*time.Second, "the hold is listed", func() bool {
				listing := &wire.Command{Kind: &wire.Command_ReleaseHold{ReleaseHold: &v1.ReleaseHoldRequest{}}}
				return len(r.try(keepers[0], listing, patience).GetReleaseHold().GetPartitions()) > 0
			})
			s.expect(r.try(keepers[0], releaseCommand(), 3*patience).GetReleaseHold() == nil, "the hold is released with no recovery")
			r.drops = nil
			r.recoverAndChange()
		})
	})
}

func TestTwoOfFiveAcknowledgeNothingOnceMostVotersAreMembersAgain(t *testing.T) {
	play(t, set(9, 5, 1), func(s scene) {
		s.afterwards(func(r *rewind) {
			s, holders := scene{r.actor}, r.holders(1)
			spares := r.others(holders...)
			for _, m := range spares {
				s.drainWholly(m)
			}
			r.copyAll(r.machines...)
			for i, gone := range holders[2:] {
				r.insist(drainCommand(spares[i], true))
				r.removeWholly(gone)
			}
			r.copyAll(spares[3]) // It keeps the newest directory.
			taken := map[*machine]bool{}
			r.drops = func(_, to *machine, m *wire.GroupMessage) bool { // Only one successor is rebuilt.
				if m.Group != 1 || m.GetPage() == nil {
					return false
				}
				taken[to] = taken[to] || !slices.Contains(slices.Collect(maps.Values(taken)), true)
				return !taken[to]
			}
			r.putBack(nil)
			s.within(90*time.Second, "the hold is released", func() bool { return r.try(holders[0], releaseCommand(), patience).GetReleaseHold() != nil })
			r.sleep(time.Second)
			r.drops = func(from, to *machine, m *wire.GroupMessage) bool {
				return m.Group == 1 && (!slices.Contains(holders[:2], from) || !slices.Contains(holders[:2], to))
			}
			for range 10 {
				r.sleep(time.Second)
				reply := r.try(holders[0], r.command(&v1.GetTaskRequest{Task: "trip"}), patience)
				s.expect(!definite(reply), "two replicas of five answer %v", reply)
			}
			r.drops = nil
			r.resume()
		})
	})
}

// A release up to 0.4.0 lists such a member, and leaves it removed. The placement then fits, so nobody asks again.
func TestARemovedSoleHolderThatAnEarlierReleaseListedServesAgain(t *testing.T) {
	play(t, set(3, 1, 3), func(s scene) {
		s.afterwards(func(r *rewind) {
			keeper := r.holders(directory.Group)[0]
			holder := r.others(keeper)[0]
			group := holder.groups()[0]
			r.resume()
			r.sleep(5 * time.Second) // The directory's state shows all of its log.
			r.restoring, r.restoredReplies = true, map[*wire.Reply]bool{}
			state := keeper.process.store.State.Group(directory.Group)
			d, batch := directory.Get(state), state.NewBatch()
			d.Members[holder.storedID-1].Removed = true
			d.Version++
			directory.Put(batch, d)
			err := errors.Join(state.Write(batch, state.Mark()), keeper.process.store.State.Flush())
			scene{r.actor}.expect(err == nil, "the directory is not stored: %v", err)
			keeper.kill()
			keeper.start()
			scene{r.actor}.within(5*time.Second, "the node has heard of its removal", func() bool { return holder.process.dir.Version >= d.Version })
			r.lengthenBound() // Any entry will do.
			scene{r.actor}.recovers(10*time.Second, group, keeper)
		})
	})
}
