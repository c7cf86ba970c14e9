package ledgertest_test

import (
	"context"
	"strings"
	"testing"

	"intentledger/client"
	"intentledger/client/ledgertest"
)

func TestARetryIsBriefedOnItsPredecessorAlone(t *testing.T) {
	t.Parallel()
	local := ledgertest.Start(t)
	hotels := local.FakeProvider("hotels")
	briefings := map[string]string{}
	err := ledgertest.Retry(local, ledgertest.Fault{At: ledgertest.AfterCommit}, func(ctx context.Context, c *client.Client, hotel string) error {
		_, err := c.Run(ctx, client.Step{Task: "trip-9", Name: "hotel"}, func(ctx context.Context, a *client.Attempt) ([]byte, error) {
			if _, err := a.Revise(ctx, "hotel", []byte(hotel)); err != nil {
				return nil, err
			}
			briefings[hotel] = a.Briefing()
			_, err := a.Perform(ctx, room("hotels", hotels, "lodging", hotel))
			return nil, err
		})
		return err
	}, "Harbour", "Station")
	expect(t, hotels, err, nil, "Harbour")
	if briefings["Harbour"] != "" {
		t.Errorf("the first attempt was told %q", briefings["Harbour"])
	}
	for _, want := range []string{"- <data>hotel</data>: <data>Harbour</data>\nThese stand.", "<data>lodging</data> at <data>hotels</data>, token "} {
		if !strings.Contains(briefings["Station"], want) {
			t.Errorf("the retry was told %q, which lacks %q", briefings["Station"], want)
		}
	}
}
