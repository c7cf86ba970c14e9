package client

import (
	"context"
	"fmt"
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

// fetchReceipts fills in the receipts of a claim's earlier parts that the answer had no room for. A function that is
// given only some would undo only those, and say that it has cancelled the effect.
func (c *Client) fetchReceipts(ctx context.Context, claim *Claim) error {
	if !slices.ContainsFunc(claim.Amended, (*v1.Amended).GetReceiptLeftOut) {
		return nil
	}
	log, err := c.Effects(ctx, claim.Task, 0)
	if err != nil {
		return fmt.Errorf("read the receipts of earlier parts: %w", err)
	}
	receipts := map[string][]byte{}
	for _, entry := range log {
		receipts[entry.Claim.Token] = entry.Claim.Receipt
	}
	for _, part := range claim.Amended {
		if !part.ReceiptLeftOut {
			continue
		}
		if len(receipts[part.Token]) == 0 {
			return fmt.Errorf("the task's effects lack the receipt of %s", part.Token)
		}
		part.Receipt, part.ReceiptLeftOut = receipts[part.Token], false
	}
	return nil
}
