package sim

import (
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// recoverWithout puts back the copies of all machines but some, which are down with their own disks. It releases the hold.
func (r *rewind) recoverWithout(away ...*machine) {
	r.sleep(2 * time.Second)
	r.restoring, r.restoredReplies = true, map[*wire.Reply]bool{}
	for _, m := range away {
		m.kill()
	}
	for _, m := range r.others(away...) {
		m.cutPower()
		m.restore()
	}
	for _, m := range r.others(away...) {
		m.restored = true
		m.start()
		m.restored = false
	}
	r.awaitHoldUnaided()
	var stopped []string
	for _, m := range away {
		stopped = append(stopped, m.member.Name)
	}
	for range 5 {
		if r.try(pick(r.dice, r.others(away...)...), releaseCommand(), 3*patience).GetReleaseHold() != nil {
			r.fail(checkDurable, "the hold is released with no word on %v", stopped)
		}
	}
	r.resume(stopped...)
}

// comeBack starts machines, and demands that none of them answers without what was written since the recovery.
func (r *rewind) comeBack(away ...*machine) {
	for _, m := range away {
		m.start()
	}
	for end := r.now + 8*time.Second; r.now < end; r.sleep(5 * ms) {
		m, task := pick(r.dice, away...), pick(r.dice, r.written...)
		got := scene{r.actor}.via(m, 50*ms, &v1.GetTaskRequest{Task: task}).GetGetTask()
		if got != nil && len(got.Budgets) == 0 {
			r.fail(checkDurable, "%v answers from the history that was given up: %v", m, got)
		}
	}
}

func TestNodesThatMissedARecoveryServeNothingOfTheirOwnHistory(t *testing.T) {
	for _, replicas := range []int{1, 3} {
		for name, removes := range map[string]bool{"drained": false, "removed": true} {
			t.Run(sprintf("%d replicas, whose old nodes were %s", replicas, name), func(t *testing.T) {
				play(t, set(2*replicas, replicas, 2), func(s scene) {
					s.afterwards(func(r *rewind) {
						s, old, away := scene{r.actor}, r.machines[:replicas], r.machines[replicas:]
						for _, m := range away {
							s.drainWholly(m)
						}
						r.copyAll(old...)
						for i, m := range old {
							r.insist(drainCommand(away[i], true))
							s.drainWholly(m)
						}
						if removes {
							for _, m := range old {
								r.insist(removeCommand(m))
							}
						}
						r.recoverWithout(away...)
						r.comeBack(away...)
					})
				})
			})
		}
	}
}

// The removed nodes are the restored ones, and their first answers come late.
func TestNodesThatMissedARecoveryWaitForRemovedMembersToo(t *testing.T) {
	play(t, set(2, 1, 2), func(s scene) {
		s.afterwards(func(r *rewind) {
			s, old, away := scene{r.actor}, r.machines[0], r.machines[1]
			s.drainWholly(away)
			r.copyAll(old)
			r.insist(drainCommand(away, true))
			s.drainWholly(old)
			r.insist(removeCommand(old))
			r.recoverWithout(away)
			r.after(time.Second, r.cut([]*machine{old}, []*machine{away}))
			r.comeBack(away)
		})
	})
}

func TestADeafVoterDoesNotStopAGroupThatMissedARecovery(t *testing.T) {
	play(t, set(6, 3, 8), func(s scene) {
		s.afterwards(func(r *rewind) {
			s := scene{r.actor}
			r.sleep(5 * time.Second) // until the partitions are spread
			keepers := s.holders(0)
			away, task := s.others(keepers...), s.tripIn(s.groupApartFrom(keepers)).task
			r.copyAll(keepers...)
			r.sleep(2 * time.Second)
			r.restoring, r.restoredReplies = true, map[*wire.Reply]bool{}
			for _, m := range r.machines {
				m.kill()
			}
			for _, m := range keepers {
				m.restore()
				m.restored = true
				m.start()
				m.restored = false
			}
			r.sleep(20 * time.Second)
			mend := r.cut(s.others(away[0]), away[:1])
			for _, m := range away {
				m.start()
			}
			r.sleep(10 * time.Second)
			read := s.via(away[1], 2*time.Second, &v1.GetTaskRequest{Task: task})
			s.expect(read.GetGetTask() != nil, "the two others answer %v", read)
			mend()
			r.sleep(20 * time.Second)
			r.resume()
		})
	})
}

// The directory lists the node that was away, so only the group's other holder can show that it has gone on.
func TestAJoinerThatMissedARecoveryDoesNotFinishItsMoveAlone(t *testing.T) {
	play(t, set(2, 1, 1), func(s scene) {
		s.afterwards(func(r *rewind) {
			leaver, joiner := r.beginMove()
			r.drops = func(from, _ *machine, m *wire.GroupMessage) bool { // So it stays a learner.
				return from == joiner && pb.MessageType(m.GetRaft().GetType()) == pb.MsgAppResp && !m.GetRaft().Reject
			}
			r.copyAll(leaver)
			r.drops = nil
			scene{r.actor}.drainWholly(leaver)
			r.recoverWithout(joiner)
			heardAt := r.now + 3*time.Second
			r.drops = func(_, _ *machine, m *wire.GroupMessage) bool {
				return r.now < heardAt && m.Group == 1 && m.GetRaft() != nil
			}
			r.comeBack(joiner)
		})
	})
}

func TestARestartedNodeServesThoughAMemberNeverAnswers(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		dark := pick(s.dice, s.machines...)
		dark.cutPower()
		for _, m := range s.others(dark) {
			m.kill()
		}
		for _, m := range s.others(dark) {
			m.start()
		}
		s.recovers(3*time.Second, 1, s.others(dark)...)
	})
}

func TestARestartLeavesAloneAnEmptyNodeAtARemovedMembersAddress(t *testing.T) {
	play(t, set(4, 3, 1), func(s scene) {
		freed := pick(s.dice, s.machines...)
		s.remove(freed)
		freed.kill()
		s.sleep(10 * time.Second) // until nobody has anything left to tell it
		freed.join = []string{freed.member.PeerAddr}
		freed.wipe()
		freed.start()
		s.restart(pick(s.dice, s.others(freed)...))
		s.sleep(3 * time.Second)
		warnings := s.try(freed, statusCommand(), time.Second).GetStatus().GetWarnings()
		s.expect(len(warnings) == 1 && strings.Contains(warnings[0], "waits for `intentledger init`"), "the empty node says %q", warnings)
	})
}

// The group has moved since the older copy. Its node is restarted, without the flag, while it waits for the newer one.
func TestASoleVoterThatRestartsAmidARecoveryStillWaits(t *testing.T) {
	play(t, set(2, 1, 1), func(s scene) {
		s.afterwards(func(r *rewind) {
			s, older, newer := scene{r.actor}, r.machines[0], r.machines[1]
			s.drainWholly(newer)
			r.copyAll(older)
			r.insist(drainCommand(newer, true))
			s.drainWholly(older)
			r.resume()
			r.copyAll(newer)
			r.restoring, r.restoredReplies = true, map[*wire.Reply]bool{}
			for _, m := range r.machines {
				m.cutPower()
				m.restore()
			}
			older.restored = true
			older.start()
			r.sleep(time.Second)
			older.kill()
			older.restored = false
			r.after(10*time.Second, func() {
				newer.restored = true
				newer.start()
				newer.restored = false
			})
			r.comeBack(older)
			r.awaitHoldUnaided()
			r.recoverAndChange()
		})
	})
}
