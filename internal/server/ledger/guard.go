package ledger

import (
	"bytes"
	"errors"
	"fmt"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/core"
	"intentledger/internal/server/ledger/requests"
	"intentledger/internal/server/wire"
)

// A Guard keeps a bug in the rules from harming a task or stopping a node. Without one, as in tests, Apply panics if a fact
// violates the core. With one, that command is taken back and refused, and the task is listed for a person. So is a
// command at which a rule crashes. A Guard must not be copied.
type Guard struct {
	// Caught hears of each such fault, while the stack is still that of the fault.
	Caught func(task Key, fault error)

	news news
}

// Run calls apply, which must make one call of Apply or FenceSome. cmd is nil for the latter.
func (g *Guard) Run(t *Task, cmd *wire.Command, unixMs int64, apply func() Outcome) (outcome Outcome) {
	before := t.history.End()
	fault := g.try(t, func() { outcome = apply() })
	if fault == nil {
		return outcome
	}
	outcome = Outcome{Result: refusalOf(t.key, fault)}
	// If even this fails, the task stays as it was, and a report is refused so that it comes again.
	_ = g.try(t, func() {
		if answer := t.listFault(cmd, fault, unixMs); answer != nil {
			outcome.Result = answer
		}
	})
	outcome.Changed = t.history.End() != before
	return outcome
}

// try lets the world hear of a change to a task only if all of it succeeds.
func (g *Guard) try(t *Task, change func()) error {
	before := t.history.End()
	g.news.intercept(t)
	fault := g.catch(t.key, change)
	g.news.stopIntercepting()
	if fault == nil {
		g.news.deliver()
		return nil
	}
	g.news.discard()
	if t.history.End() > before {
		t.takeBack(before)
	}
	return fault
}

// catch lets a failure of the store, and a corrupt history, go on up. Those are mended from other replicas.
func (g *Guard) catch(task Key, do func()) (fault error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
			return
		case *core.Violation:
			fault = cause
		case runtimeError:
			fault = cause
		default:
			panic(cause)
		}
		g.Caught(task, fault)
	}()
	do()
	return nil
}

// A runtimeError is a runtime.Error, such as a nil pointer.
type runtimeError interface {
	error
	RuntimeError()
}

// takeBack drops the facts from an offset on, which no Save has seen. A fold cannot be undone, so it folds the whole history again.
// It does not begin at the summary, since the store may show the next one at any moment.
func (t *Task) takeBack(from offset) {
	var stale bool
	if !t.rests() {
		stale = t.archive != nil || t.staleArchive
		t.env.awake.remove(t)
	}
	t.history.Truncate(from)
	t.folded, t.shortcut, t.id = nil, nil, 0
	t.enter()
	defer t.leave()
	t.staleArchive = stale
}

func refusalOf(task Key, fault error) *v1.Result {
	return wire.Failed(&v1.Error{
		Code: uint32(connect.CodeFailedPrecondition), Refusal: &v1.Refusal{Reason: v1.Reason_REASON_CONFLICT},
		Message: fmt.Sprintf("CONFLICT: the ledger has a fault of its own here (%v), so it has not carried this request out. "+
			"Have a person look at %s, and report the node's log as a bug", fault, task.Name),
	})
}

// causeListed is that of a move which only lists its claim. Its payload says why.
const causeListed cause = 31

func (x *call) listWithCause(c *claim, end flags, why []byte) {
	f := x.move(c, c.state, causeListed)
	f.status.flags, f.payload = f.status.flags|end, why
	x.record(&f, nil, c)
}

// listFault records a fault in the task's history, once. It returns the answer to a provider's report, which is recorded with it.
func (t *Task) listFault(cmd *wire.Command, fault error, unixMs int64) *v1.Result {
	t.enter()
	defer t.leave()
	x, report := t.callAt(unixMs), cmd.GetOp().GetReport()
	x.answer = true
	c, why := x.findClaimByText(report.GetToken()), fmt.Appendf(nil, "the ledger refused a request, by a fault of its own (%v)", fault)
	if c == nil {
		report, c = nil, x.claimToList(fault)
	} else {
		why = fmt.Appendf(nil, "a report came that the ledger could not apply (%v): %s", fault, reportInWords(report))
	}
	if c == nil {
		return nil // The task has made no call, so there is nothing to look at.
	}
	listed := x.heir(c)
	if !listed.flags.has(flagContradicted) || report != nil && !bytes.Equal(x.payload(listed.last), why) {
		x.listWithCause(listed, flagContradicted, why)
	}
	if report == nil {
		return nil
	}
	return x.reported(c)
}

func reportInWords(r *v1.ReportRequest) string {
	words := fmt.Sprintf("%v for %s", r.Outcome, r.Token)
	if r.Terms != nil {
		words += fmt.Sprintf(", of the %s with the key %q", requests.PurposeName(r.Terms.Purpose), r.Terms.Key)
	}
	if r.Amount != nil {
		words += fmt.Sprintf(", with the amount %d", *r.Amount)
	}
	if len(r.Receipt) > 0 {
		words += fmt.Sprintf(", with the receipt %q", r.Receipt)
	}
	return words
}

// claimToList is the claim that a violation names, or else the one that moved last. A call under way is shown only once it has
// ended, so a claim that has moved comes first. It is nil for a task with no claim.
func (t rulebook) claimToList(fault error) (c *claim) {
	if v, ok := errors.AsType[*core.Violation](fault); ok && v.Claim != 0 && offset(v.Claim) < t.history.End() {
		if c = t.claimAt(offset(v.Claim)); c.state != claimed {
			return c
		}
	}
	for at := range t.factsBeyond(0, true) {
		var f fact
		switch t.read(at, &f); {
		case f.kind == factMoved && f.status.state != claimed:
			return t.claimAt(f.claim)
		case f.kind == factGranted && c == nil:
			c = t.claimAt(at)
		}
	}
	return c
}
