package api

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"intentledger/internal/tools/localcluster/clustertest"
)

func TestMoneyIsFollowedFromTheCommandLine(t *testing.T) {
	s := newShell(t)
	k := callerOf(t, clustertest.Start(t, 1), 0)
	at := " --addr " + k.addr
	s.want(0, "bank", "provider set bank %s", at)
	s.want(0, "yes", "provider set mail --nothing-to-undo %s", at)
	k.ok("Ledger/SetTask", `{"task":"trip-9","gate":"GATE_STEP","budgets":{"fees":50}}`)
	s.want(0, "version 2", "task set trip-9 --budget card=1000 --currency card=eur --require payment --by 2099-01-01T00:00:00Z %s", at)
	s.want(0, "It must have payment by 2099-01-01T00:00:00.000Z, or its effects are listed.", "task show trip-9 %s", at)
	k.ok("Review/GetHistory", `{"task":"trip-9","newest_first":true}`).has("events.0.settings.gate", "GATE_STEP", "events.0.settings.budgets.fees", "50")
	s.want(0, "No money has moved.", "task entries trip-9 %s", at)

	const payment = "import --task trip-9 --kind payment --provider bank "
	hold := regexp.MustCompile(`[A-Z0-9]{20}`).FindString(s.want(0, "Imported", payment+"--purpose hold --budget card --amount 500 %s", at))
	s.want(0, "in total: payment 0 eur (and 500 held).", "task standing trip-9 %s", at)
	file := filepath.Join(t.TempDir(), "statement.csv")
	if err := os.WriteFile(file, []byte("task,purpose,id,amount\ntrip-9,capture,ch_1,300\ntrip-9,release,rl_1,\ntrip-9,refund,re_1,80\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	s.want(0, "3 imported, 0 on record already", payment+"--of %s --file %s %s", hold, file, at)
	s.want(0, "0 imported, 3 on record already", payment+"--of %s --file %s %s", hold, file, at)
	var refund string
	for range 2 {
		refund = s.want(0, "200 eur after the refund of 20", "report %s --task trip-9 --outcome confirmed --purpose refund --id re_2 --amount 20 %s", hold, at)[:20]
	}
	s.want(0, "195 eur after the refund of 25", "settle trip-9 %s --outcome exists --correct= --amount 25 --note statement %s", refund, at)
	s.want(0, "ended", "report %s --task trip-9 --outcome ended --purpose refund --id re_1 %s", hold, at)
	s.want(0, "At bank in eur: 275 paid, 0 held.", "task entries trip-9 %s", at)
	s.want(0, "in total: payment 275 eur.", "task standing trip-9 %s", at)

	s.want(1, "more than has been paid", "report %s --task trip-9 --outcome confirmed --purpose refund --id re_3 --amount 999 %s", hold, at)
	s.want(2, "give both --id and --purpose", "report %s --outcome confirmed --purpose refund", hold)
	s.want(2, "needs of", payment+"--purpose refund --amount 5")
	s.want(2, "one of --within and --by", "task set trip-9 --require payment")
	s.want(1, "nothing is recorded", "task entries trip-8 %s", at)
}
