package ledger_test

import (
	"slices"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

// startsLog is an AccountListener.
type startsLog struct {
	positionLog
	starts []*wire.PeriodStart
}

func (l *startsLog) PeriodsBegan(_, _ string, starts []*wire.PeriodStart) {
	l.starts = append(l.starts, starts...)
}

func TestACopyOfAnAccountsSettingsHasTheStartsOfItsPeriods(t *testing.T) {
	settings, starts := ledger.SettingsTask(key.Namespace, "card"), []*wire.PeriodStart{{Number: 7, UnixMs: 700}, {Number: 8, UnixMs: 800}}
	var heard [2]startsLog
	var tasks [2]*ledger.Task
	for i := range tasks {
		env := newReplica(t, nil).env
		env.Accounts.Listener, tasks[i] = &heard[i], ledger.New(env, settings)
	}
	first, standby := tasks[0], tasks[1]
	for _, review := range []*wire.Review{
		{Kind: &wire.Review_SetAccount{SetAccount: &v1.SetAccountRequest{Name: "card", Limit: 1000}}},
		{Kind: &wire.Review_Upkeep{Upkeep: "card"}, Starts: starts},
		{Kind: &wire.Review_SetAccount{SetAccount: &v1.SetAccountRequest{Name: "card", Limit: 500, Version: 1}}},
	} {
		if failure := first.Apply(wire.ForReview(key.Namespace, review), 1, true).Result.GetError(); failure != nil {
			t.Fatal(failure)
		}
	}
	if err := standby.Follow(0, first.Export(0)); err != nil {
		t.Fatal(err)
	}
	for i, task := range tasks {
		if changes := task.LimitChanges(); !slices.EqualFunc(heard[i].starts, starts, (*wire.PeriodStart).EqualVT) || len(changes) != 2 {
			t.Errorf("copy %d has the starts %v, and the changes %v", i, heard[i].starts, changes)
		}
	}
}
