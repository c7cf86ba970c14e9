package ledger_test

import (
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
)

// An observer whose answer is lost sends its import again.
func TestARepeatOfAnObservedImportGetsTheSameVerdict(t *testing.T) {
	r := newReplica(t, nil)
	r.must(&v1.SetTaskRequest{Task: key.Name, Budgets: map[string]int64{"trip": 1000}})
	r.must(&v1.FinishRequest{Attempt: r.begin("done", "a").Attempt})
	for _, c := range []struct{ letter, step, kind, want string }{
		{"A", "book", "room", "granted"},
		{"B", "book", "room", "repeat"},
		{"C", "book", "car", "over_budget"},
		{"D", "done", "room", "finished"},
		{"E", "done", "flight", "finished"},
	} {
		for send := range 2 {
			call := &v1.ImportRequest{
				Task: key.Name, Step: c.step, Token: strings.Repeat(c.letter, 20), Intent: &v1.Intent{Kind: c.kind}, Provider: "p",
				Budget: "trip", Amount: 900, ClaimedAmount: new(int64(300)), Observed: true,
			}
			if got := r.Apply(command(t, call), r.nowMs, true); got.Verdict != c.want || got.Result.GetError() != nil {
				t.Errorf("send %d of %s is %q, with %v; want %s", send, c.letter, got.Verdict, got.Result.GetError(), c.want)
			}
		}
	}
}
