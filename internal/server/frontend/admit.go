package frontend

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

// admit is the one door for operations, unary or streamed. It checks the key's role, then
// the operation, then for room. If all is well the caller owes the cost to room.
func admit(who *identity, op *v1.Op, room *allowance) (*wire.Command, cost, *v1.Error) {
	role, p := classify(op)
	if denied := who.need(role); denied != nil {
		return nil, cost{}, denied
	}
	if bad := ledger.Prepare(op); bad != nil {
		return nil, cost{}, bad
	}
	c := cost{costOps: 1}
	if size := int64(op.SizeVT()); size > smallMessageBytes {
		c[costLargeOpBytes] = size
	} else {
		c[costSmallOpBytes] = size
	}
	if op.WaitMs() > 0 && p != urgent {
		c[costWaiters] = 1
	}
	if full := room.take(c, p); full != nil {
		return nil, cost{}, full
	}
	cmd := wire.ForOp(who.ledgerNamespace(), op)
	if role == v1.Role_ROLE_OPERATOR {
		cmd.Actor = who.key.Name
	}
	return cmd, c, nil
}

// classify returns the least role that may send an operation, and its priority.
func classify(op *v1.Op) (v1.Role, priority) {
	switch r := op.GetRequest().(type) {
	case *v1.Op_GetTask, *v1.Op_GetStanding, *v1.Op_ListEffects, nil: // Anyone may be told that an operation is empty.
		return v1.Role_ROLE_READER, newWork
	case *v1.Op_Begin, *v1.Op_SetTask:
		return v1.Role_ROLE_AGENT, newWork
	case *v1.Op_Claim, *v1.Op_ClaimAll, *v1.Op_Report, *v1.Op_Decide, *v1.Op_Resolve:
		return v1.Role_ROLE_AGENT, ongoing
	case *v1.Op_Renew, *v1.Op_Mark, *v1.Op_Commit, *v1.Op_Fail, *v1.Op_Finish, *v1.Op_Release, *v1.Op_PollChores:
		return v1.Role_ROLE_AGENT, urgent
	case *v1.Op_Settle:
		if slices.ContainsFunc(r.Settle.GetFindings(), (*v1.Finding).GetManual) {
			return v1.Role_ROLE_OPERATOR, urgent
		}
		return v1.Role_ROLE_AGENT, urgent
	}
	// SetProvider: its late-call bound decides when "not found" may void a claim.
	return v1.Role_ROLE_OPERATOR, newWork
}

// requestPriority ranks an HTTP request before its body has been read.
func requestPriority(path string) priority {
	switch path {
	case ledgerv1connect.LedgerClaimProcedure, ledgerv1connect.LedgerDecideProcedure, ledgerv1connect.LedgerResolveProcedure,
		ledgerv1connect.LedgerClaimAllProcedure, ledgerv1connect.LedgerReportProcedure:
		return ongoing
	case ledgerv1connect.LedgerRenewProcedure, ledgerv1connect.LedgerCommitProcedure, ledgerv1connect.LedgerFailProcedure,
		ledgerv1connect.LedgerFinishProcedure, ledgerv1connect.LedgerReleaseProcedure, ledgerv1connect.LedgerPollChoresProcedure,
		ledgerv1connect.LedgerMarkProcedure, ledgerv1connect.LedgerSettleProcedure, ledgerv1connect.StreamExchangeProcedure:
		return urgent
	}
	return newWork
}
