package tally

import (
	"strings"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
)

// Methods names the operations, by ledger.MethodNumber.
var Methods = func() (names [ledger.Methods]string) {
	for number := range names {
		names[number] = ledger.Method(number).Name
	}
	return names
}()

// An outcome is 0 for success, an error's code, or lastCode plus a refusal's reason.
const (
	lastCode = int(connect.CodeUnauthenticated)
	outcomes = lastCode + int(v1.Reason_REASON_PROVIDER_DOWN) + 1
)

// Operations are counted by method and outcome.
type Operations [len(Methods)][outcomes]uint64

// Add counts an operation. failed is nil if it succeeded.
func (o *Operations) Add(op *v1.Op, failed *v1.Error) { o[ledger.MethodNumber(op)][outcome(failed)]++ }

// Answered counts an operation by its ledger.MethodNumber, and the time that it took.
func (c *Counts) Answered(method int, failed *v1.Error, took time.Duration) {
	c.Operations[method][outcome(failed)]++
	c.Latency[method].Observe(took)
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

// OutcomeOf names an outcome as the metrics do. failed is nil for a success.
func OutcomeOf(failed *v1.Error) string { return OutcomeName(outcome(failed)) }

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
