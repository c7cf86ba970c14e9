package upgrade

import (
	"crypto/rand"
	"slices"
	"strings"

	v1 "intentledger/api/intentledger/v1"
)

const provider = "waiter"

// A tip is a task with one claim that is over its budget, which only the next release grants.
type tip struct{ task, token string }

func (n *node) begin(task, step string) *v1.Attempt {
	n.t.Helper()
	begun, err := call(n, n.api.Ledger.Begin, &v1.BeginRequest{Task: task, Step: step, AttemptId: rand.Text(), LeaseMs: 600_000, Takeover: true})
	must(n.t, err)
	return begun.Attempt
}

func (n *node) claimTip(task string) (*v1.Attempt, *v1.ClaimResponse, error) {
	n.t.Helper()
	attempt := n.begin(task, "pay")
	claimed, err := call(n, n.api.Ledger.Claim, &v1.ClaimRequest{
		Attempt: attempt, ClaimId: "tip", Intent: &v1.Intent{Kind: "tip"}, Provider: provider, Budget: "card", Amount: 11,
	})
	return attempt, claimed, err
}

// tryTip pays a tip in a new task, and returns false if the task's leader refuses it.
func (n *node) tryTip() (tip, bool) {
	n.t.Helper()
	task := "dinner-" + rand.Text()
	_, err := call(n, n.api.Ledger.SetTask, &v1.SetTaskRequest{Task: task, Budgets: map[string]int64{"card": 10}})
	must(n.t, err)
	attempt, claimed, err := n.claimTip(task)
	if err != nil && strings.Contains(err.Error(), "OVER_BUDGET") {
		return tip{}, false
	}
	must(n.t, err)
	_, err = call(n, n.api.Ledger.Commit, &v1.CommitRequest{Attempt: attempt, Token: claimed.Claim.Token})
	must(n.t, err)
	return tip{task, claimed.Claim.Token}, true
}

// payTips goes on until some tips are committed and some refused, so leaders of both releases have ruled.
func (n *node) payTips() []tip {
	n.t.Helper()
	const each = 8
	var paid []tip
	refused := 0
	until(n.t, "leaders of both releases have ruled on tips", func() bool {
		tip, granted := n.tryTip()
		if granted {
			paid = append(paid, tip)
		} else {
			refused++
		}
		return len(paid) >= each && refused >= each
	})
	return paid
}

// wantTips checks that each tip is on record and charged, and that a retry is handed it.
func (n *node) wantTips(tips []tip) {
	n.t.Helper()
	for _, tip := range tips {
		list, err := call(n, n.api.Ledger.ListEffects, &v1.ListEffectsRequest{Task: tip.task})
		must(n.t, err)
		task, err := call(n, n.api.Ledger.GetTask, &v1.GetTaskRequest{Task: tip.task})
		must(n.t, err)
		if len(list.Effects) != 1 || list.Effects[0].Claim.Token != tip.token || task.Budgets[0].Spent != 11 {
			n.t.Fatalf("%v was committed, and %s reads it as %v and %v", tip, n.Name, list, task)
		}
		_, retry, err := n.claimTip(tip.task)
		if err != nil || retry.Granted || retry.Claim.Token != tip.token {
			n.t.Fatalf("%s answers a retry of %v with %v, %v", n.Name, tip, retry, err)
		}
	}
}

// flag sends the next release's new operation.
func (n *node) flag(tip tip) error {
	n.t.Helper()
	_, err := call(n, n.api.Ledger.Resolve, &v1.ResolveRequest{Attempt: n.begin(tip.task, "review"), Token: tip.token, Resolution: resolutionFlag})
	return err
}

func (n *node) flagged(tip tip) bool {
	n.t.Helper()
	history, err := call(n, n.api.Review.GetHistory, &v1.GetHistoryRequest{Task: tip.task})
	must(n.t, err)
	return slices.ContainsFunc(history.Events, func(e *v1.Event) bool { return e.Text == "flagged "+tip.token })
}

// wantFlagsRefused checks that the node knows the new operation, and says why it may not be used yet.
func (n *node) wantFlagsRefused(tips []tip) {
	n.t.Helper()
	for _, tip := range tips {
		if err := n.flag(tip); err == nil || !refusedByLevel.MatchString(err.Error()) {
			n.t.Fatalf("%s answers the new operation with %v, want %s", n.Name, err, refusedByLevel)
		}
	}
}

func (n *node) wantFlagged(tips []tip, want bool) {
	n.t.Helper()
	for _, tip := range tips {
		if n.flagged(tip) != want {
			n.t.Fatalf("%s says of %v that flagged is %t", n.Name, tip, !want)
		}
	}
}
