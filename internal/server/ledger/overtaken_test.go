package ledger_test

import (
	"fmt"
	"testing"

	v1 "intentledger/api/intentledger/v1"
)

// overtakenRoom returns a held trip, its room, and a line of the lost history that was refused for that room.
func overtakenRoom(t *testing.T) (r restoredTrip, room string, line *v1.ImportRequest) {
	r, line = restoredTrip{newReplica(t, nil)}, lineOf("upgrade", saleOf("room", 400))
	line.Token, line.Terms = restoredTrip{newReplica(t, nil)}.ask("before the loss", saleOf("room", 400)).Claim.Token, nil
	room = r.make("hotel", saleOf("room", 300))
	r.hold()
	r.run(line)
	return r, room, line
}

func TestACorrectedLineEndsItsDispute(t *testing.T) {
	r, room, line := overtakenRoom(t)
	r.run(line)
	line.Follows = &v1.Follows{Token: room, How: v1.Succession_SUCCESSION_AMEND}
	if c := r.must(line).GetResolve().Claim; c.Disputed || r.openInWords() != "" {
		t.Errorf("the list has %q", r.openInWords())
	}
}

func TestAnotherLineLeavesARoomOvertaken(t *testing.T) {
	r, room, line := overtakenRoom(t)
	line.Token, line.Step, line.Amount, line.Receipt = "", "night", 350, []byte("night")
	line.Follows = &v1.Follows{Token: room, How: v1.Succession_SUCCESSION_AMEND}
	heir := r.must(line).GetResolve().Claim
	r.env.Held = false
	swap := saleOf("room", 400)
	swap.Follows = &v1.Follows{Token: heir.Token, How: v1.Succession_SUCCESSION_SWAP}
	if r.ask("upgrade", swap).GetGranted() || !heir.Disputed {
		t.Error("the new room is booked again, or the old one is not listed")
	}
}

func TestAStepCannotCancelAnOvertakenRoom(t *testing.T) {
	r, room, _ := overtakenRoom(t)
	r.env.Held = false
	cancel := &v1.ResolveRequest{Attempt: r.begin("upgrade", "a").Attempt, Token: room, Resolution: v1.Resolution_RESOLUTION_CANCEL}
	if r.run(cancel); r.Claim(room).State != v1.ClaimState_CLAIM_STATE_COMMITTED {
		t.Fatalf("the room is %v", r.Claim(room).State)
	}
	r.state(room, v1.Outcome_OUTCOME_KEPT)
	if got := r.run(cancel); r.Claim(room).State != v1.ClaimState_CLAIM_STATE_CANCELLING {
		t.Errorf("once a person has settled it, the answer is %v", got)
	}
}

func TestImportedPartsThatReachTheFullPriceCarryNoOldRefund(t *testing.T) {
	for name, c := range map[string]struct {
		first, then           v1.Purpose
		amount, more, carried int64
	}{
		"a whole capture":        {v1.Purpose_PURPOSE_HOLD, v1.Purpose_PURPOSE_CAPTURE, 550, 550, 0},
		"a lowered capture":      {v1.Purpose_PURPOSE_HOLD, v1.Purpose_PURPOSE_CAPTURE, 550, 470, 80},
		"a night more":           {v1.Purpose_PURPOSE_CHARGE, v1.Purpose_PURPOSE_ADD, 450, 100, 0},
		"a fee on a lowered one": {v1.Purpose_PURPOSE_CHARGE, v1.Purpose_PURPOSE_ADD, 470, 80, 80},
	} {
		t.Run(name, func(t *testing.T) {
			r := rebookedAfterARefund(t)
			sale, part := lineOf("new-pay", saleOf("payment", c.amount)), lineOf("more", saleOf("payment", c.more))
			sale.Terms.Purpose = c.first
			part.Terms = &v1.Terms{Purpose: c.then, Of: r.must(sale).GetResolve().Claim.Token, Key: "ch_2", StepKey: new("more")}
			got := r.must(part).GetResolve().Claim
			if fits := got.Part.Paid+c.carried == 550; got.Refunded != c.carried || got.Unfounded == fits {
				t.Errorf("it carries %d, and the list has %q", got.Refunded, r.openInWords())
			}
		})
	}
}

// rebookedAfterARefund is a held trip with an unpaid room of 550, whose cancelled charge had a refund of 80.
func rebookedAfterARefund(t *testing.T) restoredTrip {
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
	return r
}

func TestImportedCapturesThatReachTheFullPriceCarryNoOldRefund(t *testing.T) {
	for _, amounts := range [][]int64{{400, 150}, {470, 80}, {500, 50}, {500, 30, 20}} {
		r, hold := rebookedAfterARefund(t), lineOf("new-pay", saleOf("payment", 550))
		hold.Terms.Purpose = v1.Purpose_PURPOSE_HOLD
		last := r.must(hold).GetResolve().Claim
		for _, amount := range amounts {
			name := fmt.Sprint("take-", amount)
			part := lineOf(name, saleOf("payment", amount))
			part.Terms = &v1.Terms{Purpose: v1.Purpose_PURPOSE_CAPTURE, Of: last.Token, Key: "ch-" + name, StepKey: &name}
			last = r.must(part).GetResolve().Claim
		}
		if last.Refunded != 0 || last.Unfounded {
			t.Errorf("captures of %v carry %d, and the list has %q", amounts, last.Refunded, r.openInWords())
		}
	}
}

func TestAnOvertakenRoomThatEndsStaysListed(t *testing.T) {
	r, room, line := overtakenRoom(t)
	r.env.Held = false
	r.must(&v1.ReportRequest{Token: room, Outcome: v1.Report_REPORT_ENDED})
	retry := saleOf("room", 400)
	if r.ask("upgrade", retry).GetGranted() || !r.Claim(room).Disputed {
		t.Fatal("the new room is booked again, or the old one is not listed")
	}
	r.must(&v1.ReleaseRequest{Attempt: retry.Attempt})
	if r.must(line); r.openInWords() != "" {
		t.Errorf("once the new room is imported, the list has %q", r.openInWords())
	}
}

func TestAnOvertakenRoomThatWasNeverCommittedKeepsItsSlotShut(t *testing.T) {
	for _, outcome := range []v1.Outcome{v1.Outcome_OUTCOME_ENDED, v1.Outcome_OUTCOME_BARRED} {
		for _, imports := range []bool{false, true} {
			_, _, line := overtakenRoom(t)
			r := restoredTrip{newReplica(t, nil)}
			room := r.ask("hotel", saleOf("room", 300)).Claim.Token
			r.hold()
			r.run(line)
			r.env.Held = false
			if outcome == v1.Outcome_OUTCOME_ENDED {
				r.must(&v1.ReportRequest{Task: key.Name, Token: room, Outcome: v1.Report_REPORT_ENDED})
			} else {
				r.state(room, outcome)
			}
			if r.ask("retry", saleOf("room", 400)).GetGranted() {
				t.Fatalf("after %v, the new room is booked again", outcome)
			}
			if imports {
				r.must(line)
			} else {
				r.state(room, v1.Outcome_OUTCOME_CANCELLED)
			}
			if r.Claim(room).Disputed {
				t.Errorf("after %v, and an import: %v, the dispute stays", outcome, imports)
			}
		}
	}
}
