package rules

import (
	"bytes"
	"context"
	"errors"
	"math/big"
	"slices"
	"strings"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/tools/jsondoc"
)

// A search by a unique field finds the one record with that value. Another task or a person may have made it, so
// it counts as a call's own only on evidence. See journal/whose-record.md.

var (
	errSharedValue = errors.New("another call of the task has the same value in the field that is said to be unique, so a person must say whose record it is")
	errRefused     = errors.New("the call was refused, and a record has its unique value, so a person must say whose record it is")
	errUnlike      = errors.New("a record has the call's unique value, but does not show the rest of its request, so a person must say whose record it is")
)

// isItsOwn judges what a search by a unique field has found. For a void claim it errs towards yes, which only has the record listed.
func (c Checker) isItsOwn(ctx context.Context, claim *client.Claim, hit Answer) (bool, error) {
	receipt, _ := hit.Record(c.Result) // With none there is no evidence.
	record := c.Stored(receipt).Document()
	if hasToken(receipt, claim) {
		return true, nil
	}
	shown := c.compare(claim, record)
	switch {
	case isVoid(claim) && shown == differs:
		return false, nil
	case isVoid(claim):
	case claim.Pending && len(claim.Receipt) > 0: // The provider has taken the call, and its answer shows whether it rewrites fields.
		if shown == differs && c.compare(claim, c.Stored(claim.Receipt).Document()) != differs {
			return false, errUnlike
		}
	case claim.NeverAssume:
		return false, errRefused
	case shown != agrees:
		return false, errUnlike
	}
	return c.isNoOtherCalls(ctx, claim, record, c.Ended.Match(hit))
}

func hasToken(receipt []byte, claim *client.Claim) bool {
	return bytes.Contains(receipt, []byte(claim.Token))
}

// isNoOtherCalls looks at the task's other calls. The retry of a call that was void has the same value, and its effect is no stray.
// An API may also go on listing what was cancelled, and keep a failed record of a call that it declined.
func (c Checker) isNoOtherCalls(ctx context.Context, claim *client.Claim, record any, hasEnded bool) (bool, error) {
	wanted, err := c.SearchFor(claim)
	if err != nil {
		return false, err
	}
	others, err := AllClaims(ctx, c.Ledger, claim.Task, func(other *client.Claim) bool {
		if other.Token == claim.Token || other.Provider != claim.Provider || isVoid(other) && !hasEnded {
			return false
		}
		theirs, err := c.SearchFor(other)
		return err == nil && (strings.EqualFold(theirs, wanted) || isVoid(claim) && c.isRecordOf(other, record))
	})
	if err != nil || len(others) == 0 {
		return err == nil, err
	}
	mayHaveMadeIt := func(other *client.Claim) bool {
		return hasEnded || other.State != v1.ClaimState_CLAIM_STATE_COMPENSATED || other.Fence > claim.Fence
	}
	if isVoid(claim) && slices.ContainsFunc(others, mayHaveMadeIt) {
		return false, nil
	}
	return false, errSharedValue
}

// isRecordOf reports whether a claim's receipt shows the very record, however its request spelled the unique value.
func (c Checker) isRecordOf(claim *client.Claim, record any) bool {
	return c.compare(claim, record) != differs && likenessOf(jsondoc.At(c.Stored(claim.Receipt).Document(), ""), jsondoc.At(record, "")) == agrees
}

func isVoid(claim *client.Claim) bool { return claim.State == v1.ClaimState_CLAIM_STATE_VOID }

// MayUndo is false for a stray that only its unique value ties to its claim. That is kept, and so listed for a person.
func (k *Check) MayUndo(claim *client.Claim) bool {
	return !k.Unique || claim.State != v1.ClaimState_CLAIM_STATE_STRAY || hasToken(claim.Receipt, claim)
}

// likeness is what a record shows of a request. Of several fields' the greatest counts.
type likeness int

const (
	silent likeness = iota
	agrees
	differs
)

// compare sets a record against a claim's request. Any record that is found has the values that were searched
// for, so they are evidence only if the request has no others.
func (c Checker) compare(claim *client.Claim, record any) likeness {
	all, rest := c.Asked(claim)
	record = jsondoc.At(record, "")
	if likenessOf(all, record) == differs {
		return differs
	}
	hasMore := false
	jsondoc.MapLeaves(rest, func(leaf any) any {
		hasMore = hasMore || jsondoc.Scalar(leaf) != ""
		return nil
	})
	if !hasMore {
		return agrees
	}
	return likenessOf(rest, record)
}

// likenessOf looks only at what both have, under the same names and in the same shape.
func likenessOf(asked, shown any) (found likeness) {
	switch asked := asked.(type) {
	case jsondoc.Object:
		fields, _ := shown.(jsondoc.Object)
		for name, value := range asked {
			found = max(found, likenessOf(value, fields[name]))
		}
	case []any:
		items, _ := shown.([]any)
		for _, value := range asked {
			found = max(found, likenessInList(value, items))
		}
	default:
		if a, b := jsondoc.Scalar(asked), jsondoc.Scalar(shown); a != "" && b != "" {
			found = differs
			if isSameValue(a, b) {
				found = agrees
			}
		}
	}
	return found
}

// likenessInList allows for a list that the provider has sorted, or added to.
func likenessInList(asked any, items []any) (found likeness) {
	for _, item := range items {
		one := likenessOf(asked, item)
		if one == agrees {
			return agrees
		}
		found = max(found, one)
	}
	return found
}

// isSameValue allows for how providers respell texts, numbers and times.
func isSameValue(a, b string) bool {
	if plainNumber.MatchString(a) && plainNumber.MatchString(b) {
		x, _ := new(big.Rat).SetString(a)
		y, _ := new(big.Rat).SetString(b)
		return x.Cmp(y) == 0
	}
	x, notTime := time.Parse(time.RFC3339, a)
	if y, err := time.Parse(time.RFC3339, b); notTime == nil && err == nil {
		return x.Equal(y)
	}
	return strings.EqualFold(strings.Join(strings.Fields(a), " "), strings.Join(strings.Fields(b), " "))
}
