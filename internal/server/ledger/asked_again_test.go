package ledger_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestATurnThatIsOnlyCheckedLeavesNoTrace(t *testing.T) {
	trip := playSteps(t, [][]string{{"room for=book amount=300 if=refuse"}})
	trip.do("begin compare a")
	trip.attempt("extend", []string{"room for=add key=night amount=100 if=refuse"}, noDeath)
	before := trip.Digest()
	if trip.do("turn compare/1 R room for=book amount=250 if=replace").GetCheckTurn().GetPasses() || trip.Digest() != before {
		t.Errorf("%s, and %v are listed", trip.log[len(trip.log)-1], trip.getTask().Open)
	}
}

func TestAFollowUpsClaimIDCannotMoveToAnotherSale(t *testing.T) {
	trip := playSteps(t, [][]string{{"payment for=charge amount=300 if=refuse", "deposit for=charge amount=300 if=refuse"}})
	trip.do("begin s a")
	trip.do("claim s/1 R payment for=refund key=noise amount=20 if=refuse")
	if got := verdict(trip.do("claim s/1 R deposit for=refund key=noise amount=20 if=refuse")); got != "CONFLICT" {
		t.Errorf("it is %s", got)
	}
}

func TestACancelSeesTheSuccessorBehindManyStays(t *testing.T) {
	var stays []string
	for night := range 40 {
		stays = append(stays, fmt.Sprintf("room span=%d:%d if=refuse", night, night+1))
	}
	trip := playSteps(t, [][]string{stays})
	old := trip.ids[trip.got["room"]]
	trip.do("begin drop a")
	trip.do("begin move a")
	trip.doPatiently("cancel move/1 %s", old)
	trip.do("claim move/1 N room span=50:51 if=refuse")
	trip.do("commit move/1 N")
	trip.do("finish move/1")
	if got := verdict(trip.do("cancel drop/1 %s", old)); got != "CONFLICT" {
		t.Errorf("it is %s:\n%s", got, strings.Join(trip.log[len(trip.log)-9:], "\n"))
	}
}

func TestANightOfTheLaterRoomDoesNotShowThatTheFirstHasGone(t *testing.T) {
	const ritz, night = "room for=book amount=450 if=replace", "room for=add key=night amount=100 if=refuse"
	trip := playSteps(t, nil)
	trip.attempt("s", []string{ritz, "room for=book amount=300 if=replace", night}, 8)
	if trip.attempt("s", []string{ritz, night, "payment for=charge amount=550 needs=@room if=refuse"}, noDeath) {
		t.Errorf("550 is paid for a stay of 400:\n%s", strings.Join(trip.log, "\n"))
	}
}

func TestTheReleaseOfALaterHoldDoesNotShowThatACaptureHasGone(t *testing.T) {
	const hold, capture, release = "payment for=hold amount=500 if=replace", "payment for=capture amount=300 if=refuse", "payment for=release if=refuse"
	trip := playSteps(t, nil)
	trip.attempt("s", []string{hold, capture, "payment for=hold amount=600 if=replace", release}, 11)
	if trip.attempt("s", []string{hold, capture, release}, noDeath) {
		t.Errorf("it has finished with nothing paid:\n%s", strings.Join(trip.log, "\n"))
	}
}

func TestALateBeginIsFencedAfterAStepWasReopenedBeforeAndAfterItsFinish(t *testing.T) {
	trip := playSteps(t, nil)
	for _, line := range []string{
		"begin s early", "release s/1", "begin s second reopen=1", "claim s/2 R room", "commit s/2 R", "finish s/2",
		"begin drop a", "cancel drop/1 R", "finish drop/1",
	} {
		trip.do("%s", line)
	}
	reopened, late := trip.do("begin s third reopen=2"), trip.do("begin s early")
	if reopened.GetError() != nil || verdict(late) != "FENCED" {
		t.Error(strings.Join(trip.log, "\n"))
	}
}
