//go:build known

package client_test

import (
	"context"
	"testing"

	"intentledger/client"
	"intentledger/internal/tools/localcluster/clustertest"
)

func TestKnownGT6ARetryWithNoRequestIsHandedAnotherHotel(t *testing.T) {
	tr := newTrip(t, client.Options{Addrs: clustertest.Start(t, 1).Addrs()})
	room := func(hotel string) client.Effect {
		stay := tr.a.stay(3, 6)
		stay.Call = func(ctx context.Context, g *client.Grant) ([]byte, error) {
			_, err := tr.a.book(ctx, g)
			return []byte(hotel), err
		}
		return stay
	}
	tr.perform(tr.begin(tr.step("hotel")), room("Harbour"))
	if done, err := tr.begin(tr.step("hotel")).Perform(tr.ctx, room("Station")); err == nil && string(done.Receipt) != "Station" {
		t.Fatalf("the call for the Station is told %s", done.Receipt)
	}
}
