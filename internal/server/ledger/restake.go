package ledger

import (
	"math"
	"slices"

	"intentledger/internal/server/ledger/requests"
)

// Stakes take any fall in a claim's amount off its latest period, which is right only for a refund. A release or a lapse frees
// the period of its hold, and an addition that fails frees its own:
//
//	                          Monday  Tuesday
//	hold 1,000, capture 300    1,000
//	add 600                    1,000      600
//	release 700                  300      600

// A portion is what is left of the money that one part has added to its sale.
type portion struct {
	part   *claim
	amount int64
}

// restake is the part of completeMove that works a sale's stakes out anew from its parts.
func (t rulebook) restake(c *claim, next *status) {
	if next.state != committed || !requests.IsFollowUp(c.purpose()) || len(c.stakes().limits()) == 0 {
		return
	}
	moved := *c
	moved.status = *next
	portions := portionsOf(t.partsOf(&moved))
	if portions == nil {
		return
	}
	var list stakes
	for _, name := range c.stakes().limits() {
		layers := layersOf(portions, name)
		if len(layers) == 0 { // It counts nothing, and later parts must still have it.
			layers = stakes{{quarterOf(name, t.bornMs+c.claimedMs), next.amount}}
		}
		list = append(list, layers...)
	}
	if c.stakes().exclusive() {
		list = append(list, c.stakes()[len(c.stakes())-1])
	}
	counted := func(list stakes) []Ask {
		return slices.DeleteFunc(list.counts(0, next.amount), func(ask Ask) bool { return ask.Amount == 0 })
	}
	if !slices.EqualFunc(counted(list), counted(c.stakes()), Ask.equals) {
		next.editDetails(func(d *details) { d.stakes = &list })
	}
}

// portionsOf is nil unless each follow-up is stated. A hold's captures are of the first portion, and refunds come off the last.
func portionsOf(parts []*claim) []portion {
	portions := []portion{{parts[0], parts[0].totals().paid}}
	for _, part := range parts[1:] {
		switch moved := moveOf(part.purpose(), part.details().own); {
		case part.purpose() == unstated:
			return nil
		case part.failed():
		case part.purpose() == purposeCapture:
			portions[0].amount = signedPlus(portions[0].amount, moved)
		case moved > 0:
			portions = append(portions, portion{part, moved})
		default:
			for i := len(portions) - 1; i > 0; i-- {
				back := min(portions[i].amount, -moved)
				portions[i].amount, moved = portions[i].amount-back, moved+back
			}
			portions[0].amount = signedPlus(portions[0].amount, moved)
		}
	}
	portions[0].amount = plus(max(portions[0].amount, 0), parts[len(parts)-1].totals().held)
	return portions
}

// layersOf returns a sale's stakes at a limit.
func layersOf(portions []portion, name string) stakes {
	above := portions[0].amount
	list := portions[0].part.stakesAtGrant().below(name, max(above, 1))
	for _, p := range portions[1:] {
		if own := p.part.stakesAtGrant().below(name, math.MaxInt64); len(own) > 0 && p.amount > 0 {
			list = append(list, stake{own[len(own)-1].Place, above})
		}
		above = plus(above, p.amount)
	}
	return list
}
