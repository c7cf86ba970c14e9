package main

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"
)

// The events of lapsedTour, by position.
const (
	roomMade = iota
	stepFinished
	roomSeen
	roomLapsed
	lossListed
	stepRedelivered
	nothingStands
)

// lapsedTour books a room and finishes. The vendor then ends the room, and the step is delivered again.
func lapsedTour() []event {
	room := claim{Token: "room", Step: "s", Intent: intent{Kind: "lodging"}, State: committed}
	lost := room
	lost.State = compensated
	history := []event{
		roomMade:        {Method: providerActed, Reply: reply{Claim: room}},
		stepFinished:    {Method: "Finish", Node: "n", Request: request{Attempt: attempt{Step: "s", Epoch: 1}}},
		roomSeen:        {Method: "GetStanding", Node: "n", Reply: reply{Effects: []effect{{Claim: room}}}},
		roomLapsed:      {Method: providerEnded, Reply: reply{Claim: room}},
		lossListed:      {Method: "GetTask", Node: "n", Reply: reply{Open: []claim{lost}, Budgets: []budget{{}}}},
		stepRedelivered: {Method: "Begin", Node: "n", Request: request{Step: "s"}, Reply: reply{Result: []byte("done"), RefusedOver: []string{"room"}}},
		nothingStands:   {Method: "GetStanding", Node: "n"},
	}
	for i := range history {
		e := &history[i]
		e.Outcome, e.Sent, e.Answered = ok, time.Duration(2*i), time.Duration(2*i+1)
	}
	history[stepRedelivered].Outcome = "UNDONE"
	return history
}

func TestBreachesOfTheLawAreCaught(t *testing.T) {
	must(t, errors.Join(checkTour(lapsedTour())...))
	for want, doctor := range map[string]func([]event){
		"falsely done":         func(h []event) { h[stepRedelivered].Outcome, h[stepRedelivered].Reply.Done = ok, true },
		"forgotten finish":     func(h []event) { h[stepRedelivered].Reply.Result = nil },
		"refused for no cause": func(h []event) { h[roomLapsed] = event{} },
		"unlisted loss":        func(h []event) { h[lossListed].Reply.Open = nil },
	} {
		history := lapsedTour()
		doctor(history)
		errs := checkTour(history)
		if !slices.ContainsFunc(errs, func(err error) bool { return err != nil && strings.Contains(err.Error(), want) }) {
			t.Errorf("wanted %q, got %v", want, errs)
		}
	}
}

func TestAnAdditionChangesThePartThatItFollows(t *testing.T) {
	for changed, hasCause := range map[string]bool{"second": true, "other": false} {
		third := claim{Token: "third", Follows: follows{Token: "second", How: amend}}
		err := checkRefusals([]event{
			{Method: "Claim", Sent: 1, Answered: 2, Outcome: ok, Request: request{Terms: terms{Purpose: addition, Of: "first"}}, Reply: reply{Granted: true, Claim: third}},
			{Method: "Finish", Sent: 3, Answered: 4, Outcome: "STALE", Reply: reply{RefusedOver: []string{changed}}},
		})
		if (err == nil) != hasCause {
			t.Errorf("STALE over %s: %v", changed, err)
		}
	}
}
