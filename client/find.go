package client

import (
	"context"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
)

// FindClaim returns one of a task's claims as it is now, without reading the others. It is nil if the
// token leads to none, as that of an import does not.
func (c *Client) FindClaim(ctx context.Context, task, token string) (claim *Claim, err error) {
	err = c.review(ctx, task, func(ctx context.Context, review ledgerv1connect.ReviewClient) error {
		found, err := review.FindClaim(ctx, &v1.FindClaimRequest{Token: token})
		if found.GetClaim().GetTask() == task {
			claim = found.Claim
		}
		return err
	})
	return claim, err
}
