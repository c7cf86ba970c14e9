package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/directory"
	"intentledger/internal/server/wire"
)

// A step is a moment of a move, as the Configs in one replica's log show it.
type step func(*wire.Report) bool

func learning(r *wire.Report) bool { return len(r.Config.GetLearners()) > 0 }
func joining(r *wire.Report) bool {
	return slices.ContainsFunc(r.Pending, func(c *wire.Config) bool { return len(c.Outgoing) > 0 })
}
func joint(r *wire.Report) bool { return len(r.Config.GetOutgoing()) > 0 }
func switched(r *wire.Report) bool {
	return r.Config.GetPlan() > 1 && !r.Config.Settled && !learning(r) && !joint(r)
}

// awaitStep returns once the replica on one of some machines has stored a step.
func (r *rewind) awaitStep(reached step, group uint32, machines ...*machine) {
	shows := func(v *view) bool { return v.Group() == group && reached(v.Report(0)) }
	for end := r.now + 10*time.Second; r.now < end; r.sleep(ms) {
		if slices.ContainsFunc(machines, func(m *machine) bool { return slices.ContainsFunc(m.process.views, shows) }) {
			r.sleep(10 * ms)
			return
		}
	}
	r.fail("scenario", "the move never reached that step")
}

func (r *rewind) copyAll(machines ...*machine) {
	r.sleep(2 * time.Second) // Every node stores its copy of the directory.
	for _, m := range machines {
		m.takeBackup()
	}
}

func (r *rewind) recoverUnaided() {
	r.putBack(nil)
	r.awaitHoldUnaided()
	r.recoverAndChange()
}

// beginMove empties all nodes but as many as a group needs, and starts to move all that one of those holds to another.
func (r *rewind) beginMove() (leaver, joiner *machine) {
	for _, m := range r.machines[r.replicas:] {
		scene{r.actor}.drainWholly(m)
	}
	leaver, joiner = r.machines[0], r.machines[r.replicas]
	r.sleep(2 * time.Second)
	r.insist(drainCommand(joiner, true))
	r.insist(drainCommand(leaver, false))
	return leaver, joiner
}

// The disks are copied at a step of a move. One that holds nothing is copied later, and has the newest directory.
func TestCopiesFromAnyStepOfAMoveNeedNoVouch(t *testing.T) {
	for name, reached := range map[string]step{"learning": learning, "joining": joining, "joint": joint, "switched": switched} {
		for end, movesBack := range map[string]bool{"ends": false, "is undone": true} {
			t.Run(name+", and the move "+end, func(t *testing.T) {
				play(t, set(5, 3, 1), func(s scene) {
					s.afterwards(func(r *rewind) {
						leaver, joiner := r.beginMove()
						r.awaitStep(reached, uint32(r.IntN(2)), r.machines...)
						for _, m := range r.machines {
							m.takeBackup()
						}
						scene{r.actor}.drainWholly(leaver)
						r.insist(drainCommand(leaver, true))
						if movesBack {
							scene{r.actor}.drainWholly(joiner)
						}
						r.copyAll(r.machines[4])
						r.recoverUnaided()
					})
				})
			})
		}
	}
}

func TestAGroupGoesOnFromALearnersCopy(t *testing.T) {
	for _, replicas := range []int{1, 3} {
		t.Run(sprintf("%d replicas", replicas), func(t *testing.T) {
			play(t, set(replicas+1, replicas, 1), func(s scene) {
				s.afterwards(func(r *rewind) {
					_, joiner := r.beginMove()
					r.drops = func(from, _ *machine, m *wire.GroupMessage) bool { // So it never becomes a voter.
						return from == joiner && pb.MessageType(m.GetRaft().GetType()) == pb.MsgAppResp && !m.GetRaft().Reject
					}
					r.copyAll(joiner)
					r.drops = nil
					r.putBackAlone(joiner)
					r.awaitHoldUnaided()
					r.recoverAndChange()
				})
			})
		})
	}
}

// With one replica, a group that has moved and come back is whole on two copies, and each is a sole voter.
func TestOfTwoSoleVotersOnlyOneServes(t *testing.T) {
	for name, midway := range map[string]bool{"the older is listed": false, "both are listed": true} {
		t.Run(name, func(t *testing.T) {
			play(t, set(3, 1, 1), func(s scene) {
				s.afterwards(func(r *rewind) {
					s, first := scene{r.actor}, r.holders(1)[0]
					bystander := r.others(first)[1] // It holds nothing, and has the newest copy of the directory.
					s.drainWholly(bystander)
					r.copyAll(r.machines...)
					s.drainWholly(first)
					second := r.holders(1)[0]
					r.insist(drainCommand(first, true))
					r.copyAll(second)
					r.drops = func(_, _ *machine, m *wire.GroupMessage) bool { return midway && m.Group == 1 }
					r.insist(drainCommand(second, false))
					r.copyAll(bystander)
					r.drops = nil
					r.recoverUnaided()
				})
			})
		})
	}
}

// copyAmidMoveAndRemove copies the leaver of a sole replica, its joiner or both at a step of the directory's move. It then removes one
// of the two, and returns that. The directory cannot take the node back before it has elected, and may need it to elect.
func (r *rewind) copyAmidMoveAndRemove(reached step, copied, removed string) *machine {
	s, movers := scene{r.actor}, map[string]*machine{}
	for _, m := range r.machines[1:] {
		s.drainWholly(m)
	}
	r.copyAll(r.machines...)
	movers["leaver"], movers["joiner"] = r.beginMove()
	r.awaitStep(reached, directory.Group, r.machines...)
	for role := range strings.SplitSeq(copied, " and ") {
		movers[role].takeBackup()
	}
	r.insist(drainCommand(r.machines[2], true))
	s.drainWholly(movers["leaver"])
	s.drainWholly(movers["joiner"])
	r.removeWholly(movers[removed])
	r.copyAll(r.machines[3]) // It holds nothing, and knows of the removal.
	return movers[removed]
}

func TestADirectoryThatWasMovingFromOrToARemovedNodeElects(t *testing.T) {
	for name, reached := range map[string]step{"learning": learning, "joining": joining, "joint": joint, "switched": switched} {
		for _, removed := range []string{"leaver", "joiner"} {
			for _, copied := range []string{"leaver", "joiner", "leaver and joiner"} {
				t.Run(sprintf("%s, with the %s copied and the %s removed", name, copied, removed), func(t *testing.T) {
					play(t, set(4, 1, 1), func(s scene) {
						s.afterwards(func(r *rewind) {
							r.copyAmidMoveAndRemove(reached, copied, removed)
							r.recoverUnaided()
						})
					})
				})
			}
		}
	}
}

// The absent node's copy may be one entry further, and a sole voter. To go on without it could make two directories.
func TestADirectoryThatWasMovingToAnAbsentNodeWaitsForIt(t *testing.T) {
	play(t, set(4, 1, 1), func(s scene) {
		s.afterwards(func(r *rewind) {
			absent := r.copyAmidMoveAndRemove(joint, "leaver", "joiner")
			r.spawn("onlooker", func(a *actor) {
				for a.sleep(time.Second); absent.process == nil; a.sleep(500 * ms) {
					status := a.try(pick(a.dice, a.others(absent)...), statusCommand(), patience).GetStatus()
					scene{a}.expect(absent.process != nil || !status.GetDirectory().GetServing(), "the directory serves without %v", absent)
				}
			})
			r.putBack([]*machine{absent})
			r.awaitHoldUnaided()
			r.recoverAndChange()
		})
	})
}
