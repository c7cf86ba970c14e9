package tally

import (
	"strings"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
)

// Methods names the operations, in the order of their fields. The first stands for an empty one.
var Methods = [...]string{
	"none", "Begin", "Renew", "Decide", "Finish", "Release", "Claim", "Commit", "Fail", "Resolve",
	"SetTask", "GetTask", "ListEffects", "SetProvider", "PollChores", "Settle", "Mark", "ClaimAll", "Report", "GetStanding",
}

// An outcome is 0 for success, an error's code, or lastCode plus a refusal's reason.
const (
	lastCode = int(connect.CodeUnauthenticated)
	outcomes = lastCode + int(v1.Reason_REASON_UNFOUNDED) + 1
)

// Operations are counted by method and outcome.
type Operations [len(Methods)][outcomes]uint64

// Add counts an operation. failed is nil if it succeeded.
func (o *Operations) Add(op *v1.Op, failed *v1.Error) { o[method(op)][outcome(failed)]++ }

// Answered counts an operation, and the time that it took.
func (c *Counts) Answered(op *v1.Op, failed *v1.Error, took time.Duration) {
	m := method(op)
	c.Operations[m][outcome(failed)]++
	c.Latency[m].Observe(took)
}

func outcome(failed *v1.Error) int {
	if failed == nil {
		return 0
	}
	// The error may come from a newer node, which has more reasons.
	if reason := int(failed.Refusal.GetReason()); reason > 0 && lastCode+reason < outcomes {
		return lastCode + reason
	}
	if code := int(failed.Code); code > 0 && code <= lastCode {
		return code
	}
	return int(connect.CodeUnknown)
}

// OutcomeName names an index of Operations.
func OutcomeName(outcome int) string {
	switch {
	case outcome == 0:
		return "ok"
	case outcome <= lastCode:
		return connect.Code(outcome).String()
	}
	return strings.ToLower(strings.TrimPrefix(v1.Reason(outcome-lastCode).String(), "REASON_"))
}

func method(op *v1.Op) int {
	switch op.GetRequest().(type) {
	case *v1.Op_Begin:
		return 1
	case *v1.Op_Renew:
		return 2
	case *v1.Op_Decide:
		return 3
	case *v1.Op_Finish:
		return 4
	case *v1.Op_Release:
		return 5
	case *v1.Op_Claim:
		return 6
	case *v1.Op_Commit:
		return 7
	case *v1.Op_Fail:
		return 8
	case *v1.Op_Resolve:
		return 9
	case *v1.Op_SetTask:
		return 10
	case *v1.Op_GetTask:
		return 11
	case *v1.Op_ListEffects:
		return 12
	case *v1.Op_SetProvider:
		return 13
	case *v1.Op_PollChores:
		return 14
	case *v1.Op_Settle:
		return 15
	case *v1.Op_Mark:
		return 16
	case *v1.Op_ClaimAll:
		return 17
	case *v1.Op_Report:
		return 18
	case *v1.Op_GetStanding:
		return 19
	}
	return 0
}
