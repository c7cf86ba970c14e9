package rules

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"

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
	case isVoid(claim) && shown.differs && !shown.shows:
		return false, nil
	case isVoid(claim):
	case claim.Pending && len(claim.Receipt) > 0: // The provider has taken the call, so the record need not show that.
		if shown.differs {
			return false, errUnlike
		}
	case claim.NeverAssume:
		return false, errRefused
	case shown.differs || !shown.shows:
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
	receipt, _ := jsondoc.At(c.Stored(claim.Receipt).Document(), "").(jsondoc.Object)
	return len(receipt) > 0 && !c.compare(claim, record).differs && Asked{Values: receipt}.compare(record, c.Result == "") == likeness{shows: true}
}

func isVoid(claim *client.Claim) bool { return claim.State == v1.ClaimState_CLAIM_STATE_VOID }

// MayUndo is false for a stray that only its unique value ties to its claim. That is kept, and so listed for a person.
func (k *Check) MayUndo(claim *client.Claim) bool {
	return !k.Unique || claim.State != v1.ClaimState_CLAIM_STATE_STRAY || hasToken(claim.Receipt, claim)
}

func (c Checker) compare(claim *client.Claim, record any) likeness {
	asked := c.Asked(claim)
	asked.answered = c.Stored(claim.Receipt).Document()
	if r := c.RuleOf(claim); r != nil {
		asked.Task, asked.Owners = PathsIn(r.Task), append(asked.Owners, PathsIn(r.Subject)...)
	}
	return asked.compare(record, c.Result == "")
}

// PathsIn returns the names that a template's placeholders read.
func PathsIn(t Template) (paths []string) {
	for _, ref := range t.Refs() {
		paths = append(paths, ref.Path)
	}
	return paths
}
