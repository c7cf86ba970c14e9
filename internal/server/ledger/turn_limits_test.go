package ledger_test

import (
	"bytes"
	"fmt"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/turns"
)

func mailAndCar(a *v1.Attempt, number int) *v1.OpenTurnRequest {
	r := &v1.OpenTurnRequest{Attempt: a, RequestId: fmt.Sprint(number)}
	for _, kind := range []string{"mail", "car"} {
		r.Calls = append(r.Calls, &v1.TurnCall{Id: kind, Claim: &v1.ClaimRequest{Intent: &v1.Intent{Kind: kind}, Provider: "p"}})
	}
	return r
}

func TestAnAttemptForgetsItsEndedTurnsAndBoundsTheOthers(t *testing.T) {
	t.Parallel()
	r := newReplica(t, nil)
	a := r.begin("s", "a").Attempt
	waiting := r.must(mailAndCar(a, 0)).GetOpenTurn().Turn
	for i := 1; i <= 3*turns.MaxOpenTurns; i++ {
		turn := r.must(mailAndCar(a, i)).GetOpenTurn().Turn
		r.must(&v1.EndTurnCallRequest{Attempt: a, Call: &v1.TurnRef{Turn: turn, Call: "mail"}, End: v1.TurnCallEnd_TURN_CALL_END_FAILED})
		r.flush()
	}
	if r.Footprint() > 200<<10 {
		t.Errorf("ended turns stay in memory: %d bytes", r.Footprint())
	}
	r.reopen()
	car := &v1.ClaimRequest{Attempt: a, ClaimId: "c", Intent: &v1.Intent{Kind: "car"}, Provider: "p", Turn: &v1.TurnRef{Turn: waiting, Call: "car"}}
	if refusal := r.run(car).GetError().GetRefusal(); len(refusal.GetAhead()) != 1 {
		t.Errorf("the oldest turn is still under way, but its second call is answered %v", refusal)
	}
	for i := range turns.MaxOpenTurns - 1 {
		r.must(mailAndCar(a, -1-i))
	}
	if answer := verdict(r.run(car)); answer != "UNRESOLVED" {
		t.Errorf("with as many turns under way as there may be, the oldest one's call is %s", answer)
	}
	r.must(mailAndCar(a, -turns.MaxOpenTurns))
	if answer := verdict(r.run(car)); answer != "WITHHELD" {
		t.Errorf("with one more, it is %s", answer)
	}
}

func TestAStepForgetsItsOldestPauses(t *testing.T) {
	t.Parallel()
	for _, limit := range []struct {
		kept int
		memo []byte
	}{{turns.MaxPausedTurns, nil}, {turns.MaxPausedBytes/len(largest) - 1, largest}} {
		r := newReplica(t, nil)
		a := r.begin("s", "a").Attempt
		var ids []string
		for i := range limit.kept + 2 {
			ids = append(ids, r.must(&v1.PauseTurnRequest{Attempt: a, Key: fmt.Sprint(i), Memo: limit.memo}).GetPauseTurn().Turn)
		}
		r.must(&v1.ReleaseRequest{Attempt: a})
		r.reopen()
		forgotten := r.run(&v1.BeginRequest{Task: key.Name, Step: "s", AttemptId: "b", Approval: ids[1]})
		paused := r.must(&v1.BeginRequest{Task: key.Name, Step: "s", AttemptId: "c", Approval: ids[2]}).GetBegin().Paused
		if verdict(forgotten) != "STALE" || len(paused) != limit.kept || paused[0].Id != ids[2] || !bytes.Equal(paused[0].Memo, limit.memo) {
			t.Errorf("%d pauses are kept, not %d, and an older one is %s", len(paused), limit.kept, verdict(forgotten))
		}
	}
}

func TestOneTasksApprovalIsNotAnothers(t *testing.T) {
	t.Parallel()
	pause := func(task *ledger.Task) string {
		name := task.Key().Name
		task.Apply(command(t, &v1.BeginRequest{Task: name, Step: "s", AttemptId: "a"}), 1, true)
		return task.Apply(command(t, &v1.PauseTurnRequest{Attempt: &v1.Attempt{Task: name, Step: "s", Epoch: 1}, Key: "k"}), 1, true).Result.GetPauseTurn().Turn
	}
	env := &ledger.Env{}
	own, other := ledger.New(env, key), ledger.New(env, ledger.Key{Name: "twin"})
	pause(own)
	begin := &v1.BeginRequest{Task: key.Name, Step: "s", AttemptId: "b", Takeover: true, Approval: pause(other)}
	if result := own.Apply(command(t, begin), 1, true).Result; verdict(result) != "STALE" {
		t.Errorf("the approval of a task with the very same history is answered %v", result)
	}
}

func TestTurnsAreErasedWithTheirTask(t *testing.T) {
	t.Parallel()
	r := newReplica(t, eager)
	secret := []byte("the memo of a pause")
	isStored := func() (found bool) {
		r.flush()
		r.env.Store.Scan([]byte{0}, []byte{0xff}, func(_, value []byte) bool {
			found = bytes.Contains(value, secret)
			return !found
		})
		return found
	}
	r.must(&v1.PauseTurnRequest{Attempt: r.begin("s", "a").Attempt, Key: "k", Memo: secret})
	if !isStored() {
		t.Fatal("the memo was never stored")
	}
	r.must(&v1.CloseTaskRequest{Task: key.Name, Note: "over", RetentionMs: 1})
	r.nowMs += 10
	r.must(upkeep)
	if !r.Shrunk() || isStored() {
		t.Errorf("the task has shrunk: %v; its memo is still stored: %v", r.Shrunk(), isStored())
	}
}
