package ledger_test

import (
	"fmt"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
)

// A wide task has so many effects, and no piece of a command may look at more than mostInAPiece claims and facts.
const wideEffects, mostInAPiece = 20_000, 8000

// inSmallPieces returns a request's answer, and how many claims it has looked at in all.
func inSmallPieces(t *testing.T, r *replica, request any) (result *v1.Result, visits int) {
	t.Helper()
	r.Describe() // A node loads the task beforehand, off its loop.
	began := r.env.Visits()
	before := began
	result = applyInPieces(t, r, request, func() {
		if looked := r.env.Visits() - before; looked > mostInAPiece {
			t.Fatalf("one piece of %v looked at %d claims", request, looked)
		}
		before = r.env.Visits()
	})
	return result, before - began
}

func TestAMissedDeadlineReadsAWideTasksHoldsOnceAndInPieces(t *testing.T) {
	t.Parallel()
	s := newScript(newReplica(t, nil))
	for i := range wideEffects {
		s.play("begin s%d a", i)
		s.play("claim s%d/1 H%[1]d payment subject=%[1]d for=hold amount=100", i)
		s.play("commit s%d/1 H%[1]d finish", i)
	}
	s.play("set requires=payment within=1000")
	s.nowMs += 1000
	s.reopen()
	expectListed := func(after string, want bool) {
		t.Helper()
		visits := 0
		for done := false; !done; done = !s.Stalled() {
			_, looked := inSmallPieces(t, s.replica, upkeep)
			visits += looked
		}
		if task := s.getTask(); len(task.Overdue) > 0 != want || len(task.Open) > 0 != want || visits > 20*wideEffects {
			t.Fatalf("after %s, %v is overdue and %d effects are listed, and upkeep looked at %d claims", after, task.Overdue, len(task.Open), visits)
		}
	}
	expectListed("the deadline", true)

	s.reopen() // As at a new leader.
	getTask := &v1.Op{Request: &v1.Op_GetTask{GetTask: &v1.GetTaskRequest{Task: key.Name}}}
	if s.Describe(); s.SearchAhead(getTask) {
		t.Error("a read has searched the whole task at once")
	}
	inSmallPieces(t, s.replica, &v1.BeginRequest{Task: key.Name, Step: "pay", AttemptId: "a"})
	before := s.env.Visits()
	s.play("claim pay/1 C payment subject=5000 for=capture amount=100")
	s.play("commit pay/1 C finish")
	if looked := s.env.Visits() - before; looked > mostInAPiece {
		t.Errorf("a capture looked at %d claims", looked)
	}
	expectListed("a capture", false)
	s.play("report C ENDED")
	expectListed("the capture's failure", true)
}

func TestADeadlineSeesAGapOpenAndClose(t *testing.T) {
	t.Parallel()
	for _, tuning := range []*ledger.Tuning{nil, eager} {
		s := newScript(newReplica(t, tuning))
		stay := &v1.Intent{Kind: "room", Span: &v1.Span{From: 0, To: 4}}
		s.must(&v1.SetTaskRequest{Task: key.Name, Deadline: &v1.Deadline{WithinMs: 1000, Requires: []*v1.Intent{stay}}})
		s.play("upkeep later=1000")
		book := func(name string, from, to int) []string {
			claim := fmt.Sprintf("claim %s/1 %[1]s room subject=%[1]s span=%d:%d", name, from, to)
			return []string{"begin " + name + " a", claim, fmt.Sprintf("commit %s/1 %[1]s finish", name)}
		}
		for _, then := range []struct {
			lines   []string
			overdue bool
		}{
			{book("C", 3, 4), true},
			{book("A", 0, 1), true},
			{book("B", 1, 3), false},
			{book("D", 2, 4), false},
			{[]string{"report C ENDED"}, false},
			{[]string{"report B ENDED"}, true},
			{book("E", -50, 2), false},
			{[]string{"report A ENDED"}, false},
			{[]string{"report D ENDED"}, true},
		} {
			for _, line := range then.lines {
				s.play("%s", line)
			}
			if s.flush(); len(s.getTask().Overdue) > 0 != then.overdue {
				t.Fatalf("after %q, this is overdue: %v", then.lines, s.getTask().Overdue)
			}
		}
	}
}

func TestALongStepsRedeliveryReadsItsEffectsOnceAndInPieces(t *testing.T) {
	t.Parallel()
	r := newReplica(t, nil)
	var tokens []string
	for _, step := range []string{"first", "again"} {
		a := r.begin(step, "a").Attempt
		for i := range wideEffects {
			if answer := r.must(guestClaim(a, "mail", i)).GetClaim(); answer.Granted {
				tokens = append(tokens, answer.Claim.Token)
				r.must(&v1.CommitRequest{Attempt: a, Token: answer.Claim.Token})
			}
		}
		r.must(&v1.FinishRequest{Attempt: a})
	}
	r.reopen()
	redelivery := &v1.BeginRequest{Task: key.Name, Step: "again", AttemptId: "b"}
	end := func(i int) {
		r.must(&v1.ReportRequest{Task: key.Name, Token: tokens[i], Outcome: v1.Report_REPORT_ENDED})
	}
	expectUndone := func(want int, mostVisits int) {
		t.Helper()
		result, visits := inSmallPieces(t, r, redelivery)
		if got := len(result.GetError().GetRefusal().GetClaims()); got != want || result.GetBegin().GetDone() != (want == 0) || visits > mostVisits {
			t.Fatalf("%d effects are undone, want %d; it looked at %d claims", got, want, visits)
		}
	}
	expectUndone(0, 2*wideEffects)
	expectUndone(0, mostInAPiece)
	end(wideEffects - 1)
	expectUndone(1, mostInAPiece)

	r.reopen()
	if !r.Apply(command(t, redelivery), r.nowMs, true).Unfinished {
		t.Fatal("the search has ended at once")
	}
	end(0) // The search has passed it.
	expectUndone(2, 2*wideEffects)
}

// stepThatWasHandedMany leaves the step "again" unfinished, and returns the token of its last effect too.
func stepThatWasHandedMany(t *testing.T) (r *replica, last string) {
	r = newReplica(t, nil)
	first := r.begin("first", "a").Attempt
	for i := range wideEffects {
		r.must(&v1.CommitRequest{Attempt: first, Token: r.must(guestClaim(first, "mail", i)).GetClaim().Claim.Token})
	}
	r.must(&v1.FinishRequest{Attempt: first})
	again := r.begin("again", "a").Attempt
	for i := range wideEffects {
		last = r.must(guestClaim(again, "mail", i)).GetClaim().Claim.Token
	}
	r.must(&v1.ReleaseRequest{Attempt: again})
	return r, last
}

func TestTheRetryOfAStepThatWasHandedManyEffectsReadsThemInPieces(t *testing.T) {
	t.Parallel()
	r, last := stepThatWasHandedMany(t)
	retry, _ := inSmallPieces(t, r, &v1.BeginRequest{Task: key.Name, Step: "again", AttemptId: "b"})
	r.must(&v1.FinishRequest{Attempt: retry.GetBegin().GetAttempt()})

	r.must(&v1.ReportRequest{Task: key.Name, Token: last, Outcome: v1.Report_REPORT_ENDED})
	if result, _ := inSmallPieces(t, r, &v1.BeginRequest{Task: key.Name, Step: "again", AttemptId: "c"}); verdict(result) != "UNDONE" {
		t.Errorf("the retry counts on an effect that has ended, and its redelivery is answered %s", verdict(result))
	}
}
