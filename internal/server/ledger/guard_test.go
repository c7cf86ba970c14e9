package ledger_test

import (
	"bytes"
	"maps"
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/core"
	"intentledger/internal/server/ledger/taskstore"
)

// Each command of a careless trip first runs to its end and is taken back, at any stage of a Save.
func TestACommandThatIsTakenBackLeavesNoTrace(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		tuning := []*ledger.Tuning{nil, eager, sleepy}[seed%3]
		steady, faulty := newScript(newReplica(t, nil)), newScript(newReplica(t, tuning))
		var feeds [2][]byte
		steady.env.Batch, faulty.env.Batch = func(string) *[]byte { return &feeds[0] }, func(string) *[]byte { return &feeds[1] }
		guard, g := ledger.Guard{Caught: func(ledger.Key, error) {}}, newLooseTrip(seed)
		for n := range 250 {
			line, saves, nowMs := g.next(n), n%3 != 0, faulty.nowMs
			if saves {
				faulty.Save(faulty.store)
			}
			if n%2 == 0 {
				faulty.store.land()
			}
			doomed := *faulty
			doomed.tokens, doomed.ids, doomed.views = maps.Clone(faulty.tokens), maps.Clone(faulty.ids), maps.Clone(faulty.views)
			if guard.Try(faulty.Task, func() { doomed.play("%s", line); panic(&core.Violation{}) }) == nil {
				t.Fatal("the fault was not caught")
			}
			if faulty.nowMs = nowMs; saves {
				faulty.store.land()
				faulty.Saved()
			}
			want := steady.play("%s", line)
			if got := faulty.play("%s", line); got != want || !bytes.Equal(feeds[0], feeds[1]) {
				t.Fatalf("seed %d: %s is answered %q, not %q, or the feed is another", seed, line, got, want)
			}
			if g.hear(n, line, want, steady); n%7 == 0 {
				faulty.reopen()
			}
			if steady.Digest() != faulty.Digest() {
				t.Fatalf("seed %d: after %s the state is another", seed, line)
			}
		}
	}
}

func swapUnderWay(t *testing.T, tuning *ledger.Tuning) *script {
	s := newScript(newReplica(t, tuning))
	s.lastAnswer("begin book a; claim book/1 H hotel; commit book/1 H finish; begin change a; claim change/1 N hotel request=other swaps=H")
	s.reopen()
	return s
}

func TestWithoutAGuardAViolationPanics(t *testing.T) {
	t.Parallel()
	s := swapUnderWay(t, nil)
	defer func() {
		if _, ok := recover().(*core.Violation); !ok {
			t.Error("two effects are committed in one slot")
		}
	}()
	s.CommitCarelessly(s.tokens["N"], s.nowMs)
}

func TestAGuardRefusesAViolationAndListsItsTaskOnce(t *testing.T) {
	t.Parallel()
	for _, tuning := range []*ledger.Tuning{nil, eager} {
		s, caught := swapUnderWay(t, tuning), 0
		guard := ledger.Guard{Caught: func(ledger.Key, error) { caught++ }}
		for _, isFirst := range []bool{true, false} {
			outcome := guard.Run(s.Task, command(t, &v1.GetTaskRequest{Task: key.Name}), s.nowMs, func() ledger.Outcome { return s.CommitCarelessly(s.tokens["N"], s.nowMs) })
			if verdict(outcome.Result) != "CONFLICT" || outcome.Changed != isFirst {
				t.Errorf("the outcome is %+v", outcome)
			}
		}
		s.heard.take()
		s.reopen()
		if listed := s.play("listed"); listed != "listed: [H COMMITTED contradicted] [N CLAIMED]" || caught != 2 {
			t.Errorf("after %d faults, %s", caught, listed)
		}
		if answer := s.play("commit change/1 N"); !strings.HasPrefix(answer, "ok [N COMMITTED") {
			t.Errorf("a sound commit is then answered %s", answer)
		}
	}
}

func TestAReportAtWhichTheRulesCrashIsRecordedAndListed(t *testing.T) {
	t.Parallel()
	s := newScript(newReplica(t, nil))
	s.lastAnswer("begin book a; claim book/1 H hotel; commit book/1 H finish")
	guard := ledger.Guard{Caught: func(ledger.Key, error) {}}
	report := command(t, &v1.ReportRequest{Task: key.Name, Token: s.tokens["H"], Outcome: v1.Report_REPORT_ENDED, Receipt: []byte("evt_7")})
	for _, isFirst := range []bool{true, false} {
		outcome := guard.Run(s.Task, report, s.nowMs, func() ledger.Outcome {
			return []ledger.Outcome{s.Apply(report, s.nowMs, true)}[len(report.Namespace)]
		})
		if outcome.Result.GetReport().GetClaim().GetState() != v1.ClaimState_CLAIM_STATE_COMMITTED || outcome.Changed != isFirst {
			t.Errorf("the outcome is %+v", outcome)
		}
	}
	s.heard.take()
	latest := s.events(1000, false)
	text := latest[len(latest)-1].Text
	if listed := s.play("listed"); listed != "listed: [H COMMITTED contradicted]" || !strings.Contains(text, "REPORT_ENDED") || !strings.Contains(text, "evt_7") {
		t.Errorf("%s, and the last event is %q", listed, text)
	}
}

func TestAGuardLeavesACorruptHistoryToThoseWhoMendIt(t *testing.T) {
	t.Parallel()
	r := newReplica(t, nil)
	guard := ledger.Guard{Caught: func(ledger.Key, error) { t.Error("it passes for a bug in the rules") }}
	if taskstore.CatchCorruption(func() error { return guard.Try(r.Task, func() { _ = r.Follow(0, []byte{200, 1, 2}) }) }) == nil {
		t.Error("the corruption is hidden")
	}
}
