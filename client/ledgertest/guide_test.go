package ledgertest_test

import (
	"context"
	"slices"
	"testing"

	"intentledger/client"
	"intentledger/client/ledgertest"
)

func TestARetryBooksNoSecondHotel(t *testing.T) {
	local := ledgertest.Start(t)
	hotels := local.FakeProvider("hotels")
	agent := func(ctx context.Context, ledger *client.Client, hotel string) error {
		_, err := ledger.Run(ctx, client.Step{Task: "trip-9", Name: "hotel"}, func(ctx context.Context, a *client.Attempt) ([]byte, error) {
			stay, err := a.Perform(ctx, client.Effect{
				Intent: &client.Intent{Kind: "lodging"}, Provider: "hotels", Request: []byte(hotel),
				IfDiffers: client.Keep, Call: hotels.Call(hotel),
			})
			return stay.GetReceipt(), err
		})
		return err
	}

	err := ledgertest.Retry(local, ledgertest.Fault{At: ledgertest.AfterCall}, agent, "Harbour", "Station")
	if got := hotels.Standing(); err != nil || !slices.Equal(got, []string{"Harbour"}) {
		t.Errorf("booked %q, with error %v", got, err)
	}
}
