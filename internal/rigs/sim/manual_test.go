package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/node"
	"intentledger/internal/server/wire"
)

// These scenes hold the ledger to single sentences of the manual.

func TestFiveReplicasServeThroughARebootBesideADeadNode(t *testing.T) {
	play(t, set(5, 5, 1), func(s scene) {
		trip := s.tripIn(1)
		token := s.book(trip)
		gone := pick(s.dice, s.machines...)
		rebooted := pick(s.dice, s.others(gone)...)
		gone.cutPower()
		rebooted.cutPower()
		rebooted.start()
		s.recovers(2*time.Second, 1, s.others(gone, rebooted)...)
		s.lists(trip, token, s.book(trip))
	})
}

// The followers' disks hang, so they confirm the leader's reads and store none of its entries.
func TestABackupIsGivenNoWriteThatIsNotCommitted(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		s.book(s.tripIn(1))
		leader, b, c := s.trio()
		ask := func(request *wire.Backup) *wire.BackupReply {
			request.Partition = 1
			return s.try(leader, &wire.Command{Kind: &wire.Command_Backup{Backup: request}}, 60*ms).GetBackup()
		}
		readLog := func(after *v1.LogPosition) *v1.ReadLogResponse {
			return ask(&wire.Backup{Kind: &wire.Backup_Log{Log: &v1.ReadLogRequest{After: after}}}).GetLog()
		}
		applied := leader.process.view(1).Applied()
		from, task := &v1.LogPosition{Index: applied.Index, Term: applied.Term}, s.unique("unsure")
		copied := func() bool {
			pages := slices.Concat(wire.Encode(readLog(from)), wire.Encode(ask(&wire.Backup{Kind: &wire.Backup_Tasks{Tasks: &v1.ReadTasksRequest{}}})))
			return bytes.Contains(pages, []byte(task))
		}
		each([]*machine{b, c}, func(m *machine) { m.hang(node.LogLane) })
		s.post(leader, s.command(&v1.SetTaskRequest{Task: task, Gate: v1.Gate_GATE_STEP}), time.Second, func(*v1.Result) {})
		s.sleep(30 * ms)
		s.expect(!copied(), "a backup is given a write that only the leader has")
		each([]*machine{b, c}, func(m *machine) { m.unhang(node.LogLane) })
		s.within(time.Second, "a backup is given the committed write", copied)
	})
}

func TestAGrantSaysWhetherASearchCouldVoidIt(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		g := s.begin(s.tripIn(1), "s", time.Minute)
		for i, p := range s.providers {
			_, result := s.tryClaim(g, p.settings.Name, night(int64(i)))
			want := p.settings.LateCallBoundMs != nil && !p.settings.NeedsToken
			s.expect(result.GetClaim().GetSearched() == want, "at %v the grant is %v", p.settings, result)
			s.do(&v1.FailRequest{Attempt: g.attempt, Token: result.GetClaim().Claim.Token, Declined: true})
		}
		s.do(&v1.FinishRequest{Attempt: g.attempt})
		g.gone = true
	})
}
