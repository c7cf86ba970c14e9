package sim

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/wire"
)

func TestRandomRecoveriesThatTakeTheDirectoryBack(t *testing.T) {
	t.Parallel()
	for seed := range *takes {
		for nodes := 4; nodes <= 7; nodes++ {
			take(t, seed, set(nodes, 3, 3), func(s scene) { s.epilogue = (*actor).rewindDirectory })
		}
	}
}

// drainWholly returns once the machine is listed for no group, and has erased all that it had.
func (s scene) drainWholly(m *machine) {
	s.insist(drainCommand(m, false))
	s.within(30*time.Second, "the node is empty", func() bool { return len(m.groups()) == 0 && len(m.process.views) == 0 })
}

// afterwards runs a recovery's story once the audit is over, since the history cannot follow it.
func (s scene) afterwards(story func(*rewind)) {
	s.epilogue = func(a *actor) {
		r := newRewind(a)
		story(r)
		r.judge()
	}
}

func (r *rewind) recoverAndChange() {
	r.awaitHold()
	r.resume()
	r.revokeKey()
	r.lengthenBound()
}

func TestChangesFromBeforeAndAfterARecoveryAllHold(t *testing.T) {
	play(t, set(6, 3, 4), func(s scene) {
		s.afterwards(func(r *rewind) {
			far := r.others(r.holders(directory.Group)...)
			r.copyInTurn(r.holders(directory.Group), func() {
				for range 5 {
					r.revokeKey()
					r.lengthenBound()
				}
				scene{r.actor}.drainWholly(far[0])
			})
			r.putBack(nil)
			r.recoverAndChange()
			r.insist(drainCommand(far[1], false))
		})
	})
}

func TestACopyThatTurnsUpAfterARecoveryIsMerged(t *testing.T) {
	play(t, set(4, 3, 1), func(s scene) {
		s.afterwards(func(r *rewind) {
			late := r.others(r.holders(directory.Group)...)[0]
			r.copyInTurn(r.holders(directory.Group), func() {
				r.revokeKey()
				r.lengthenBound()
			})
			late.retired = true
			r.putBack(nil)
			r.awaitHold()
			r.resume()
			r.revokeKey()
			late.retired, late.restored = false, true
			late.start()
		})
	})
}

// The front door judges keys on the node's copy once a read of the directory has succeeded.
func TestANodeWithARivalCopyPassesNoReadUntilTheyAreMerged(t *testing.T) {
	play(t, set(4, 3, 1), func(s scene) {
		s.afterwards(func(r *rewind) {
			late := r.others(r.holders(directory.Group)...)[0]
			r.copyInTurn(r.holders(directory.Group), r.lengthenBound)
			late.retired = true
			r.putBack(nil)
			r.awaitHold()
			r.resume()
			r.revokeKey()
			r.drops = func(_, _ *machine, m *wire.GroupMessage) bool { // The directory can be read, and cannot merge.
				return m.Group == directory.Group && len(m.GetRaft().GetEntries()) > 0
			}
			late.retired, late.restored = false, true
			late.start()
			for end := r.now + 500*ms; r.now < end; r.sleep(5 * ms) {
				read := r.try(late, wire.ReadDirectoryCommand(), 100*ms).GetDirectory()
				if read != nil && !directory.Includes(late.process.dir.Directory, read.Version) {
					r.fail(checkDurable, "%v passes a read of version %d, which its own copy lacks", late, read.Version)
				}
			}
			r.drops = nil
		})
	})
}

func TestTheOnlyCopyIsKeptThoughTheDirectorySaysThatItHasMoved(t *testing.T) {
	play(t, set(3, 1, 3), func(s scene) {
		s.afterwards(func(r *rewind) {
			keeper := r.holders(directory.Group)[0]
			source := r.others(keeper)[0]
			group := source.groups()[0]
			task := scene{r.actor}.tripIn(group).task
			r.ask(&v1.SetTaskRequest{Task: task, Budgets: map[string]int64{budgetName: 1}})
			r.written = append(r.written, task)
			for _, m := range r.machines {
				m.takeBackup()
			}
			scene{r.actor}.drainWholly(source)
			r.sleep(time.Second)
			for _, m := range r.others(source, r.holders(group)[0]) {
				m.takeBackup()
			}
			r.putBack(nil)
			r.recoverAndChange()
		})
	})
}

func TestAMemberThatJoinedInALostHistoryStaysOne(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		s.afterwards(func(r *rewind) {
			r.copyInTurn(r.machines, func() {
				r.addMachine(nodeName(0))
				r.sleep(2 * time.Second)
			})
			r.putBack(nil)
			r.recoverAndChange()
			scene{r.actor}.expect(r.readDirectory().Named(nodeName(3)).GetId() == 4, "the directory has forgotten the node")
		})
	})
}

func TestANodeWhoseIdWasGivenAwayJoinsAgain(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		s.afterwards(func(r *rewind) {
			s := scene{r.actor}
			r.copyInTurn(r.machines, func() {
				r.addMachine(nodeName(0))
				r.sleep(2 * time.Second)
				r.revokeKey()
			})
			forgotten := r.machines[3]
			forgotten.retired = true
			r.putBack(nil)
			r.awaitHold()
			r.resume()
			r.addMachine(nodeName(0))
			s.within(10*time.Second, "another node has the id", func() bool { return r.readDirectory().Named(nodeName(4)).GetId() == 4 })
			r.history.dir, forgotten.retired = r.readDirectory(), false
			forgotten.start()
			s.within(10*time.Second, "the node joins again", func() bool { return r.readDirectory().Named(nodeName(3)).GetId() == 5 })
		})
	})
}

func TestANodeThatWasRemovedWhileItWasAwayErasesItsReplicas(t *testing.T) {
	shape := set(4, 3, 2)
	shape.repairAfter = time.Second
	play(t, shape, func(s scene) {
		m := s.holders(directory.Group)[0]
		m.kill()
		s.within(30*time.Second, "the node is removed", func() bool { return s.insist(removeCommand(m)).Result.GetError() == nil })
		m.start()
		s.within(10*time.Second, "it has erased its replicas", func() bool { return len(m.process.store.State.Groups()) == 1 })
	})
}

func TestAVouchLeavesAReplicaAloneThatIsOnlyCatchingUp(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		_, m, _ := s.trio()
		s.drops = func(_, _ *machine, message *wire.GroupMessage) bool { return message.GetPage() != nil }
		m.kill()
		m.wipe()
		m.start()
		s.within(10*time.Second, "it copies both groups", func() bool {
			return len(m.process.views) == 2 && m.process.views[0].Pulling() && m.process.views[1].Pulling()
		})
		term := m.process.view(1).Term()
		risks := s.vouch(m, true)
		s.sleep(time.Second)
		s.expect(len(risks) == 0 && m.process.view(1).Term() == term && !s.model.anyHeld(), "the vouch took effect: %v", risks)
		s.drops = nil
	})
}
