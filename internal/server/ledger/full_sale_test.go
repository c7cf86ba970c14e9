package ledger_test

import (
	"strings"
	"testing"
)

func TestAFullHoldListsTheRoomThatItRefusesAndCanBeReleased(t *testing.T) {
	g := &randomTrip{script: newScript(newReplica(t, nil))}
	g.say("begin hold a")
	g.say("claim hold/1 H payment for=hold amount=9000")
	g.say("commit hold/1 H finish")
	var answer string
	for n := range 101 {
		g.say("begin s%d a", n)
		g.say("claim s%d/1 R%[1]d room subject=guest%[1]d amount=10 if=refuse", n)
		g.say("commit s%d/1 R%[1]d", n)
		if answer = g.say("claim s%d/1 C%[1]d payment for=capture key=%[1]d amount=10 needs=R%[1]d if=refuse", n); n < 100 {
			g.say("commit s%d/1 C%[1]d finish", n)
		}
	}
	g.say("release s100/1")
	if listed := g.say("listed"); !strings.HasPrefix(answer, "CONFLICT") || listed != "listed: [R100 COMMITTED step_died]" {
		t.Errorf("the last capture is %.20s, and %s", answer, listed)
	}
	g.say("begin rest a")
	g.say("claim rest/1 X payment for=release")
	g.say("commit rest/1 X finish")
	if got := g.say("part X"); got != "X is release 8000 of H: paid 1000" {
		t.Error(got)
	}
}
