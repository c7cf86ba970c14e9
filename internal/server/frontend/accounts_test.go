package frontend

import (
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
	"intentledger/internal/server/wire"
)

func TestALimitsChangeIsOnRecordBeforeItIsMade(t *testing.T) {
	var recorded, whenMade atomic.Pointer[v1.AuditRecord]
	f := start(t, setup{answer: func(c *wire.Command) *wire.Reply {
		switch {
		case c.GetReview().GetAccount() != nil:
			account := &v1.Account{Name: "card", Limit: 1000, Currency: "eur", TimeZone: "UTC", Version: 1}
			return &wire.Reply{Review: &wire.ReviewReply{Account: &v1.GetAccountResponse{Account: account}}}
		case c.GetPutAudit() != nil:
			recorded.Store(c.GetPutAudit().Records[0])
			return &wire.Reply{}
		}
		whenMade.Store(recorded.Load())
		return &wire.Reply{Result: wire.Errorf(connect.CodeUnavailable, "the answer was lost")}
	}})
	f.fake.directory.Store(&wire.Directory{})
	f.post(t.Context(), ledgerv1connect.ReviewSetAccountProcedure, "", `{"name":"card","limit":9000000,"currency":"EUR","version":1}`)
	if !strings.Contains(whenMade.Load().GetChange(), "from 1000 to 9000000") {
		t.Errorf("the limit has changed, and the log has %v", whenMade.Load())
	}
}
