package backup

import (
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/tools/localcluster"
)

func TestARecordedRefundKeepsItsKeyItsTokenAndItsPeriod(t *testing.T) {
	t.Parallel()
	const token, header = "AAAABBBBCCCCDDDDEEEE", "token,id,purpose,of,amount,key\n"
	s, may := newSite(t, localcluster.Options{Nodes: 1, Secure: true}), strings.Fields("--apply --since 2020-05-01 --until 2020-06-01")
	s.sell("trip", "book", client.Effect{Amount: 300, Purpose: client.Book}, `"H-1"`)
	made := s.start("key create finance", strings.Fields("--role operator --namespace default --allow settle:hotel")...)
	made.want(0)
	words := strings.Fields(made.output.String())
	finance := s.as(words[len(words)-1])

	finance.reconcile(header+token+",R-1,refund,H-1,80,1.00246E+11\n", may...).want(1, "a spreadsheet has rounded")
	finance.reconcile(header+token+",R-1,refund,H-1,80,100245873316\n", may...).want(0, "Put right: 1.")
	s.wantPaid("trip", 220)
	s.reconcile(header+",H-1,book,,300,\n", "--since", "2020-06-01").want(0)
	read(t, s.api.Ledger.Report, &v1.ReportRequest{Task: "trip", Token: token, Outcome: v1.Report_REPORT_ENDED})
	s.wantPaid("trip", 300)
}

func TestOnlyAWholeReleaseEndsAHold(t *testing.T) {
	t.Parallel()
	const lines = "id,purpose,of,amount\nH-1,hold,,500\nL-1,release,H-1,"
	s := newSite(t, localcluster.Options{Nodes: 1})
	token := s.sell("trip", "hold", client.Effect{Amount: 500, Purpose: client.Hold}, `"H-1"`).Token
	s.reconcile(lines+"100", "--apply").want(1, "all that is held, which is 500")
	s.start("claim show "+token).want(0, "COMMITTED")
	s.reconcile(lines+"500", "--apply").want(0, "Put right: 1.")
	s.start("claim show "+token).want(0, "COMPENSATED")
}

func TestAnImportedSaleHasItsTermsOrIsRefused(t *testing.T) {
	t.Parallel()
	const header = "token,id,purpose,amount,task,kind,subject\n"
	s, apply := newSite(t, localcluster.Options{Nodes: 1}), strings.Fields("--apply --receipts bare")
	s.reconcile(header+",H-1,book,300,820982911946154000,lodging,\n,H-2,book,300,trip,lodging,4830019274650180\n", apply...).want(1, "differences left: 2", "may have been rounded")
	s.reconcile(header+"AAAABBBBCCCCDDDDEEEE,H-1,book,JPY 300,trip,lodging,ann\n", apply...).want(0)
	again := "--task trip --kind lodging --subject ann --provider hotel --token AAAABBBBCCCCDDDDEEEE --receipt H-1 --amount 300 "
	s.start("import", strings.Fields(again+"--currency jpy --purpose book")...).want(0, "on record already")
	for _, term := range []string{"--currency eur", "--purpose hold", "--exclusive yes", "--request harbour"} {
		s.start("import", strings.Fields(again+term)...).want(1, "is on record without this")
	}
}

func TestAHeldLedgerDoesNotSayThatNoAccountIsTroubled(t *testing.T) {
	t.Parallel()
	old, dir := newSite(t, localcluster.Options{Nodes: 1}), t.TempDir()
	old.backUp(dir)
	s := restore(t, dir, localcluster.Options{Nodes: 3})
	for _, task := range []string{"trip-1", "trip-2"} {
		s.start("import", strings.Fields("--kind lodging --subject ann --provider hotel --exclusive yes --amount 300 --task "+task)...).want(0)
	}
	s.start("account list", "--troubled").want(1, "would not be whole")
	s.releaseHold()
	until(t, "the recount", func() bool {
		return !read(t, s.api.Review.ListAccounts, &v1.ListAccountsRequest{Troubled: true}).Recounting
	})
	s.start("account list", "--troubled").want(1, "One exclusive slot is held by")
}

func TestASaleInDoubtIsConfirmedRefundedAndCancelled(t *testing.T) {
	t.Parallel()
	old, dir := newSite(t, localcluster.Options{Nodes: 1}), t.TempDir()
	statement := "token,id,purpose,of,key,amount,status\n" + old.claimRoom("trip") + ",H-1,book,,,300,cancelled\n,R-1,refund,H-1,bag,80,paid\n,C-1,cancel,H-1,,200,paid\n"
	old.backUp(dir)
	s := restore(t, dir, localcluster.Options{Nodes: 3})
	s.reconcile(statement, "--apply", "--receipts", "bare").want(0, "Put right: 3.")
	s.reconcile(statement).want(0, "3 match")
	s.wantPaid("trip", 20)
}

func TestARecordedCancellationStaysInItsPeriod(t *testing.T) {
	t.Parallel()
	const header = "token,purpose,amount,status,made-at\n"
	old, dir, sales, cancellations := newSite(t, localcluster.Options{Nodes: 1}), t.TempDir(), header, header
	for task, line := range map[string]string{
		"dated": ",cancel,270,paid,2020-05-09T13:00:00Z\n", "undated": ",cancel,270,paid,\n", "by-status": ",book,300,cancelled,2020-05-02T13:00:00Z\n",
	} {
		token := old.sell(task, "book", client.Effect{Amount: 300, Purpose: client.Book}, task).Token
		sales, cancellations = sales+token+",book,300,paid,\n", cancellations+token+line
	}
	old.backUp(dir)
	s := restore(t, dir, localcluster.Options{Nodes: 3})
	s.reconcile(cancellations, strings.Fields("--apply --since 2020-05-01 --until 2020-06-01")...).want(0, "Put right: 3.")
	s.reconcile(sales, "--since", "2020-06-01").want(0)
	s.reconcile(sales, "--until", "2020-05-10").want(1, "of dated", "1 are only in the ledger")
	s.reconcile(sales, "--until", "2020-06-01").want(1, "3 are only in the ledger")
}
