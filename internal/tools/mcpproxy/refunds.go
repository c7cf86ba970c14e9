package mcpproxy

import (
	"cmp"
	"fmt"

	"intentledger/client"
)

// refundLeftOut is empty unless a payment may take an earlier refund back. The model's amount goes out as it is,
// so the ledger cannot take the refund off, as it does for an SDK.
func (c *call) refundLeftOut(g *client.Grant) (advice string) {
	if !c.tool.Pays() || c.effect.Purpose == client.Hold {
		return ""
	}
	own := c.refundsOfOwnSale(g)
	refunded := max(g.Refunded-own, c.refundsOfEndedSales())
	if refunded == 0 {
		return ""
	}
	bookings := g.Needs
	if c.paysForAll() && len(bookings) == 0 {
		bookings = c.standingFor()
	}
	_, due, err := client.TotalOfNeeds(client.Basis{Needs: bookings, Refunded: refunded})
	isNet := c.effect.Amount == due
	if c.effect.Purpose == client.Capture {
		isNet = c.effect.Amount <= due-c.target.Part.GetPaid()-own
	}
	if isNet && err == nil {
		return ""
	}
	return fmt.Sprintf("the customer was refunded %d (in the currency's smallest unit) of an earlier payment, and this amount may take that back. "+
		"Unless that refund was for something which is no longer booked, take it off the amount, and call again.", refunded)
}

// refundsOfOwnSale is 0 unless the call is a capture. No capture takes those back.
func (c *call) refundsOfOwnSale(g *client.Grant) int64 {
	for _, part := range c.history {
		if c.target != nil && part.Token == original(c.target).Token {
			return max(g.Refunded-part.Refunded, 0)
		}
	}
	return 0
}

// refundsOfEndedSales is for the call's kind and subject. The ledger carries none over from a sale that a proxy has
// cancelled, since it cannot know that another is to follow.
func (c *call) refundsOfEndedSales() (sum int64) {
	intent := c.effect.Intent
	if c.target != nil {
		intent = c.target.Intent
	}
	carried, own := map[string]int64{}, map[string]int64{}
	for _, part := range where(c.history, func(e *client.Claim) bool { return isAbout(e, intent) }) {
		sale := cmp.Or(part.Part.GetSale(), original(part).Token)
		if _, seen := carried[sale]; !seen {
			carried[sale] = part.Refunded
		}
		if isCancelled(part) {
			own[sale] = max(part.Refunded-carried[sale], 0)
		}
	}
	for _, refunded := range own {
		sum += refunded
	}
	return sum
}
