package ledger_test

import (
	"slices"
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// A restoredTrip is told, during a hold, of what happened after its backup.
type restoredTrip struct{ *replica }

func saleOf(kind string, amount int64) *v1.ClaimRequest {
	sale := &v1.ClaimRequest{ClaimId: "1", Intent: &v1.Intent{Kind: kind}, Provider: "p", Amount: amount, Terms: &v1.Terms{Purpose: v1.Purpose_PURPOSE_BOOK, Currency: "usd"}}
	if kind == "payment" {
		sale.Terms.Purpose, sale.Needs = v1.Purpose_PURPOSE_CHARGE, []*v1.Need{{Intent: &v1.Intent{Kind: "room"}}}
	}
	return sale
}

func (r restoredTrip) ask(step string, call *v1.ClaimRequest) *v1.ClaimResponse {
	call.Attempt = r.begin(step, "a").Attempt
	return r.run(call).GetClaim()
}

func (r restoredTrip) make(step string, call *v1.ClaimRequest) string {
	token := r.ask(step, call).Claim.Token
	r.must(&v1.CommitRequest{Attempt: call.Attempt, Token: token, Receipt: []byte(step), Finish: true})
	return token
}

func (r restoredTrip) hold() {
	r.env.Held, r.env.Floor = true, 1<<20
	r.Fence(r.nowMs)
}

func (r restoredTrip) state(token string, outcome v1.Outcome) {
	r.must(&wire.Settlement{Finding: &v1.Finding{Task: key.Name, Token: token, Outcome: outcome, Manual: true, Note: "a statement", CoversAmendments: new(true)}})
}

func lineOf(step string, call *v1.ClaimRequest) *v1.ImportRequest {
	return &v1.ImportRequest{Task: key.Name, Step: step, Intent: call.Intent, Provider: "p", Amount: call.Amount, Terms: call.Terms, Needs: call.Needs, Receipt: []byte(step)}
}

func refundLine(sale, token string) *v1.ImportRequest {
	terms := &v1.Terms{Purpose: v1.Purpose_PURPOSE_REFUND, Of: sale, Key: "re_1", StepKey: new("re_1")}
	return &v1.ImportRequest{Task: key.Name, Intent: &v1.Intent{Kind: "payment"}, Provider: "p", Amount: 80, Terms: terms, Token: token}
}

func TestHalfASwapStopsItsRetry(t *testing.T) {
	lost, r := restoredTrip{newReplica(t, nil)}, restoredTrip{newReplica(t, nil)}
	swap := saleOf("room", 400)
	swap.IfDiffers = v1.IfDiffers_IF_DIFFERS_KEEP_OR_SWAP
	line := lineOf("upgrade", swap)
	line.Token = lost.ask("before the loss", swap).Claim.Token
	old := r.make("hotel", saleOf("room", 300))
	r.hold()
	r.run(line)
	r.env.Held = false
	if r.ask("upgrade", swap).GetGranted() {
		t.Fatal("the new room is booked again")
	}
	r.must(&v1.ReleaseRequest{Attempt: swap.Attempt})
	line.Follows = &v1.Follows{Token: old, How: v1.Succession_SUCCESSION_REPLACE}
	r.must(line)
	if r.state(old, v1.Outcome_OUTCOME_CANCELLED); r.openInWords() != "" {
		t.Errorf("once the line says what it replaces, the list has %q", r.openInWords())
	}
}

func TestARefundGoesBeforeTheCancellationOfAChargeThatWasInDoubt(t *testing.T) {
	r, pay := restoredTrip{newReplica(t, nil)}, saleOf("payment", 300)
	room := r.make("hotel", saleOf("room", 300))
	pay.CancelOnLoss = true
	charge := r.ask("pay", pay).Claim.Token
	r.hold()
	r.state(room, v1.Outcome_OUTCOME_CANCELLED)
	r.state(charge, v1.Outcome_OUTCOME_EXISTS)
	refund := r.must(refundLine(charge, "")).GetResolve().Claim.Token
	r.reopen()
	if c := r.Claim(refund); c.State != v1.ClaimState_CLAIM_STATE_CANCELLING || c.Part.Paid != 220 {
		t.Errorf("the sale is %v", c)
	}
}

func TestTheChargeOfARoomThatWasCancelledInDoubtIsListed(t *testing.T) {
	r := restoredTrip{newReplica(t, nil)}
	room := r.ask("hotel", saleOf("room", 300)).Claim.Token
	r.hold()
	r.state(room, v1.Outcome_OUTCOME_EXISTS)
	r.state(room, v1.Outcome_OUTCOME_CANCELLED)
	if c := r.must(lineOf("pay", saleOf("payment", 300))).GetResolve().Claim; !c.Unfounded {
		t.Errorf("the charge is %v", c)
	}
}

func TestAnImportAtTheFullPriceCarriesNoOldRefund(t *testing.T) {
	r := restoredTrip{newReplica(t, nil)}
	room := r.make("hotel", saleOf("room", 300))
	r.make("pay", saleOf("payment", 300))
	goodwill := saleOf("payment", 80)
	goodwill.Terms, goodwill.Needs = &v1.Terms{Purpose: v1.Purpose_PURPOSE_REFUND, Key: "case-7"}, nil
	refund := r.make("goodwill", goodwill)
	r.hold()
	r.state(room, v1.Outcome_OUTCOME_CANCELLED)
	r.must(lineOf("new-hotel", saleOf("room", 550)))
	r.state(refund, v1.Outcome_OUTCOME_CANCELLED)
	if c := r.must(lineOf("new-pay", saleOf("payment", 550))).GetResolve().Claim; c.Refunded != 0 || r.openInWords() != "" {
		t.Errorf("it carries %d, and the list has %q", c.Refunded, r.openInWords())
	}
}

func TestTwoTokensAreTwoRefunds(t *testing.T) {
	r := restoredTrip{newReplica(t, nil)}
	r.make("hotel", saleOf("room", 300))
	charge := r.make("pay", saleOf("payment", 300))
	for range 2 {
		r.must(refundLine(charge, strings.Repeat("A", 20)))
	}
	if got := r.run(refundLine(charge, strings.Repeat("B", 20))); got.GetError() == nil {
		t.Errorf("the second is taken for the first: %v", got)
	}
}

func TestAHoldLeavesTheIDsOfEarlierTurns(t *testing.T) {
	r := restoredTrip{newReplica(t, nil)}
	var given []string
	for i, floor := range []uint64{1_800_000_000_000_000, 1_800_000_000_123_000} {
		attempt := r.begin("pay", string(rune('a'+i))).Attempt
		given = append(given, r.must(&v1.PauseTurnRequest{Attempt: attempt, Key: string(rune('a' + i))}).GetPauseTurn().Turn)
		r.must(&v1.ReleaseRequest{Attempt: attempt})
		r.env.Floor = floor
	}
	history, _ := r.History(&v1.GetHistoryRequest{Limit: 100})
	var shown []string
	for _, e := range history.Events {
		if e.Kind == v1.EventKind_EVENT_KIND_TURN {
			shown = append(shown, e.Key)
		}
	}
	if !slices.Equal(shown, given) {
		t.Errorf("the history has the turns %v, not %v", shown, given)
	}
}

func TestAnImportedChargeKeepsTheKeyOfARefundThatItTookOff(t *testing.T) {
	for amount, handedOut := range map[int64]bool{470: true, 550: false} {
		r, again := rebookedAfterARefund(t), saleOf("payment", 80)
		r.must(lineOf("new-pay", saleOf("payment", amount)))
		r.env.Held = false
		again.Terms, again.Needs = &v1.Terms{Purpose: v1.Purpose_PURPOSE_REFUND, Key: "case-7"}, nil
		if got := r.ask("chat-2", again); got.GetGranted() || (string(got.GetClaim().GetReceipt()) == "goodwill") != handedOut {
			t.Errorf("after a charge of %d, the same refund gets %v", amount, got)
		}
	}
}

func TestAnImportedReleaseMayHaveBeenPartOfACapture(t *testing.T) {
	r, hold := restoredTrip{newReplica(t, nil)}, lineOf("reserve", saleOf("payment", 900))
	r.make("hotel", saleOf("room", 300))
	r.hold()
	hold.Terms.Purpose = v1.Purpose_PURPOSE_HOLD
	sale := r.must(hold).GetResolve().Claim.Token
	for i, purpose := range []v1.Purpose{v1.Purpose_PURPOSE_CAPTURE, v1.Purpose_PURPOSE_RELEASE} {
		part := lineOf("stay", saleOf("payment", 300<<i))
		part.Terms = &v1.Terms{Purpose: purpose, Of: sale, Key: purpose.String(), StepKey: new("")}
		r.must(part)
	}
	r.env.Held = false
	capture := saleOf("payment", 300)
	capture.Terms = &v1.Terms{Purpose: v1.Purpose_PURPOSE_CAPTURE, ReleasesRest: true}
	if got := r.ask("stay", capture); got == nil || got.Granted {
		t.Fatalf("the retry gets %v", got)
	}
	r.must(&v1.FinishRequest{Attempt: capture.Attempt})
}

func TestAForgottenChargeDisputesOneThatIsBeingCancelled(t *testing.T) {
	lost, r := restoredTrip{newReplica(t, nil)}, restoredTrip{newReplica(t, nil)}
	again := saleOf("payment", 450)
	line := lineOf("upgrade", again)
	lost.make("hotel", saleOf("room", 300))
	line.Token = lost.ask("before the loss", again).Claim.Token
	r.make("hotel", saleOf("room", 300))
	old := r.make("pay", saleOf("payment", 300))
	r.run(&v1.ResolveRequest{Attempt: r.begin("upgrade", "lost").Attempt, Token: old, Resolution: v1.Resolution_RESOLUTION_CANCEL})
	r.hold()
	r.run(line)
	r.env.Held = false
	r.state(old, v1.Outcome_OUTCOME_CANCELLED)
	if r.ask("upgrade", again).GetGranted() {
		t.Fatal("the new charge is made again")
	}
	r.must(&v1.ReleaseRequest{Attempt: again.Attempt})
	if r.must(line); strings.Contains(strings.ToLower(r.openInWords()), "disputed") {
		t.Errorf("once the charge is recorded, the list has %q", r.openInWords())
	}
}

func TestAStatementsCancellationLeavesARoomOvertaken(t *testing.T) {
	r, room, line := overtakenRoom(t)
	r.env.Held = false
	r.must(&wire.Settlement{Finding: &v1.Finding{Task: key.Name, Token: room, Outcome: v1.Outcome_OUTCOME_CANCELLED, Manual: true, Note: "line 2", FromStatement: true}})
	retry := saleOf("room", 400)
	if r.ask("upgrade", retry).GetGranted() || r.Claim(room).State != v1.ClaimState_CLAIM_STATE_COMPENSATED {
		t.Fatal("the new room is booked again, or the old one stands")
	}
	r.must(&v1.ReleaseRequest{Attempt: retry.Attempt})
	if r.must(line); r.openInWords() != "" {
		t.Errorf("once the new room is imported, the list has %q", r.openInWords())
	}
}

func TestAChargeIsImportedThoughItsRoomHasAPendingAddition(t *testing.T) {
	r, pay := restoredTrip{newReplica(t, nil)}, saleOf("payment", 300)
	parking := followUpLine("parking", v1.Purpose_PURPOSE_ADD, r.make("hotel", saleOf("room", 300)), 50)
	parking.Intent, parking.Needs, parking.Pending = &v1.Intent{Kind: "room"}, nil, true
	r.hold()
	r.must(parking)
	if c := r.must(lineOf("pay", pay)).GetResolve().Claim; c.State != v1.ClaimState_CLAIM_STATE_COMMITTED || !c.Unfounded {
		t.Errorf("the charge is %v", c)
	}
}

func TestAChargeIsImportedThoughAPendingRoomHasReplacedItsOwn(t *testing.T) {
	for _, how := range []v1.Succession{v1.Succession_SUCCESSION_UNSPECIFIED, v1.Succession_SUCCESSION_SWAP} {
		r, suite := restoredTrip{newReplica(t, nil)}, lineOf("upgrade", saleOf("room", 450))
		room := r.make("hotel", saleOf("room", 300))
		r.hold()
		if suite.Pending = true; how == v1.Succession_SUCCESSION_SWAP {
			suite.Follows = &v1.Follows{Token: room, How: how}
		} else {
			r.state(room, v1.Outcome_OUTCOME_CANCELLED)
		}
		r.must(suite)
		if c := r.must(lineOf("pay", saleOf("payment", 300))).GetResolve().Claim; !c.Unfounded {
			t.Errorf("after %v, the charge is %v", how, c)
		}
	}
}

func TestAChargeIsImportedThoughARoomIsStillBeingCancelled(t *testing.T) {
	r, suite := restoredTrip{newReplica(t, nil)}, lineOf("upgrade", saleOf("room", 450))
	suite.Follows = &v1.Follows{Token: r.make("hotel", saleOf("room", 300)), How: v1.Succession_SUCCESSION_SWAP}
	r.hold()
	r.must(suite)
	if c := r.must(lineOf("pay", saleOf("payment", 450))).GetResolve().Claim; c.Unfounded {
		t.Errorf("the charge does not rest on the new room: %v", c)
	}
}

func TestAChargeIsImportedBesideARoomInDoubt(t *testing.T) {
	for amount, fits := range map[int64]bool{300: true, 500: false} {
		r, declined, booked := restoredTrip{newReplica(t, nil)}, saleOf("room", 200), saleOf("room", 300)
		declined.Intent.Span, booked.Intent.Span = &v1.Span{From: 1, To: 3}, &v1.Span{From: 5, To: 7}
		r.ask("first", declined)
		r.hold()
		if r.run(lineOf("pay", saleOf("payment", amount))).GetError() == nil {
			t.Fatal("the charge does not wait for the hotel's statement")
		}
		r.must(lineOf("later", booked))
		if c := r.must(lineOf("pay", saleOf("payment", amount))).GetResolve().Claim; c.Unfounded == fits {
			t.Errorf("the charge of %d is %v", amount, c)
		}
	}
}

func TestAChargeIsNotImportedBesideAChangeInDoubt(t *testing.T) {
	discount, swap := saleOf("room", -25), saleOf("room", 450)
	discount.Terms, swap.IfDiffers = &v1.Terms{Purpose: v1.Purpose_PURPOSE_ADD, Key: "less"}, v1.IfDiffers_IF_DIFFERS_SWAP
	for _, change := range []*v1.ClaimRequest{discount, swap} {
		r := restoredTrip{newReplica(t, nil)}
		r.make("hotel", saleOf("room", 300))
		r.ask("change", change)
		r.hold()
		if result := r.run(lineOf("change", saleOf("payment", 275))); result.GetError() == nil {
			t.Errorf("the charge does not wait for word of the change by %d: %v", change.Amount, result)
		}
	}
}

func TestADisputedChargeKeepsItsRefundsWhenALateStatementCancelsIt(t *testing.T) {
	r, goodwill := restoredTrip{newReplica(t, nil)}, saleOf("payment", 20)
	r.make("hotel", saleOf("room", 300))
	r.make("pay", saleOf("payment", 300))
	goodwill.Terms, goodwill.Needs = &v1.Terms{Purpose: v1.Purpose_PURPOSE_REFUND, Key: "case-7"}, nil
	charge := r.make("goodwill", goodwill)
	r.hold()
	for _, outcome := range []v1.Outcome{v1.Outcome_OUTCOME_UNKNOWN, v1.Outcome_OUTCOME_CANCELLED} {
		r.must(&wire.Settlement{Finding: &v1.Finding{Task: key.Name, Token: charge, Outcome: outcome, Manual: true, Note: "line 2", FromStatement: true}})
		r.env.Held = false
	}
	hold := lineOf("pay-anew", saleOf("payment", 900))
	hold.Terms.Purpose, hold.Needs = v1.Purpose_PURPOSE_HOLD, nil
	if c := r.must(hold).GetResolve().Claim; c.Refunded != 20 {
		t.Errorf("the hold that takes its place is %v", c)
	}
}

func TestADisputeEndsThoughItsSaleHasHadAnotherPart(t *testing.T) {
	r, room, line := overtakenRoom(t)
	spa := followUpLine("spa", v1.Purpose_PURPOSE_ADD, room, 40)
	spa.Intent, spa.Needs = &v1.Intent{Kind: "room"}, nil
	last := r.must(spa).GetResolve().Claim.Token
	r.run(line)
	r.must(&wire.Settlement{Finding: &v1.Finding{Task: key.Name, Token: last, Outcome: v1.Outcome_OUTCOME_CANCELLED, Manual: true, Note: "line 2", FromStatement: true}})
	if r.must(line); r.Claim(last).Disputed {
		t.Errorf("once the new room is imported, the list has %q", r.openInWords())
	}
}

// followUpLine is a statement's line for a call that a step gave a key.
func followUpLine(step string, purpose v1.Purpose, sale string, amount int64) *v1.ImportRequest {
	line := lineOf(step, saleOf("payment", amount))
	line.Terms = &v1.Terms{Purpose: purpose, Of: sale, Key: "id-" + step, StepKey: &step}
	return line
}

func TestAnImportKeepsTheKeyOfARefundThatItTookOffInAnyWay(t *testing.T) {
	hold := func(r restoredTrip) string {
		line := lineOf("new-pay", saleOf("payment", 900))
		line.Terms.Purpose, line.Needs = v1.Purpose_PURPOSE_HOLD, nil
		return r.must(line).GetResolve().Claim.Token
	}
	for name, c := range map[string]struct {
		pay       func(restoredTrip)
		handedOut bool
	}{
		"a hold":         {func(r restoredTrip) { hold(r) }, true},
		"a net capture":  {func(r restoredTrip) { r.must(followUpLine("take", v1.Purpose_PURPOSE_CAPTURE, hold(r), 470)) }, true},
		"a full capture": {func(r restoredTrip) { r.must(followUpLine("take", v1.Purpose_PURPOSE_CAPTURE, hold(r), 550)) }, false},
		"a room that got cheaper": {func(r restoredTrip) {
			r.must(lineOf("new-pay", saleOf("payment", 470)))
			r.env.Held = false
			for _, kind := range []string{"room", "payment"} {
				less := saleOf(kind, -30)
				less.Terms = &v1.Terms{Purpose: v1.Purpose_PURPOSE_ADD, Key: "no-breakfast"}
				less.Attempt, less.ClaimId = r.begin("cheaper", "a").Attempt, kind
				token := r.must(less).GetClaim().Claim.Token
				r.must(&v1.CommitRequest{Attempt: less.Attempt, Token: token, Finish: kind == "payment"})
			}
		}, true},
	} {
		r, again := rebookedAfterARefund(t), saleOf("payment", 80)
		c.pay(r)
		r.env.Held = false
		again.Terms, again.Needs = &v1.Terms{Purpose: v1.Purpose_PURPOSE_REFUND, Key: "case-7"}, nil
		if got := r.ask("chat-2", again); got.GetGranted() || (string(got.GetClaim().GetReceipt()) == "goodwill") != c.handedOut {
			t.Errorf("after %s, the same refund gets %v", name, got)
		}
	}
}

func TestAnImportedMoveIsRepeatedOnlyOnceTheOldStayHasGone(t *testing.T) {
	for _, gone := range []bool{true, false} {
		r, first, move := restoredTrip{newReplica(t, nil)}, saleOf("room", 300), saleOf("room", 450)
		first.Intent.Span, move.Intent.Span = &v1.Span{From: 1, To: 3}, &v1.Span{From: 7, To: 9}
		old := r.make("hotel", first)
		move.Follows, move.IfDiffers = &v1.Follows{Token: old, How: v1.Succession_SUCCESSION_SWAP}, v1.IfDiffers_IF_DIFFERS_REFUSE
		if r.hold(); gone {
			r.state(old, v1.Outcome_OUTCOME_CANCELLED)
		}
		r.must(lineOf("move", move))
		r.env.Held = false
		if got := r.ask("move", move); got.GetGranted() || (string(got.GetClaim().GetReceipt()) == "move") != gone {
			t.Errorf("the old stay has gone: %v, and the retry gets %v", gone, got)
		}
	}
}
