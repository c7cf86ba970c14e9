package api

import (
	"testing"

	"intentledger/internal/tools/localcluster/clustertest"
)

func TestANumberInAFlagIsDecimal(t *testing.T) {
	s := newShell(t)
	k := callerOf(t, clustertest.Start(t, 1), 0)
	k.ok("Ledger/SetProvider", `{"name":"cards"}`)
	settled, reported := k.doubt("settled", "cards"), k.doubt("reported", "cards")
	settle := "settle settled " + settled + " --outcome exists --note statement --addr " + k.addr
	s.want(2, "whole number", "%s --amount 0x30D4", settle)
	s.want(0, "with the amount 12500", "%s --amount 00012500", settle)
	s.want(0, "with the amount 12900", "report %s --outcome confirmed --amount 00012900 --addr %s", reported, k.addr)
}
