package client_test

import (
	"context"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
)

func TestWhatANodeOfTheLastReleaseWouldIgnoreIsRefused(t *testing.T) {
	t.Parallel()
	old := fakeCluster(t, func(_ int, _ context.Context, op *v1.Op) *v1.Result {
		if op.GetClaim() != nil {
			t.Errorf("it was sent %v", op)
		}
		return &v1.Result{Response: &v1.Result_Begin{Begin: &v1.BeginResponse{Attempt: &v1.Attempt{Task: "t", Step: "s", Epoch: 1}}}}
	}, "r0")
	c, refund := connectTo(t, client.Options{Addrs: []string{old[0].addr}}), newHotel("bank").stay(3, 6)
	refund.Purpose, refund.Key = client.Refund, "return-1"
	_, err := c.Perform(t.Context(), client.Step{Task: "t", Name: "s"}, refund)
	wantErr(t, err, client.ErrInvalid)
	_, err = c.Begin(t.Context(), client.Step{Task: "t", Name: "s", Input: []byte("a message")})
	wantErr(t, err, client.ErrInvalid)
}
