package backup

import (
	"fmt"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/tools/localcluster"
)

func TestAStayIsMovedInTheOrderOfItsCalls(t *testing.T) {
	t.Parallel()
	const header, second, first = "id,purpose,of,key,amount,from,to,releases-rest,made-at\n", "M-2,add,H-1,b,21,21,23,yes,", "M-1,add,H-1,a,20,11,13,yes,"
	s := newSite(t, localcluster.Options{Nodes: 1})
	s.reconcile("id,purpose,amount,task,kind,from,to\nH-1,book,300,trip,lodging,1,3\n", "--apply", "--receipts", "bare").want(0)
	const sale = "\nH-1,book,,,300,,,,\n"
	s.reconcile(header+second+"\n"+first+sale, "--apply").want(1, "does not show which came first")
	s.reconcile(header+second+"2020-05-02T00:00:00Z\n"+first+"2020-05-01T00:00:00Z"+sale, "--apply").want(0, "Put right: 2.")
	if span := read(t, s.api.Ledger.GetStanding, &v1.GetStandingRequest{Task: "trip"}).Effects[0].Claim.Intent.Span; span.From != 21 {
		t.Errorf("the stay is %v", span)
	}
}

func TestAReleaseWaitsForItsHoldsCapture(t *testing.T) {
	t.Parallel()
	const lines = "id,purpose,of,amount,status\nH-1,hold,,500,paid\nL-1,release,H-1,,paid\nC-1,capture,H-1,300,"
	s := newSite(t, localcluster.Options{Nodes: 1})
	s.sell("trip", "hold", client.Effect{Amount: 500, Purpose: client.Hold}, `"H-1"`)
	s.reconcile(lines+"pending", "--apply").want(1, "line 4 of its sale must be put right first")
	s.reconcile(lines+"paid", "--apply").want(0)
	s.wantPaid("trip", 300)
}

func TestACancellationWaitsForARefundThatLacksItsKey(t *testing.T) {
	t.Parallel()
	const lines = "token,id,purpose,of,amount,key\n,H-1,book,,300,\n,C-1,cancel,H-1,220,\nAAAABBBBCCCCDDDDEEEE,R-1,refund,H-1,80,"
	old, dir := newSite(t, localcluster.Options{Nodes: 1}), t.TempDir()
	old.sell("trip", "book", client.Effect{Amount: 300, Purpose: client.Book}, `"H-1"`)
	old.backUp(dir)
	s := restore(t, dir, localcluster.Options{Nodes: 3})
	s.reconcile(lines, "--apply").want(1, "line 4 of its sale must be put right first")
	s.reconcile(lines+"bag", "--apply").want(0, "Put right: 2.")
}

func TestARefundWithAnotherKeyDoesNotMatch(t *testing.T) {
	t.Parallel()
	const lines = "id,purpose,of,amount,key\nH-1,book,,300,\nR-1,refund,H-1,80,"
	s := newSite(t, localcluster.Options{Nodes: 1})
	s.sell("trip", "book", client.Effect{Amount: 300, Purpose: client.Book}, `"H-1"`)
	s.sell("trip", "delay", client.Effect{Amount: 80, Purpose: client.Refund, Key: "case-1"}, `"R-1"`)
	s.reconcile(lines + "case-1").want(0)
	s.reconcile(lines+"case-2").want(1, "has another key")
}

func TestAPendingRefundKeepsNoCancelledSaleStanding(t *testing.T) {
	t.Parallel()
	old, dir := newSite(t, localcluster.Options{Nodes: 1}), t.TempDir()
	token := old.sell("trip", "book", client.Effect{Amount: 300, Purpose: client.Book}, `"H-1"`).Token
	old.backUp(dir)
	s := restore(t, dir, localcluster.Options{Nodes: 3})
	s.reconcile("id,purpose,of,amount,status\nH-1,book,,300,paid\nC-1,cancel,H-1,220,paid\nR-1,refund,H-1,80,pending", "--apply").want(1, "not final yet")
	s.start("claim show "+token).want(0, "COMPENSATED")
	s.wantPaid("trip", 0)
}

func TestAPendingRefundIsRecordedBeforeItsSalesCancellation(t *testing.T) {
	t.Parallel()
	const lines = "id,purpose,of,amount,key,step,status\nH-1,book,,300,,,paid\nC-1,cancel,H-1,170,,,paid\nR-1,refund,H-1,80,noise,chat,%[1]s\n" +
		"H-2,book,,300,,,paid\nC-2,cancel,H-2,220,,,paid\nR-2,refund,H-2,80,%[2]s,chat,%[1]s"
	old, dir, room := newSite(t, localcluster.Options{Nodes: 1}), t.TempDir(), client.Effect{Amount: 300, Purpose: client.Book}
	old.sell("keyed", "book", room, `"H-1"`)
	keyless := old.sell("keyless", "book", room, `"H-2"`).Token
	old.backUp(dir)
	s := restore(t, dir, localcluster.Options{Nodes: 3})
	s.reconcile(fmt.Sprintf(lines, "pending", ""), "--apply").want(1, "Put right: 3.")
	s.wantPaid("keyed", 50)
	s.start("claim show "+keyless).want(0, "COMPENSATED")
	s.reconcile(fmt.Sprintf(lines, "paid", "noise"), "--apply").want(1, "the ledger has it as pending", "Put right: 1.", "listed for a person")
	s.wantPaid("keyed", 50)
}

func TestStaysThatTakeEachOthersNightsAreRecordedInTheirOrder(t *testing.T) {
	t.Parallel()
	old, dir := newSite(t, localcluster.Options{Nodes: 1}), t.TempDir()
	old.backUp(dir)
	restore(t, dir, localcluster.Options{Nodes: 3}).reconcile(`id,purpose,of,key,amount,task,kind,from,to,releases-rest,made-at
A-2,add,A-1,a,20,dated,lodging,5,7,yes,2020-05-04T00:00:00Z
B-2,add,B-1,b,20,dated,lodging,8,9,yes,2020-05-03T00:00:00Z
A-1,book,,,300,dated,lodging,1,3,,2020-05-01T00:00:00Z
B-1,book,,,200,dated,lodging,5,7,,2020-05-02T00:00:00Z
D-1,book,,,200,undated,lodging,1,3,,
C-2,add,C-1,c,20,undated,lodging,5,7,yes,
C-1,book,,,300,undated,lodging,1,3,,
`, "--apply", "--receipts", "bare").want(0, "Put right: 7.")
}

func TestAForgottenCallThatIsPendingIsNotMadeAgain(t *testing.T) {
	t.Parallel()
	const lines = "id,purpose,of,key,amount,task,step,kind,status\nH-1,book,,,300,new,book,lodging,%s\n" +
		"H-2,book,,,300,old,book,lodging,paid\nA-2,add,H-2,bag,40,old,chat,lodging,%s\n"
	old, dir := newSite(t, localcluster.Options{Nodes: 1}), t.TempDir()
	old.sell("old", "book", client.Effect{Amount: 300, Purpose: client.Book}, `"H-2"`)
	old.backUp(dir)
	s := restore(t, dir, localcluster.Options{Nodes: 3})
	s.reconcile(fmt.Sprintf(lines, "pending", "pending")+"H-3,book,,,300,over,book,lodging,pending\nH-3,book,,,300,over,book,lodging,failed", "--apply").want(1, "Put right: 2.")
	s.wantPaid("new", 300)
	s.wantPaid("old", 340)
	s.wantPaid("over", 0)
	s.start("release-hold", "--accept-data-loss", "--accept-unplaced").want(0)
	s.reconcile(fmt.Sprintf(lines, "paid", "failed"), "--apply", "--until", time.Now().Format(time.RFC3339Nano)).want(0, "Put right: 2.")
	s.sell("new", "book", client.Effect{Amount: 300, Purpose: client.Book, IfDiffers: client.Keep}, "")
	s.wantPaid("old", 300)
}

func TestHalfASwapDisputesARoomThatWasInDoubt(t *testing.T) {
	t.Parallel()
	old, dir := newSite(t, localcluster.Options{Nodes: 1}), t.TempDir()
	first := old.claimRoom("trip")
	old.backUp(dir)
	read(t, old.api.Ledger.Commit, &v1.CommitRequest{Attempt: &v1.Attempt{Task: "trip", Step: "book", Epoch: 1}, Token: first, Finish: true})
	swap := read(t, old.api.Ledger.Claim, &v1.ClaimRequest{
		Attempt: read(t, old.api.Ledger.Begin, &v1.BeginRequest{Task: "trip", Step: "upgrade", AttemptId: "a", LeaseMs: 600_000}).Attempt,
		ClaimId: "c", Provider: "hotel", Intent: &v1.Intent{Kind: "lodging"}, Request: []byte("suite"), Amount: 400, IfDiffers: v1.IfDiffers_IF_DIFFERS_KEEP_OR_SWAP,
	}).Claim.Token
	lines := "token,id,amount,task,step,kind,replaces\n" + first + ",H-1,300,trip,book,lodging,\n" + swap + ",H-2,400,trip,upgrade,lodging,"
	s := restore(t, dir, localcluster.Options{Nodes: 3})
	s.reconcile(lines, "--apply", "--receipts", "bare").want(1, "the slot overlaps")
	if room := read(t, s.api.Review.FindClaim, &v1.FindClaimRequest{Token: first}).Claim; !room.Disputed {
		t.Errorf("the first room is %v", room)
	}
	s.reconcile(lines+first, "--apply").want(0, "Put right: 1.")
}

func TestAPartThatFailedBeforeItsSalesCancellationIsEnded(t *testing.T) {
	t.Parallel()
	old, dir, lines := newSite(t, localcluster.Options{Nodes: 1}), t.TempDir(), "token,id,purpose,of,amount,status\n"
	trips := map[string]struct {
		purpose v1.Purpose
		word    string
		fee     int64
	}{"free": {client.Refund, "refund", 0}, "fee": {client.Refund, "refund", 100}, "added": {client.Add, "add", 0}}
	for task, c := range trips {
		old.sell(task, "book", client.Effect{Amount: 300, Purpose: client.Book}, "H-"+task)
		part := old.sell(task, "chat", client.Effect{Amount: 80, Purpose: c.purpose, Key: "bag"}, "P-"+task).Token
		lines += fmt.Sprintf(",H-%s,book,,300,paid\n%s,P-%[1]s,%[3]s,H-%[1]s,80,failed\n,C-%[1]s,cancel,H-%[1]s,%[4]d,paid\n", task, part, c.word, 300-c.fee)
	}
	old.backUp(dir)
	s := restore(t, dir, localcluster.Options{Nodes: 3})
	s.reconcile(lines, "--apply").want(0, "Put right: 6.")
	s.reconcile(lines).want(0)
	for task, c := range trips {
		s.wantPaid(task, c.fee)
	}
}

func TestAPendingCaptureDoesNotWaitForItsRelease(t *testing.T) {
	t.Parallel()
	const lines = "id,purpose,of,key,amount,status\nH-1,hold,,,500,paid\nL-1,release,H-1,none,,paid\nC-1,capture,H-1,none,300,"
	old, dir := newSite(t, localcluster.Options{Nodes: 1}), t.TempDir()
	old.sell("trip", "hold", client.Effect{Amount: 500, Purpose: client.Hold}, `"H-1"`)
	old.backUp(dir)
	s := restore(t, dir, localcluster.Options{Nodes: 3})
	s.reconcile(lines+"pending", "--apply").want(1, "Put right: 1.")
	s.wantPaid("trip", 300)
	s.reconcile(lines+"paid", "--apply").want(0, "Put right: 2.")
}

func TestAPendingReleaseIsReportedUntilItIsFinal(t *testing.T) {
	t.Parallel()
	const lines = "id,purpose,of,key,amount,status\nH-1,hold,,,500,paid\nL-1,release,H-1,none,,"
	old, dir := newSite(t, localcluster.Options{Nodes: 1}), t.TempDir()
	token := old.sell("trip", "hold", client.Effect{Amount: 500, Purpose: client.Hold}, `"H-1"`).Token
	old.backUp(dir)
	s := restore(t, dir, localcluster.Options{Nodes: 3})
	s.reconcile(lines+"pending", "--apply").want(1, "not final yet")
	s.start("claim show "+token).want(0, "COMMITTED")
	s.reconcile(lines+"paid", "--apply").want(0, "Put right: 1.")
	s.start("claim show "+token).want(0, "COMPENSATED")
	s.wantPaid("trip", 0)
}

func TestACancellationThatMayNotCountOnAPendingPartIsListedWithNoFee(t *testing.T) {
	t.Parallel()
	old, dir := newSite(t, localcluster.Options{Nodes: 1}), t.TempDir()
	trips := map[string]struct{ purpose, end string }{"dropped": {"add", "cancelled"}, "declined": {"add", "failed"}, "bounced": {"refund", "failed"}}
	const header, lines = "id,purpose,of,key,amount,status\n", "H-%s,book,,,300,paid\nP-%[1]s,%s,H-%[1]s,bag,80,%[3]s\nC-%[1]s,cancel,H-%[1]s,,300,paid\n"
	first, second := header, header
	for task, c := range trips {
		old.sell(task, "book", client.Effect{Amount: 300, Purpose: client.Book}, "H-"+task)
		first, second = first+fmt.Sprintf(lines, task, c.purpose, "pending"), second+fmt.Sprintf(lines, task, c.purpose, c.end)
	}
	old.backUp(dir)
	s := restore(t, dir, localcluster.Options{Nodes: 3})
	s.reconcile(first, "--apply").want(0, "Put right: 6.", "listed with no fee")
	for task := range trips {
		s.wantPaid(task, 0)
		s.start("task show "+task).want(0, "cancel unproven")
	}
	s.reconcile(second, "--apply", "--until", time.Now().Format(time.RFC3339Nano)).want(1, "Put right: 3.")
	s.reconcile(second).want(0)
	for task := range trips {
		s.wantPaid(task, 0)
	}
}

func TestAPendingSaleIsCancelledWithItsRefundAndFee(t *testing.T) {
	t.Parallel()
	const header, sale = "id,purpose,of,key,amount,task,kind,status\n", "H-%[1]s,book,,,300,%[1]s,lodging,%[2]s\n"
	const all = sale + "R-%[1]s,refund,H-%[1]s,noise,80,,,%[2]s\nC-%[1]s,cancel,H-%[1]s,,170,,,paid\n"
	old, dir := newSite(t, localcluster.Options{Nodes: 1}), t.TempDir()
	old.backUp(dir)
	s := restore(t, dir, localcluster.Options{Nodes: 3})
	s.reconcile(header+fmt.Sprintf(sale, "known", "pending"), "--apply", "--receipts", "bare").want(0)
	for _, status := range []string{"pending", "paid"} {
		s.reconcile(header+fmt.Sprintf(all, "known", status)+fmt.Sprintf(all, "new", status), "--apply").want(0)
		s.wantPaid("known", 50)
		s.wantPaid("new", 50)
	}
}

func TestAPendingSaleGivesItsCancellationNoFee(t *testing.T) {
	t.Parallel()
	const header, sale = "id,purpose,of,amount,task,kind,status\n", "H-%[1]s,book,,300,%[1]s,lodging,pending\n"
	old, dir := newSite(t, localcluster.Options{Nodes: 1}), t.TempDir()
	old.backUp(dir)
	s := restore(t, dir, localcluster.Options{Nodes: 3})
	s.reconcile(header+fmt.Sprintf(sale, "known-0")+fmt.Sprintf(sale, "known-250"), "--apply", "--receipts", "bare").want(0)
	lines, doubted := header, map[string]int{"known-0": 0, "known-250": 250, "new-0": 0, "new-250": 250}
	for task, returned := range doubted {
		lines += fmt.Sprintf(sale+"C-%[1]s,cancel,H-%[1]s,%[2]d,,,paid\n", task, returned)
	}
	lines += fmt.Sprintf(sale+"C-%[1]s,cancel,H-%[1]s,300,,,paid\n", "returned")
	s.reconcile(lines, "--apply").want(0, "listed with no fee")
	s.reconcile(lines, "--apply").want(1, "its cancellation gave back 300")
	if claims := read(t, s.api.Ledger.GetTask, &v1.GetTaskRequest{Task: "returned"}).Open; len(claims) > 0 {
		t.Errorf("a sale that has no fee in any case is listed: %v", claims)
	}
	for task := range doubted {
		s.wantPaid(task, 0)
		s.start("task show "+task).want(0, "cancel unproven")
		token := read(t, s.api.Ledger.GetTask, &v1.GetTaskRequest{Task: task}).Open[0].Token
		s.start("settle " + task + " " + token + " --state compensated --outcome cancelled --amount 50 --note final").want(0)
		s.wantPaid(task, 50)
	}
}

func TestAFinalLineGivesAPendingCallTheReceiptThatItLacks(t *testing.T) {
	t.Parallel()
	old, dir := newSite(t, localcluster.Options{Nodes: 1}), t.TempDir()
	old.backUp(dir)
	bare, full := old.claimRoom("bare"), old.claimRoom("full")
	old.sell("part", "book", client.Effect{Amount: 300, Purpose: client.Book}, "H-3")
	part := old.sell("part", "chat", client.Effect{Amount: 80, Purpose: client.Refund, Key: "noise"}, "R-3").Token
	lines := "token,id,status,purpose,amount,task,kind,receipt,of,key\n" + bare + ",%[2]s,%[1]s,book,300,bare,lodging,,,\n" +
		full + ",%[3]s,%[1]s,book,300,full,lodging,[7],,\n,H-3,paid,book,300,part,lodging,,,\n" + part + ",%[4]s,%[1]s,refund,80,part,lodging,,H-3,noise"
	s := restore(t, dir, localcluster.Options{Nodes: 3})
	s.reconcile(fmt.Sprintf(lines, "pending", "", "", ""), "--apply", "--receipts", "bare").want(0)
	s.reconcile(fmt.Sprintf(lines, "paid", "H-1", "H-2", "R-3"), "--apply", "--receipts", "bare").want(0)
	for token, want := range map[string]string{bare: "H-1", full: "[7]", part: "R-3"} {
		if got := read(t, s.api.Review.FindClaim, &v1.FindClaimRequest{Token: token}).Claim; string(got.Receipt) != want || got.Pending {
			t.Errorf("want the receipt %s in %v", want, got)
		}
	}
}

func TestAFinalSaleTakesItsSlotBeforeAPendingOne(t *testing.T) {
	t.Parallel()
	old, dir := newSite(t, localcluster.Options{Nodes: 1}), t.TempDir()
	old.backUp(dir)
	s := restore(t, dir, localcluster.Options{Nodes: 3})
	s.reconcile("id,purpose,amount,task,kind,status\nH-1,book,200,trip,lodging,pending\nH-2,book,300,trip,lodging,paid", "--apply", "--receipts", "bare").want(1, "Put right: 1.")
	s.wantPaid("trip", 300)
}

func TestARefundWhoseKeyIsNoneIsPartOfItsCancellation(t *testing.T) {
	t.Parallel()
	const sale = "id,purpose,of,key,amount\nH-1,book,,,300\n"
	old, dir := newSite(t, localcluster.Options{Nodes: 1}), t.TempDir()
	old.sell("trip", "book", client.Effect{Amount: 300, Purpose: client.Book}, "H-1")
	old.backUp(dir)
	s := restore(t, dir, localcluster.Options{Nodes: 3})
	s.reconcile(sale+"C-1,cancel,H-1,,300", "--apply").want(0)
	s.reconcile(sale + "C-1,cancel,H-1,,0\nR-1,refund,H-1,none,300").want(0)
}
