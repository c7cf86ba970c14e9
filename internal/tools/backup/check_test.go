package backup

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/facts"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

// begun returns the history of a task in which some steps have begun, and then the facts that finish the last.
func begun(task string, steps ...string) (history, finish facts.Change) {
	t := ledger.New(&ledger.Env{}, ledger.Key{Namespace: "n", Name: task})
	var attempt *v1.Attempt
	for _, step := range steps {
		begin := &v1.BeginRequest{Task: task, Step: step, AttemptId: "a", LeaseMs: 1000}
		attempt = t.Apply(wire.ForOp("n", wire.OpOf(begin)), 1, true).Result.GetBegin().GetAttempt()
	}
	history = facts.Change{Namespace: "n", Task: task, Facts: t.Export(0)}
	t.Apply(wire.ForOp("n", wire.OpOf(&v1.FinishRequest{Attempt: attempt})), 2, true)
	return history, facts.Change{Namespace: "n", Task: task, Offset: endOf(history), Facts: t.Export(endOf(history))}
}

func TestACheckReadsEachHistoryAsARestoreWould(t *testing.T) {
	history, finish := begun("a", "hotel")
	_, foreign := begun("a", "flight", "a step of another length")
	foreign.Offset = finish.Offset
	cut := finish
	cut.Facts = cut.Facts[:len(cut.Facts)-1]
	late := finish
	late.Offset++
	for name, test := range map[string]struct {
		end  facts.Change
		want error
		says string
	}{
		"whole":                    {finish, nil, ""},
		"a gap":                    {late, ErrDamaged, "no file has bytes"},
		"part of a fact":           {cut, ErrDamaged, ""},
		"facts of another history": {foreign, ErrDamaged, ""},
	} {
		f := newFolder(t)
		addFile(t, f, history)
		addFile(t, f, test.end)
		if err := f.Check(t.Context(), &Progress{}); !errors.Is(err, test.want) || !strings.Contains(fmt.Sprint(err), test.says) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestTheTimeStandsStillUntilTheFolderHasPassedItsCheck(t *testing.T) {
	f := newFolder(t)
	before := f.Manifest().Time
	later := before.Add(time.Hour)
	c := &copier{cluster: &cluster{Options: Options{Progress: &Progress{}}}, folder: f, partitions: slices.Clone(f.Manifest().Partitions)}
	must(t, c.noteCatalog(&v1.ReadCatalogResponse{Catalog: &v1.Catalog{}}, later))
	for i := range c.partitions {
		c.partitions[i].Time = later
		c.Progress.Partitions.Add(1)
	}
	if must(t, c.save()); !f.Manifest().Time.Equal(before) {
		t.Fatal("the time moved before the check")
	}
	c.Progress.Checked.Store(true)
	if must(t, c.save()); !f.Manifest().Time.Equal(later) {
		t.Fatal("the time did not move after the check")
	}
}
