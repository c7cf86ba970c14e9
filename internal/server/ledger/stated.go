package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/requests"
)

// A sale is a booking, a charge or a hold, with the calls that follow it up. Each call is a part of the sale. A
// follow-up is stored as an amendment of the part before it, so the last part stands for the whole sale.

const (
	unstated       = v1.Purpose_PURPOSE_UNSPECIFIED
	purposeBook    = v1.Purpose_PURPOSE_BOOK
	purposeCharge  = v1.Purpose_PURPOSE_CHARGE
	purposeHold    = v1.Purpose_PURPOSE_HOLD
	purposeCapture = v1.Purpose_PURPOSE_CAPTURE
	purposeRelease = v1.Purpose_PURPOSE_RELEASE
	purposeAdd     = v1.Purpose_PURPOSE_ADD
	purposeRefund  = v1.Purpose_PURPOSE_REFUND
	purposeCancel  = v1.Purpose_PURPOSE_CANCEL
)

// stated is what a grant keeps of v1.Terms. A claim with no purpose and no currency has none.
type stated struct {
	purpose           v1.Purpose
	releasesRest, net bool
	asked             int64 // The amount of the request, before any refunds were taken off.
	currency, key     string
	refundsFrom       offset   // The earlier sale whose refunds this one carries on.
	alsoFrom          []offset // Any others, if it takes the place of several.
	stakes            *stakes  // Nil unless it has accounts.
}

func (s *stated) code(c *codec, holder offset) {
	codePurpose(c, &s.purpose)
	c.Bool(&s.releasesRest)
	const isNet, hasStakes, merges = 1, 2, 4
	marks := uint8(isNet*count(s.net) | hasStakes*count(s.stakes != nil) | merges*count(s.alsoFrom != nil))
	if c.Byte(&marks); c.Reading {
		s.net = marks&isNet != 0
	}
	if marks&hasStakes != 0 {
		s.stakes = cmp.Or(s.stakes, new(stakes))
		s.stakes.code(c)
	}
	c.Int(&s.asked)
	c.Text(&s.currency)
	c.Text(&s.key)
	c.Ref(&s.refundsFrom, holder)
	if marks&merges != 0 {
		codeOffsets(c, &s.alsoFrom)
	}
}

func codePurpose(c *codec, purpose *v1.Purpose) {
	stored := uint8(*purpose)
	c.Byte(&stored)
	if c.Reading {
		*purpose = v1.Purpose(stored)
	}
}

func (t *terms) purpose() v1.Purpose {
	if t.stated == nil {
		return unstated
	}
	return t.stated.purpose
}

func (t *terms) currency() string {
	if t.stated == nil {
		return ""
	}
	return t.stated.currency
}

// firstPart returns the claim that opened the sale of a part.
func (t *taskState) firstPart(c *claim) *claim {
	if at := t.graph.original(c.at); at != c.at {
		return t.claimAt(at)
	}
	return c
}

// beforeFollowUps returns the part of a sale that has its booking's or its payment's receipt: the last that is no follow-up.
func (t rulebook) beforeFollowUps(c *claim) *claim {
	for requests.IsFollowUp(c.purpose()) {
		c = t.baseOf(c)
	}
	return c
}

// isPayment reports whether a claim is a part of a charge or a hold, and not of a booking.
func (t rulebook) isPayment(c *claim) bool {
	if purpose := t.firstPart(c).purpose(); purpose != unstated {
		return purpose != purposeBook
	}
	return t.looksLikePayment(c)
}

// asksForPayment is isPayment for a request. An addition or a refund may be a booking's, so those go by their kind too.
func asksForPayment(r *v1.ClaimRequest) bool {
	switch r.Terms.GetPurpose() {
	case purposeBook:
		return false
	case purposeCharge, purposeHold, purposeCapture, purposeRelease:
		return true
	}
	return len(r.Needs) > 0 || r.Intent.Kind == paymentKind
}

// onlyHeld reports whether an effect is a hold that has taken no money. It may have an addition although its capture has failed.
func (t rulebook) onlyHeld(effect *claim) bool {
	return effect.totals().paid == 0 && t.uncaptured(effect)
}

// uncaptured reports whether an effect is a hold of which nothing has been captured.
func (t rulebook) uncaptured(effect *claim) bool {
	if effect.stated == nil || t.firstPart(effect).purpose() != purposeHold {
		return false
	}
	for _, part := range t.partsOf(effect) {
		if part.purpose() == purposeCapture && !part.failed() {
			return false
		}
	}
	return true
}

// keepsPlan reports whether a part only moves the money of a payment along. Such a part undoes no step, and leaves nothing
// unfounded. An add does, unless it moves the sale to another slot, or another amount was worked out from the sale's.
func (t rulebook) keepsPlan(c *claim) bool {
	if c.purpose() != purposeAdd {
		return requests.IsFollowUp(c.purpose()) && t.isPayment(c)
	}
	isPriced := func(at offset) bool { return t.claimAt(at).amount != 0 }
	return t.addsInPlace(c) && !slices.ContainsFunc(t.dependentsOfChain(t.baseOf(c)), isPriced)
}

// addsInPlace reports whether a part adds to a payment, and leaves its slot as it is. Such parts have keys, so their order does not matter.
func (t rulebook) addsInPlace(c *claim) bool {
	return c.purpose() == purposeAdd && t.isPayment(c) && c.heldSlot() == t.baseOf(c).heldSlot()
}

// failed reports whether a part was made, and its provider has said since that it ended.
func (s *status) failed() bool { return s.commitSeq != 0 && s.flags.has(flagEnded) }

// statedInWords is like ", to refund 80 usd under the key return-1", or empty.
func (c *claim) statedInWords() string {
	if c.purpose() == unstated {
		return ""
	}
	words := strings.TrimSpace(fmt.Sprintf(", to %s %d %s", requests.PurposeName(c.purpose()), c.details().own, c.currency()))
	if c.stated.key != "" {
		words += " under the key " + c.stated.key
	}
	return words
}

// showPart is nil for a claim that states nothing, until a cancellation of it has failed.
func (t presenter) showPart(c *claim) *v1.Part {
	if c.stated == nil && c.details().failedCancels == 0 {
		return nil
	}
	s, totals := cmp.Or(c.stated, &stated{}), c.totals()
	part := &v1.Part{
		Purpose: s.purpose, Stated: s.purpose != unstated, Amount: c.amount, Currency: s.currency, Key: s.key, Sale: t.firstPart(c).tokenText(),
		Paid: totals.paid, Held: totals.held, ReleasesRest: s.releasesRest, Failed: requests.IsFollowUp(s.purpose) && c.failed(),
		FailedCancels: c.details().failedCancels,
	}
	if part.Stated {
		part.Amount = c.details().own
	}
	return part
}
