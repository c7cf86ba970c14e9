package main

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"
)

// The events of swappedTour, by position.
const (
	roomsClaimed = iota
	oldRoomMade
	chargeClaimed
	chargeMade
	newRoomMade
	newRoomConfirmed
	confirmationReported
	oldRoomCancelled
	chargeRebased
	lastState
	lastStanding
)

// swappedTour swaps a room that was paid for. The new one is pending at first.
func swappedTour() []event {
	made := func(token, kind string, amount int) claim {
		return claim{Token: token, Request: []byte(token), Intent: intent{Kind: kind}, Amount: amount, State: committed}
	}
	old, charge, room := made("old", "lodging", 30), made("charge", "car", 31), made("new", "lodging", 45)
	room.Follows = follows{Token: "old", How: swap}
	pending := room
	pending.Pending = true
	history := []event{
		roomsClaimed:         {Method: "ClaimAll", Request: request{Claims: []request{{Request: old.Request}, {Request: room.Request}}}},
		oldRoomMade:          {Method: providerActed, Reply: reply{Claim: old}},
		chargeClaimed:        {Method: "Claim", Request: request{Needs: []need{{"old"}}}, Reply: reply{Granted: true, Claim: charge}},
		chargeMade:           {Method: providerActed, Reply: reply{Claim: charge}},
		newRoomMade:          {Method: providerActed, Reply: reply{Claim: pending}},
		newRoomConfirmed:     {Method: providerConfirmed, Reply: reply{Claim: room}},
		confirmationReported: {Method: "Report", Node: "n", Request: request{Token: "new", Outcome: reportConfirmed}, Reply: reply{Claim: room}},
		oldRoomCancelled:     {Method: providerUndid, Reply: reply{Claim: old}},
		chargeRebased:        {Method: "Resolve", Request: request{Token: "charge", Resolution: adopt, Rebase: rebase{[]need{{"new"}}}}},
		lastState:            {Method: "GetTask", Node: "n", Reply: reply{Budgets: []budget{{Spent: 76}}}},
		lastStanding: {Method: "GetStanding", Node: "n", Reply: reply{
			Effects: []effect{{Claim: charge}, {Claim: room}}, Totals: map[string]string{"lodging": "45", "car": "31"},
		}},
	}
	for i := range history {
		e := &history[i]
		e.Outcome, e.Sent, e.Answered = ok, time.Duration(2*i), time.Duration(2*i+1)
	}
	return history
}

func TestDoctoredToursAreCaught(t *testing.T) {
	must(t, errors.Join(checkTour(swappedTour())...))
	for _, c := range []struct {
		want   string
		doctor func([]event)
	}{
		{"no room", func(h []event) { h[newRoomConfirmed] = event{} }},
		{"double booking", func(h []event) { h[newRoomMade].Reply.Claim.Follows.How = replace }},
		{"which was not final", func(h []event) { h[oldRoomMade].Reply.Claim.Pending = true }},
		{"is not listed", func(h []event) { h[chargeRebased] = event{} }},
		{"half a cancellation", func(h []event) { h[oldRoomCancelled].Reply.Claim.Amended = []need{{"other"}} }},
		{"half a group", func(h []event) { h[roomsClaimed].Request.Claims[1].Request = []byte("never shown") }},
		{"dropped report", func(h []event) { h[confirmationReported].Outcome = "not_found" }},
		{"dropped report", func(h []event) { h[lastStanding].Reply.Effects[1].Claim.Pending = true }},
		{"wrong money", func(h []event) { h[lastStanding].Reply.Effects[0].Claim.Amount++ }},
		{"wrong money", func(h []event) { h[lastStanding].Reply.Totals["lodging"] = "75" }},
		{"wrong money", func(h []event) { h[lastState].Reply.Budgets[0].Spent += 30 }},
	} {
		history := swappedTour()
		c.doctor(history)
		errs := checkTour(history)
		if !slices.ContainsFunc(errs, func(err error) bool { return err != nil && strings.Contains(err.Error(), c.want) }) {
			t.Errorf("wanted %q, got %v", c.want, errs)
		}
	}
}

func TestACancelAdoptsNoAmendmentThatWasSeenCommittedBeforeIt(t *testing.T) {
	room := claim{Token: "room", Intent: intent{Kind: "lodging"}, Amount: 30}
	night := claim{Token: "night", Intent: room.Intent, Amount: 60, Follows: follows{Token: "room", How: amend}, Amended: []need{{"room"}}}
	adopted := night
	adopted.CommitSeq = 2
	for seenAt, wanted := range map[time.Duration]bool{3: false, 5: true} {
		err := errors.Join(checkTour([]event{
			{Method: providerActed, Reply: reply{Claim: room}},
			{Method: providerActed, Reply: reply{Claim: night}},
			{Method: "Resolve", Sent: 2, Answered: seenAt, Outcome: ok, Request: request{Token: "night", Resolution: adopt}, Reply: reply{Claim: adopted}},
			{Method: "Resolve", Sent: 4, Answered: 6, Outcome: unknown, Request: request{Token: "room", Resolution: cancel}},
			{Method: providerUndid, Sent: 7, Answered: 7, Reply: reply{Claim: night}},
		})...)
		if strings.Contains(err.Error(), "cancelled unasked") == wanted {
			t.Errorf("seen committed at %d, with a cancel sent at 4: %v", seenAt, err)
		}
	}
}

func TestACancelGoesThroughAnAdditionOnlyToACharge(t *testing.T) {
	for kind, wanted := range map[string]bool{"payment": true, "lodging": false} {
		sale := claim{Token: "sale", Intent: intent{Kind: kind}, Amount: 30}
		more := claim{
			Token: "more", Intent: sale.Intent, Request: []byte("more"), Amount: 60, CommitSeq: 2,
			Follows: follows{Token: "sale", How: amend}, Amended: []need{{"sale"}},
		}
		add := request{Intent: sale.Intent, Request: more.Request, Terms: terms{Purpose: addition, Of: "sale"}}
		err := errors.Join(checkTour([]event{
			{Method: providerActed, Reply: reply{Claim: sale}},
			{Method: "Claim", Sent: 1, Answered: 2, Outcome: ok, Request: add, Reply: reply{Claim: more}},
			{Method: providerActed, Reply: reply{Claim: more}},
			{Method: "Resolve", Sent: 4, Answered: 6, Outcome: unknown, Request: request{Token: "sale", Resolution: cancel}},
			{Method: providerUndid, Sent: 7, Answered: 7, Reply: reply{Claim: more}},
		})...)
		if strings.Contains(err.Error(), "cancelled unasked") == wanted {
			t.Errorf("a cancel of a %s's first token: %v", kind, err)
		}
	}
}
