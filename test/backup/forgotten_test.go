package backup

import (
	"fmt"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/tools/localcluster"
)

func TestAPendingRefundThatWasUnderWayHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	old, dir := newSite(t, localcluster.Options{Nodes: 1}), t.TempDir()
	first := old.refundUnderWay("trip")
	old.backUp(dir)
	s := restore(t, dir, localcluster.Options{Nodes: 3})
	const rest = "\n,H-1,book,,,300,,paid\n,R-2,refund,H-1,case-2,80,chat-2,paid"
	lines := "token,id,purpose,of,key,amount,step,status\n" + first + ",R-1,refund,H-1,case-1,20,chat-1,"
	s.reconcile(lines+"pending"+rest, "--apply").want(0, "Put right: 2.")
	s.reconcile(lines + "pending" + rest).want(0)
	s.wantPaid("trip", 200)
	s.reconcile(lines+"failed"+rest, "--apply").want(0, "Put right: 1.")
	s.wantPaid("trip", 220)
}

func TestAReleaseLineMatchesTheCaptureThatMadeIt(t *testing.T) {
	t.Parallel()
	s := newSite(t, localcluster.Options{Nodes: 1})
	for task, releases := range map[string]bool{"whole": true, "half": false} {
		s.sell(task, "hold", client.Effect{Amount: 500, Purpose: client.Hold}, "H-"+task)
		s.sell(task, "take", client.Effect{Amount: 300, Purpose: client.Capture, ReleasesRest: releases}, "C-"+task)
	}
	const lines = "id,purpose,of,amount\nC-whole,capture,H-whole,300\nL-whole,release,H-whole,\nC-half,capture,H-half,300\n"
	s.reconcile(lines).want(0)
	s.reconcile(lines+"L-half,release,H-half,").want(1, "3 match", "made outside the ledger")
}

func TestASalesFollowUpsAreRecordedInTheOrderOfTheirTimes(t *testing.T) {
	t.Parallel()
	s := newSite(t, localcluster.Options{Nodes: 1})
	s.sell("trip", "book", client.Effect{Amount: 300, Purpose: client.Book}, "H-1")
	s.reconcile(`id,purpose,of,key,amount,made-at
A-3,add,H-1,parking,50,2020-05-03T00:00:00Z
R-2,refund,H-1,noise,10,2020-05-02T00:00:00Z
A-1,add,H-1,breakfast,40,2020-05-01T00:00:00Z
H-1,book,,,300,`, "--apply").want(0, "Put right: 3.")
	var paid []int64
	for _, e := range read(t, s.api.Ledger.ListEntries, &v1.ListEntriesRequest{Task: "trip"}).Entries {
		paid = append(paid, e.Paid)
	}
	if len(paid) != 4 || [4]int64(paid) != [4]int64{300, 40, 50, -10} {
		t.Errorf("the entries are %v", paid)
	}
}

func TestAnUndoneSaleIsRecordedBeforeWhatTookItsSlot(t *testing.T) {
	t.Parallel()
	old, dir := newSite(t, localcluster.Options{Nodes: 1}), t.TempDir()
	const header = "token,id,purpose,of,key,amount,task,kind,from,to,needs\n"
	const known = header + ",H-1,book,,,300,held,lodging,,,\n,H-2,book,,,300,longer,lodging,1,3,\n"
	old.reconcile(known, "--apply", "--receipts", "bare").want(0)
	old.backUp(dir)
	s := restore(t, dir, localcluster.Options{Nodes: 3})
	s.reconcile(known+`,P-1,charge,,,300,held,payment,,,lodging
,C-1,cancel,P-1,,300,,,,,
,P-2,hold,,,900,held,payment,,,
,H-3,book,,,200,longer,lodging,3,5,
,C-3,cancel,H-3,,200,,,,,
,A-2,add,H-2,longer,150,,,1,5,`, "--apply").want(0, "Put right: 6.")
	s.wantPaid("longer", 450)
}

func TestAFailedCallThatWasUnderWayHoldsUpNoSecondTry(t *testing.T) {
	t.Parallel()
	old, dir := newSite(t, localcluster.Options{Nodes: 1}), t.TempDir()
	refund, room := old.refundUnderWay("trip"), old.claimRoom("tour")
	old.backUp(dir)
	lines := "token,id,purpose,of,key,amount,task,step,kind,status\n,H-1,book,,,300,,,,paid\n" +
		refund + ",R-1,refund,H-1,case-1,20,trip,chat-1,lodging,failed\n" + anotherToken(refund) + ",R-2,refund,H-1,case-1,20,trip,chat-2,lodging,paid\n" +
		room + ",H-2,book,,,300,tour,book,lodging,failed\n" + anotherToken(room) + ",H-3,book,,,250,tour,book,lodging,paid\n"
	s := restore(t, dir, localcluster.Options{Nodes: 3})
	s.reconcile(lines, "--apply", "--since", time.Now().Format(time.RFC3339Nano)).want(0, "Put right: 4.")
	s.reconcile(lines).want(0)
	s.wantPaid("trip", 280)
	s.wantPaid("tour", 250)
}

// anotherToken is of the same task.
func anotherToken(token string) string {
	if token[0] == 'A' {
		return "B" + token[1:]
	}
	return "A" + token[1:]
}

// refundUnderWay books the room H-1 for 300, and returns the token of a refund of 20 that has no answer yet.
func (s *site) refundUnderWay(task string) string {
	s.t.Helper()
	s.sell(task, "book", client.Effect{Amount: 300, Purpose: client.Book}, "H-1")
	attempt := read(s.t, s.api.Ledger.Begin, &v1.BeginRequest{Task: task, Step: "chat-1", AttemptId: "a", LeaseMs: 600_000}).Attempt
	return read(s.t, s.api.Ledger.Claim, &v1.ClaimRequest{
		Attempt: attempt, ClaimId: "c", Provider: "hotel", Intent: &v1.Intent{Kind: "lodging"}, Amount: 20, Terms: &v1.Terms{Purpose: v1.Purpose_PURPOSE_REFUND, Key: "case-1"},
	}).Claim.Token
}

func TestASaleIsDisputedWhileItsForgottenCancellationIsPending(t *testing.T) {
	t.Parallel()
	old, dir := newSite(t, localcluster.Options{Nodes: 1}), t.TempDir()
	old.sell("known", "book", client.Effect{Amount: 300, Purpose: client.Book}, "H-known")
	old.backUp(dir)
	s := restore(t, dir, localcluster.Options{Nodes: 3})
	const header, lines = "id,purpose,of,amount,task,kind,needs,status\n", "H-%[1]s,book,,300,%[1]s,lodging,,paid\nC-%[1]s,cancel,H-%[1]s,250,,,,%[2]s\n"
	statement := func(status string) string {
		return header + fmt.Sprintf(lines, "known", status) + fmt.Sprintf(lines, "new", status)
	}
	s.reconcile(statement("pending"), "--apply").want(0, "Put right: 3.")
	s.reconcile(statement("pending")+"P-1,charge,,300,known,payment,lodging,paid", "--apply").want(0)
	s.releaseHold()
	for task, charged := range map[string]int64{"known": 300, "new": 0} {
		s.start("task show "+task).want(0, "disputed")
		s.wantPaid(task, 300+charged)
	}
	s.reconcile(statement("paid")+"P-1,charge,,300,known,payment,lodging,paid", "--apply").want(0, "Put right: 2.")
	s.wantPaid("known", 350)
	s.wantPaid("new", 50)
	if open := read(t, s.api.Ledger.GetTask, &v1.GetTaskRequest{Task: "new"}).Open; len(open) > 0 {
		t.Errorf("the list has %v", open)
	}
}
