package rules

import (
	"context"
	"errors"

	"intentledger/client"
	"intentledger/client/checks"
)

// EndedByCancel follows a cancellation that has succeeded. It returns checks.ErrEnded if a search now shows that a pending charge has
// been voided, and otherwise nil. Word of its end that came later could be that of a debit which was refunded and then failed.
func (c Checker) EndedByCancel(ctx context.Context, claim *client.Claim) error {
	if !c.Searches || !claim.Pending || claim.Part.GetPurpose() != client.Charge {
		return nil
	}
	if _, _, err := c.search(c.Absent)(ctx, claim); errors.Is(err, checks.ErrEnded) {
		return err
	}
	return nil
}
