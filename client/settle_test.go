package client_test

import (
	"testing"

	"intentledger/client"
	"intentledger/internal/tools/localcluster/clustertest"
)

func TestAnotherFeeThanTheOneOnRecordIsAConflict(t *testing.T) {
	t.Parallel()
	tr := newTrip(t, client.Options{Addrs: clustertest.Start(t, 1).Addrs()})
	room := tr.alone("book", tr.a.stay(1, 4))
	_, err := tr.begin(tr.step("undo")).Cancel(tr.ctx, room.Token)
	must(tr, err)
	settle := func(fee *int64) error {
		_, err := tr.client.Settle(tr.ctx, tr.task, room.Token, client.Finding{Outcome: client.Cancelled, Amount: fee}, "the invoice")
		return err
	}
	none, first, other := int64(0), int64(25), int64(40)
	for _, fee := range []*int64{nil, &none, &first, &first, nil} {
		must(tr, settle(fee))
	}
	wantErr(tr, settle(&none), client.ErrConflict)
	wantErr(tr, settle(&other), client.ErrConflict)
}

func TestKeptIsAConflictIfItIsIgnoredAsARepeat(t *testing.T) {
	t.Parallel()
	tr := newTrip(t, client.Options{Addrs: clustertest.Start(t, 1).Addrs()})
	tr.alone("book", tr.a.stay(1, 4))
	charge := tr.alone("pay", tr.pricedPayment())
	move := func(hotel string) {
		step, room := tr.step(hotel), tr.dearerRoom()
		step.LeaveUnfounded, room.Request = true, []byte(hotel)
		a := tr.begin(step)
		tr.perform(a, room)
		must(tr, a.Finish(tr.ctx, nil))
	}
	keep := func(note string) error {
		_, err := tr.client.Settle(tr.ctx, tr.task, charge.Token, client.Finding{Outcome: client.Kept}, note)
		return err
	}
	move("Station")
	must(tr, keep("goodwill"))
	must(tr, keep("goodwill"))
	move("Quay")
	wantErr(tr, keep("goodwill"), client.ErrConflict)
	must(tr, keep("goodwill again"))
	equal(tr, "listed", len(tr.open()), 0)
}
