package ledger_test

import (
	"fmt"
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/requests"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/wire"
)

const dayMs = 86_400_000

// bookOne runs a step of one effect.
func (r *replica) bookOne(step string, intent *v1.Intent, terms *v1.Terms) {
	a := r.begin(step, "a").Attempt
	claim := r.must(&v1.ClaimRequest{Attempt: a, ClaimId: "c", Intent: intent, Provider: "p", Amount: 300, Terms: terms}).GetClaim().Claim
	r.must(&v1.CommitRequest{Attempt: a, Token: claim.Token, Finish: true})
}

func (r *replica) idleAfter(days int64, gaps ...*wire.TimeGap) ledger.Idleness {
	r.flush()
	month := &v1.Retention{PeriodMs: 30 * dayMs, Spans: []*v1.KindUnit{
		{Kind: " Seats", Unit: v1.SpanUnit_SPAN_UNIT_NO_TIME}, {Kind: "meeting", Unit: v1.SpanUnit_SPAN_UNIT_MINUTES},
	}}
	if err := requests.PrepareRetention(month); err != nil {
		r.tb.Fatal(err)
	}
	return ledger.ExamineIdle(r.store, key, month, &wire.SeenTime{NowMs: r.nowMs + days*dayMs, Gaps: gaps})
}

func TestWhenAPeriodOfThirtyDaysClosesATask(t *testing.T) {
	spanned := func(kind string, to func(nowMs int64) int64) func(*replica) {
		return func(r *replica) {
			r.bookOne("s", &v1.Intent{Kind: kind, Span: &v1.Span{From: to(r.nowMs) - 2, To: to(r.nowMs)}}, nil)
		}
	}
	hold := func(r *replica) {
		r.bookOne("s", &v1.Intent{Kind: "payment"}, &v1.Terms{Purpose: v1.Purpose_PURPOSE_HOLD, Currency: "usd"})
	}
	exclusive := func(intent *v1.Intent) func(*replica) {
		return func(r *replica) {
			claim := &v1.ClaimRequest{Attempt: r.begin("s", "a").Attempt, ClaimId: "c", Intent: intent, Provider: "p", Exclusive: true}
			r.env.Accounts.Answer = &ledger.AccountAnswer{Asks: r.Apply(command(r.tb, claim), r.nowMs, true).Asks}
			r.must(&v1.CommitRequest{Attempt: claim.Attempt, Token: r.must(claim).GetClaim().Claim.Token, Finish: true})
		}
	}
	pause := func(r *replica) {
		a := r.begin("s", "a").Attempt
		r.must(&v1.PauseTurnRequest{Attempt: a, Key: "k"})
		r.must(&v1.ReleaseRequest{Attempt: a})
	}
	for name, c := range map[string]struct {
		do     func(*replica)
		dueDay int64             // Or 0,
		never  ledger.IdleRuling // and then why.
	}{
		"a mail":                {do: func(*replica) {}, dueDay: 30},
		"a stay in 100 days":    {do: spanned("lodging", func(now int64) int64 { return now/dayMs + 100 }), dueDay: 130},
		"a meeting in ten days": {do: spanned("meeting", func(now int64) int64 { return (now + 10*dayMs) / 60_000 }), dueDay: 40},
		"seats":                 {do: spanned("seats", func(int64) int64 { return 50_000 }), dueDay: 30},
		"small numbers":         {do: spanned("rows", func(int64) int64 { return 15 }), never: ledger.IdleUnknownSpan},
		"an unstated unit":      {do: spanned("call", func(now int64) int64 { return now / 1000 }), never: ledger.IdleUnknownSpan},
		"a live attempt":        {do: func(r *replica) { r.begin("s", "a") }, never: ledger.IdleBusy},
		"a hold":                {do: hold, never: ledger.IdleBusy},
		"a captured hold": {dueDay: 30, do: func(r *replica) {
			hold(r)
			r.bookOne("t", &v1.Intent{Kind: "payment"}, &v1.Terms{Purpose: v1.Purpose_PURPOSE_CAPTURE})
		}},
		"a question": {do: pause, never: ledger.IdleBusy},
		"a question whose step has finished": {dueDay: 30, do: func(r *replica) {
			pause(r)
			r.must(&v1.FinishRequest{Attempt: r.begin("s", "b").Attempt})
		}},
		"a question whose task is closed": {dueDay: 30, do: func(r *replica) {
			pause(r)
			r.must(&v1.CloseTaskRequest{Task: key.Name})
		}},
		"an exclusive locker": {do: exclusive(&v1.Intent{Kind: "locker", Subject: "7"}), never: ledger.IdleBusy},
		"exclusive seats":     {do: exclusive(&v1.Intent{Kind: "seats", Subject: "LH1", Span: &v1.Span{From: 3, To: 5}}), never: ledger.IdleBusy},
		"a released locker": {dueDay: 30, do: func(r *replica) {
			exclusive(&v1.Intent{Kind: "locker", Subject: "7"})(r)
			r.must(&v1.CloseTaskRequest{Task: key.Name, ReleaseAccounts: true})
		}},
		"a late stay in 100 days that is written off": {dueDay: 130, do: func(r *replica) {
			a, end := r.begin("s", "a").Attempt, r.nowMs/dayMs+100
			stay := &v1.Intent{Kind: "lodging", Span: &v1.Span{From: end - 2, To: end}}
			token := r.must(&v1.ClaimRequest{Attempt: a, ClaimId: "c", Intent: stay, Provider: "p"}).GetClaim().Claim.Token
			r.must(&v1.ReleaseRequest{Attempt: a})
			for i, outcome := range []v1.Outcome{v1.Outcome_OUTCOME_BARRED, v1.Outcome_OUTCOME_EXISTS, v1.Outcome_OUTCOME_KEPT, v1.Outcome_OUTCOME_KEPT} {
				word := settlement(token, outcome)
				word.Finding.Manual, word.Finding.Note = true, fmt.Sprint("call ", i)
				r.must(word)
			}
		}},
		"a deadline to come": {never: ledger.IdleBusy, do: func(r *replica) {
			r.must(&v1.SetTaskRequest{Task: key.Name, Deadline: &v1.Deadline{WithinMs: 90 * dayMs, Requires: []*v1.Intent{{Kind: "payment"}}}})
		}},
		"a close":                  {do: func(r *replica) { r.must(&v1.CloseTaskRequest{Task: key.Name}) }, dueDay: 30},
		"a close with a retention": {do: func(r *replica) { r.must(&v1.CloseTaskRequest{Task: key.Name, RetentionMs: 900 * dayMs}) }, never: ledger.IdleOwnRetention},
	} {
		for _, mails := range []int{1, 1500} { // The second has most of its records in the archive.
			t.Run(fmt.Sprint(name, "/", mails), func(t *testing.T) {
				r := newReplica(t, nil)
				for i := range mails {
					r.bookOne(fmt.Sprint("mail", i), &v1.Intent{Kind: "mail", Subject: fmt.Sprint(i)}, nil)
				}
				if c.do(r); c.dueDay == 0 {
					if got := r.idleAfter(5000); got.Ruling != c.never {
						t.Fatalf("it is %+v, want %v", got, c.never)
					}
					return
				}
				if before, on := r.idleAfter(c.dueDay-1), r.idleAfter(c.dueDay); before.Ruling != ledger.IdleRecent || on.Ruling != ledger.IdleDue {
					t.Fatalf("it is %+v on the day before, and %+v on the day", before, on)
				}
				if got := r.idleAfter(c.dueDay, &wire.TimeGap{FromMs: r.nowMs, ToMs: r.nowMs + 2*dayMs}); got.Ruling != ledger.IdleRecent {
					t.Fatalf("days that no node has seen pass make it %+v", got)
				}
			})
		}
	}
}

func TestAnIdleTaskIsClosedOnlyAsItWasExamined(t *testing.T) {
	r := newReplica(t, nil)
	r.bookOne("s", &v1.Intent{Kind: "mail"}, nil)
	shrinks := func(idle *wire.Idle) bool {
		r.Apply(wire.ForReview(key.Namespace, &wire.Review{Kind: upkeep, Idle: idle}), r.nowMs, true)
		return r.Shrunk()
	}
	stale := r.idleAfter(30).Command
	if r.bookOne("t", &v1.Intent{Kind: "car"}, nil); shrinks(stale) || r.Closed() {
		t.Fatal("it is closed although it has changed since")
	}
	idle := r.idleAfter(30).Command
	if r.env.Held = true; shrinks(idle) {
		t.Fatal("it is closed in a held partition")
	}
	if r.env.Held = false; !shrinks(idle) {
		t.Fatal("it is not closed")
	}
	r.reopen()
	if refusal := r.run(&v1.BeginRequest{Task: key.Name, Step: "s", AttemptId: "late"}).GetError().GetRefusal(); refusal.GetReason() != v1.Reason_REASON_CLOSED {
		t.Errorf("a late retry is answered %v", refusal)
	}
}

func TestATombstoneTakesAtMost64BytesBesidesItsName(t *testing.T) {
	r := newReplica(t, nil)
	r.env.Floor = 1_800_000_000_000_000 // Fences are this large after a restore.
	r.bookOne("s", &v1.Intent{Kind: "mail"}, nil)
	r.nowMs += 300 * dayMs
	cmd := command(t, &v1.CloseTaskRequest{Task: key.Name, RetentionMs: 900 * dayMs, Note: strings.Repeat("why", 50)})
	cmd.Actor = strings.Repeat("nightly-cleanup-", 4)
	r.Apply(cmd, r.nowMs, true)
	r.nowMs += 900 * dayMs
	r.must(upkeep)
	r.flush()
	if record := r.store.Get(taskstore.ChunkKey(key, 0)); !taskstore.IsTombstone(record) || len(record) > 64 {
		t.Errorf("it has %d bytes: %x", len(record), record)
	} else {
		t.Logf("%d bytes", len(record))
	}
}
