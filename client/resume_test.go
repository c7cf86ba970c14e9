package client_test

import (
	"log/slog"
	"testing"

	"intentledger/client"
	"intentledger/internal/tools/localcluster/clustertest"
)

func TestAPauseDoesNotLiftTheDriftGuard(t *testing.T) {
	t.Parallel()
	tr := newTrip(t, client.Options{Addrs: clustertest.Start(t, 1).Addrs()})
	step, dearer, pay := tr.step("book"), tr.a.stay(1, 4), tr.payment(150)
	dearer.Amount, pay.Needs = 150, nil
	died := tr.begin(step)
	room := tr.perform(died, tr.a.stay(1, 4))
	must(tr, died.Release(tr.ctx))

	a := tr.begin(step)
	_, err := a.Perform(tr.ctx, dearer)
	wantErr(tr, err, client.ErrDiffers)
	for range 2 {
		step.Resumes = a.View()
		must(tr, a.Release(tr.ctx))
		a = tr.begin(step)
	}
	_, err = a.Perform(tr.ctx, pay)
	wantErr(tr, err, client.ErrDrift)
	equal(tr, "charges", tr.b.called(), 0)

	_, err = a.Keep(tr.ctx, room.Token)
	must(tr, err)
	tr.perform(a, pay)
	must(tr, a.Finish(tr.ctx, nil))
}

func TestAPauseDoesNotMakeAMissedCancelGood(t *testing.T) {
	t.Parallel()
	tr := newTrip(t, client.Options{Addrs: clustertest.Start(t, 1).Addrs()})
	step := tr.step("book")
	step.ByModel, step.Requires = true, []*client.Intent{}
	a := tr.begin(step)
	room := tr.perform(a, tr.a.stay(1, 4))
	_, err := a.Cancel(tr.ctx, "AAAAAAAAAAAAAAAAAAAA")
	wantErr(tr, err, client.ErrNotFound)
	for range 2 {
		step.Resumes = a.View()
		must(tr, a.Release(tr.ctx))
		a = tr.begin(step)
	}
	err = a.Finish(tr.ctx, nil)
	wantErr(tr, err, client.ErrUnmet)

	_, err = a.Keep(tr.ctx, room.Token)
	must(tr, err)
	must(tr, a.Finish(tr.ctx, nil))
}

func TestAWorkerWaitsForItsProviderToBeSet(t *testing.T) {
	t.Parallel()
	addrs := clustertest.Start(t, 1).Addrs()
	tr, warnings := newTrip(t, client.Options{Addrs: addrs}), make(lines, 8)
	late := tr.a.provider()
	late.Name += "-late"
	serve(t, connectTo(t, client.Options{Addrs: addrs, Log: slog.New(slog.NewTextHandler(warnings, nil))}), late)
	<-warnings
	must(tr, tr.client.SetProvider(tr.ctx, late))

	room := tr.a.stay(1, 4)
	room.Provider = late.Name
	a := tr.begin(tr.step("book"))
	_, err := a.Cancel(tr.ctx, tr.perform(a, room).Token)
	must(tr, err)
}

// lines takes a log's lines.
type lines chan string

func (l lines) Write(line []byte) (int, error) {
	l <- string(line)
	return len(line), nil
}
