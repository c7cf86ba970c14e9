package backup

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/tools/localcluster"
)

func (s *site) reconcile(statement string, args ...string) *run {
	s.t.Helper()
	file := filepath.Join(s.t.TempDir(), "may.csv")
	must(s.t, os.WriteFile(file, []byte(statement), 0o644))
	return s.start("reconcile", append([]string{"--provider", "hotel", "--file", file}, args...)...)
}

// sell runs a step of one call at the hotel, and returns its claim. With no receipt, the call must not be made.
func (s *site) sell(task, step string, e client.Effect, receipt string) (c client.Performed) {
	s.t.Helper()
	e.Intent, e.Provider, e.Request = &client.Intent{Kind: "lodging"}, "hotel", []byte("room")
	if e.Currency == "" && (e.Purpose == client.Book || e.Purpose == client.Hold) {
		e.Currency = "usd"
	}
	e.Call = func(_ context.Context, g *client.Grant) ([]byte, error) {
		if receipt == "" {
			s.t.Errorf("%s/%s is called again", task, step)
		}
		_, err := g.ReadToken()
		return []byte(receipt), err
	}
	_, err := s.ledger.Run(s.t.Context(), client.Step{Task: task, Name: step, Lease: time.Minute}, func(ctx context.Context, a *client.Attempt) (_ []byte, err error) {
		c, err = a.Perform(ctx, e)
		return nil, err
	})
	must(s.t, err)
	return c
}

// claimRoom leaves a call under way, and returns its token.
func (s *site) claimRoom(task string) string {
	s.t.Helper()
	attempt := read(s.t, s.api.Ledger.Begin, &v1.BeginRequest{Task: task, Step: "book", AttemptId: "a", LeaseMs: 600_000}).Attempt
	return read(s.t, s.api.Ledger.Claim, &v1.ClaimRequest{Attempt: attempt, ClaimId: "c", Provider: "hotel", Intent: &v1.Intent{Kind: "lodging"}, Request: []byte("room"), Amount: 300}).Claim.Token
}

func (s *site) wantPaid(task string, want int64) {
	s.t.Helper()
	var paid int64
	for _, e := range read(s.t, s.api.Ledger.ListEntries, &v1.ListEntriesRequest{Task: task}).Entries {
		paid += e.Paid
	}
	if paid != want {
		s.t.Errorf("the entries of %s come to %d, want %d", task, paid, want)
	}
}

func TestOneReconcilePutsARestoredLedgerRight(t *testing.T) {
	t.Parallel()
	const inDoubt = 351
	old, dir, room := newSite(t, localcluster.Options{Nodes: 1, Partitions: 4}), t.TempDir(), client.Effect{Amount: 300}
	var statement strings.Builder
	statement.WriteString("token,id,amount,purpose,of,key,status,task,step,kind,request\n")
	for i := range inDoubt {
		fmt.Fprintf(&statement, "%s,H-%d,300,,,,confirmed,open-%[2]d,book,lodging,\n", old.claimRoom(fmt.Sprint("open-", i)), i)
	}
	neverSent := old.claimRoom("unsent")
	old.sell("refunded", "book", client.Effect{Amount: 300, Purpose: client.Book}, `{"id": "H-refunded", "floor": 3}`)
	old.sell("moved", "book", room, `{"id": "H-first"}`)
	old.backUp(dir)
	refund := client.Effect{Amount: 80, Purpose: client.Refund, Key: "noise"}
	fmt.Fprintf(&statement, "%s,R-1,80,refund,H-refunded,noise,confirmed,,,,\n,H-refunded,300,,,,confirmed,,,,\n", old.sell("refunded", "chat", refund, `{"id": "R-1"}`).Token)
	fmt.Fprintf(&statement, "%s,H-forgotten,300,,,,confirmed,forgotten,book,lodging,room\n", old.sell("forgotten", "book", room, `{"id": "H-forgotten"}`).Token)
	statement.WriteString(",H-second,450,,,,confirmed,moved,move,lodging,room\n,H-first,,,,,cancelled,,,,\n")

	s := restore(t, dir, localcluster.Options{Nodes: 3}, "--partitions", "5")
	s.reconcile(statement.String()).want(1, "1 match, 352 differ, 3 are only on the statement, 0 are only in the ledger", "--apply would put right: 355.")
	s.wantPaid("open-0", 0)
	s.reconcile(statement.String(), "--apply").want(0, "Put right: 355.")
	s.reconcile(statement.String(), "--apply").want(0, "356 match, 0 differ")
	s.releaseHold()

	for i := range inDoubt {
		if got, want := s.sell(fmt.Sprint("open-", i), "book", room, "").Receipt, fmt.Sprintf(`{"id":"H-%d"}`, i); string(got) != want {
			t.Fatalf("a retry is handed %s, want %s", got, want)
		}
	}
	s.sell("forgotten", "book", room, "")
	s.sell("refunded", "chat", refund, "")
	s.sell("moved", "move", client.Effect{Amount: 450}, "")
	for task, paid := range map[string]int64{"open-0": 300, "forgotten": 300, "refunded": 220, "moved": 450} {
		s.wantPaid(task, paid)
	}
	waiting := read(t, s.api.Review.ListWaiting, &v1.ListWaitingRequest{}).Claims
	if len(waiting) != 1 || waiting[0].Claim.Token != neverSent || waiting[0].Claim.State != v1.ClaimState_CLAIM_STATE_IN_DOUBT {
		t.Errorf("only the claim with no line should be left, in doubt, but these wait: %v", waiting)
	}
}

func TestReconcileRecordsAnOutsideRefundOnceAndNoBadRow(t *testing.T) {
	t.Parallel()
	s := newSite(t, localcluster.Options{Nodes: 1, Secure: true})
	room := client.Effect{Amount: 30000, Purpose: client.Book, Currency: "eur"}
	sale := s.sell("=trip", "book", room, `"H-1"`)
	s.sell("busy", "book", room, `"H-2"`)
	s.sell("unshown", "book", room, `"H-3"`)
	chat := read(t, s.api.Ledger.Begin, &v1.BeginRequest{Task: "busy", Step: "chat", AttemptId: "a", LeaseMs: 600_000}).Attempt
	read(t, s.api.Ledger.Claim, &v1.ClaimRequest{
		Attempt: chat, ClaimId: "c", Provider: "hotel", Intent: &v1.Intent{Kind: "lodging"}, Amount: 100, Terms: &v1.Terms{Purpose: client.Refund, Key: "towel"},
	})
	statement := "Hotel Harbour, May\r\nReference;Type;Of;Amount;Currency;Guest\r\n" +
		"H-1;book;;300,00 €;EUR;Ann\r\nH-2;book;;300,00 €;EUR;Bo\r\nR-1;refund;H-1;-80,00 €;EUR;Ann\r\nR-2;refund;H-2;-5,00 €;EUR;Bo\r\nR-3;refund;H-1;1.5;EUR;Ann\r\n"
	format := []string{"--column", "id=Reference", "--column", "purpose=Type", "--decimals", "2", "--decimal-comma"}

	reader := s.as(read(t, s.api.Admin.CreateKey, &v1.CreateKeyRequest{Name: "finance", Role: v1.Role_ROLE_READER, Namespace: "default"}).Secret)
	reader.reconcile(statement, format...).want(1, "2 match, 0 differ, 2 are only on the statement, 1 are only in the ledger, 0 are ambiguous, 1 are bad", "not used: guest")
	reader.reconcile(statement, append(format, "--apply")...).want(1, "permission_denied")
	s.reconcile(statement, append(format, "--until", "2020-01-01")...).want(1, "0 are only in the ledger")
	s.reconcile(statement, append(format, "--namespace", "other")...).want(1, `no provider "hotel"`)
	s.wantPaid("=trip", 30000)

	out := filepath.Join(t.TempDir(), "out.csv")
	s.reconcile(statement, append(format, "--apply", "--out", out)...).want(1, "Put right: 1.", "differences left: 3")
	written, err := os.ReadFile(out)
	must(t, err)
	for _, want := range []string{"provider_only,5,'=trip,", "record,done", "is not final; report this again", `bad,7,,,R-3,,,"amount: ""1.5"" is unclear`, "ledger_only,,unshown,"} {
		if !strings.Contains(string(written), want) {
			t.Errorf("want %q in:\n%s", want, written)
		}
	}
	webhook := &v1.ReportRequest{Token: sale.Token, Outcome: v1.Report_REPORT_CONFIRMED, Amount: new(int64(8000)), Terms: &v1.Terms{Purpose: client.Refund, Key: "R-1"}}
	read(t, s.api.Ledger.Report, webhook)
	webhook.Terms.Key = "R-4"
	read(t, s.api.Ledger.Report, webhook)
	s.reconcile(statement+"R-4;refund;H-1;80;EUR;Ann\r\n", append(format, "--apply")...).want(1, "4 match")
	s.wantPaid("=trip", 14000)
	s.wantPaid("busy", 30000)
}

func TestACancellationComesAfterItsSalesOtherFixes(t *testing.T) {
	t.Parallel()
	old, dir, room := newSite(t, localcluster.Options{Nodes: 1}), t.TempDir(), client.Effect{Amount: 300, Purpose: client.Book}
	old.sell("doubted", "book", room, `"H-1"`)
	old.sell("by-hand", "book", room, `"H-2"`)
	chat := read(t, old.api.Ledger.Begin, &v1.BeginRequest{Task: "doubted", Step: "chat", AttemptId: "a", LeaseMs: 600_000}).Attempt
	refund := read(t, old.api.Ledger.Claim, &v1.ClaimRequest{
		Attempt: chat, ClaimId: "c", Provider: "hotel", Intent: &v1.Intent{Kind: "lodging"}, Amount: 80, Terms: &v1.Terms{Purpose: client.Refund, Key: "noise"},
	}).Claim.Token
	statement := "token,id,purpose,of,amount,key\n,H-1,book,,300,\n" + refund + ",R-1,refund,H-1,80,\n,C-1,cancel,H-1,220,\n" +
		",H-2,book,,300,\n,R-2,refund,H-2,80,R-2\n,C-2,cancel,H-2,200,\n" +
		fmt.Sprintf("%s,H-3,book,,320,\n,C-3,cancel,%[1]s,320,\n", old.claimRoom("dearer"))
	old.backUp(dir)

	s := restore(t, dir, localcluster.Options{Nodes: 3})
	s.reconcile(statement, "--apply").want(0, "Put right: 6.")
	s.reconcile(statement).want(0, "8 match")
	s.wantPaid("doubted", 0)
	s.wantPaid("dearer", 0)
	s.wantPaid("by-hand", 20)
}

func TestAForgottenFollowUpIsRecordedOnlyWithItsStepsKey(t *testing.T) {
	t.Parallel()
	old, dir := newSite(t, localcluster.Options{Nodes: 1}), t.TempDir()
	room := old.sell("refunded", "book", client.Effect{Amount: 300, Purpose: client.Book}, `"H-1"`).Token
	old.sell("captured", "book", client.Effect{Amount: 500, Purpose: client.Hold}, `"H-2"`)
	old.backUp(dir)

	s := restore(t, dir, localcluster.Options{Nodes: 3})
	refund := strings.Fields("--task refunded --kind lodging --provider hotel --purpose refund --amount 80 --of " + room)
	s.start("import", append(refund, "--id", "R-1")...).want(1, "would make it again")
	s.start("import", append(refund, "--id", "R-1", "--step-key", "noise")...).want(0, "Imported")
	s.start("import", append(refund, "--id", "R-1", "--step-key", "noise")...).want(0, "already")
	s.start("import", append(refund, "--id", "R-1")...).want(0, "already")
	s.start("import", append(refund, "--id", "R-1", "--step-key", "towel")...).want(1, "under another key")
	s.start("import", append(refund, "--id", "R-2", "--step-key", "noise")...).want(1, "with another id")
	capture, fromNowOn := "id,purpose,of,amount,key\nC-1,capture,H-2,200,", []string{"--apply", "--since", "2100-01-01"}
	s.reconcile(capture, fromNowOn...).want(1, "would make it again")
	s.reconcile("id,purpose,of,amount,key\nR-1,refund,H-1,80,noise", fromNowOn...).want(0) // Another statement of that name.
	s.start("release-hold").want(1, `lacks 1 lines of "may.csv, which begins with C-1"`)
	s.start("release-hold", "--accept-data-loss").want(1, "--accept-unplaced")
	s.reconcile(capture+"none", fromNowOn...).want(0, "Put right: 1.")
	s.releaseHold()

	s.sell("refunded", "chat", client.Effect{Amount: 80, Purpose: client.Refund, Key: "noise"}, "")
	s.sell("captured", "pay", client.Effect{Amount: 200, Purpose: client.Capture}, "")
	s.wantPaid("refunded", 220)
	s.wantPaid("captured", 200)
}

func TestOneRunRebuildsWholeSalesAndBarsWhatWasNeverSent(t *testing.T) {
	t.Parallel()
	old, dir := newSite(t, localcluster.Options{Nodes: 1}), t.TempDir()
	old.claimRoom("unsent")
	statement := "token,id,purpose,of,amount,key,task,kind\n" + old.claimRoom("doubted") + ",H-1,book,,300,,,\n,R-1,refund,H-1,80,R-1,,\n" +
		"L,L-2,release,H-2,,none,,\nC,C-2,capture,H-2,300,none,,\nAAAAAAAAAAAAAAAAAAAA,H-2,hold,,500,,held,lodging\n"
	old.backUp(dir)

	s := restore(t, dir, localcluster.Options{Nodes: 3})
	flags := strings.Fields("--apply --receipts string --since 2020-01-01 --bar-before 2100-01-01")
	s.reconcile(statement+",H-9,book,,300,,,\n", flags...).want(1, "Put right: 5.", "line 7 may be its own")
	s.reconcile(statement, flags...).want(0, "[bar: done]", "Put right: 1.")
	s.wantPaid("doubted", 220)
	s.wantPaid("held", 300)
}

func TestAChargeIsImportedThoughItsRoomWasInDoubt(t *testing.T) {
	t.Parallel()
	old, dir := newSite(t, localcluster.Options{Nodes: 1}), t.TempDir()
	statement := "token,id,amount,task,step,kind,needs\n" + old.claimRoom("trip") + ",H-1,300,,,,\n,P-1,300,trip,pay,payment,lodging\n"
	old.backUp(dir)

	s := restore(t, dir, localcluster.Options{Nodes: 3})
	s.reconcile(statement, "--apply", "--receipts", "string").want(0, "Put right: 2.")
	s.releaseHold()
	s.sell("trip", "book", client.Effect{Amount: 300}, "")
	s.wantPaid("trip", 600)
}

func TestARoundedIDIsNotRecorded(t *testing.T) {
	t.Parallel()
	s := newSite(t, localcluster.Options{Nodes: 1})
	s.sell("trip", "book", client.Effect{Amount: 300, Purpose: client.Book}, `"H-1"`)
	s.reconcile("id,purpose,of,amount\nH-1,book,,300\n8835511210681140000,refund,H-1,80\n", "--apply").want(1, "may have been rounded")
	s.wantPaid("trip", 300)
}

// planted books so many rooms, in tasks of perTask. It returns their statement, of which one line in a thousand
// is wrong, one missing and one extra, and what reconcile must say of it.
func (s *site) planted(rooms, perTask int) (statement string, says []string) {
	lines, tokens := make([]string, rooms), make([]string, rooms)
	var group errgroup.Group
	group.SetLimit(512)
	for i := range rooms {
		group.Go(func() error {
			task := fmt.Sprint("trip-", i%(rooms/perTask))
			b, err := s.book(s.t.Context(), task, fmt.Sprint("guest-", i), make([]byte, 200))
			line := func(token string, amount int) string {
				return fmt.Sprintf("%s,%[1]s,%d,%s,lodging,guest-%d\n", token, amount, task, i)
			}
			switch lines[i], tokens[i] = line(b.token, 0), b.token; i % 1000 {
			case 1:
				lines[i] = line(b.token, 1)
			case 2:
				lines[i] = ""
			case 3:
				lines[i] += line(fmt.Sprint("EXTRA", i), 5)
			}
			return err
		})
	}
	must(s.t, group.Wait())
	for i := 0; i < rooms; i += 1000 {
		says = append(says, fmt.Sprintf("differs, line %d, %s", i+3, tokens[i+1]), "ledger_only, "+tokens[i+2], fmt.Sprintf("provider_only, line %d:", i+5))
	}
	return "token,id,amount,task,kind,subject\n" + strings.Join(lines, ""), append(says,
		fmt.Sprintf("%d match, %d differ, %[2]d are only on the statement, %[2]d are only in the ledger, 0 are ambiguous, 0 are bad", rooms-rooms/500, rooms/1000))
}

var (
	statementLines = flag.Int("lines", 6000, "the length of the statement in TestEveryPlantedLineIsFound")
	roomsPerTask   = flag.Int("per-task", 0, "how many of them each task has; by default both 2 and half of all")
)

// A partition's tasks take several pages, and so does one large task.
func TestEveryPlantedLineIsFound(t *testing.T) {
	t.Parallel()
	for _, perTask := range slices.Compact([]int{cmp.Or(*roomsPerTask, 2), cmp.Or(*roomsPerTask, *statementLines/2)}) {
		s := newSite(t, localcluster.Options{Nodes: 3, Partitions: 6})
		statement, says := s.planted(*statementLines, perTask)
		r, began := s.reconcile(statement), time.Now()
		r.want(1, says...)
		t.Logf("%d lines, in tasks of %d, took %v and %v of CPU", *statementLines, perTask, time.Since(began), r.cmd.ProcessState.UserTime())
	}
}

func TestAForgottenCancellationThatFailedUsesUpItsKey(t *testing.T) {
	t.Parallel()
	old, dir := newSite(t, localcluster.Options{Nodes: 1}), t.TempDir()
	room := old.sell("trip", "book", client.Effect{Amount: 300, Purpose: client.Book}, `"H-1"`).Claim
	old.backUp(dir)

	s := restore(t, dir, localcluster.Options{Nodes: 3})
	const statement = "id,purpose,of,amount,status\nH-1,book,,300,paid\nC-1,cancel,H-1,300,failed\n"
	s.reconcile(statement).want(1, "1 match")
	s.reconcile(statement, "--apply").want(0, "Put right: 1.")
	s.reconcile(statement, "--apply").want(0, "2 match")
	now := read(t, s.api.Review.FindClaim, &v1.FindClaimRequest{Token: room.Token}).Claim
	if now.State != v1.ClaimState_CLAIM_STATE_DUPLICATE || client.CancelKey(now) == client.CancelKey(room) {
		t.Errorf("the room is %v, and its next cancellation has the key %s", now.State, client.CancelKey(now))
	}
	s.reconcile(statement+"C-2,cancel,H-1,300,failed\n", "--apply").want(1, "cancel the sale at its provider")
}

func TestADryRunPromisesOnlyWhatApplyCanRead(t *testing.T) {
	t.Parallel()
	s := newSite(t, onePartition)
	statement := "id,task,kind,purpose,amount,currency,made-at\n" +
		"ch_1,order-1,payment,charge,80,EUR,1/3/2025 10:00\nch_2,order-2,payment,charge,80,EUR,2025-01-03T10:00:00+0000\n"
	s.reconcile(statement, "--receipts", "string").want(1, "is not a time with its zone", "would put right: 1.")
	s.reconcile(statement, "--receipts", "string", "--apply").want(1, "Put right: 1.")
}

func TestALineWhoseSlotIsInDoubtIsToldToBarThatClaim(t *testing.T) {
	t.Parallel()
	old, dir := newSite(t, onePartition), t.TempDir()
	old.claimRoom("trip")
	old.backUp(dir)
	restore(t, dir, oneNode, "--replicas", "1").reconcile("id,task,kind,amount\nH-1,trip,lodging,0\n", "--receipts", "string", "--apply").want(1, "settle it as barred")
}
