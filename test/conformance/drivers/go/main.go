// The conformance driver of the Go SDK. ../../README.md has the protocol.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/client/checks"
)

type command struct {
	ID, N, Target, Ms, Limit, Calls                           int64
	Op, Attempt, Task, Step, Kind, Subject, Budget            string
	Provider, Request, Receipt, Result, Key, Value            string
	Token, Outcome, Error, Fail, Requires, Cancel, Corrects   string
	Needs, Replaces, Amends, Subjects, Guard, Ask             string
	Takeover, Revise, Declined, Wait, Reopen, Pending, Priced bool
	Rank, Version                                             uint64
	Amount, Charged                                           *int64
	LeaveUnfounded                                            bool `json:"leave_unfounded"`
	AllowUndone                                               bool `json:"allow_undone"`
	Purpose, Currency, Of, Input, Approval, Otherwise         string
	Accounts                                                  []string
	Failed, Exclusive, Rollback                               bool
	InLoop                                                    bool   `json:"in_loop"`
	NeedsToken                                                string `json:"needs_token"`
	WithinMs                                                  int64  `json:"within_ms"`
	ReleasesRest                                              bool   `json:"releases_rest"`
	NothingToUndo                                             bool   `json:"nothing_to_undo"`
	LeaseMs                                                   int64  `json:"lease_ms"`
	PatienceMs                                                int64  `json:"patience_ms"`
	DeadlineMs                                                int64  `json:"deadline_ms"`
	LateCallBoundMs                                           int64  `json:"late_call_bound_ms"`
	ChoreTimeoutMs                                            int64  `json:"chore_timeout_ms"`
	KeyLifeMs                                                 int64  `json:"key_life_ms"`
	MarginMs                                                  int64  `json:"margin_ms"`
	CheckIn                                                   string `json:"check_in"`
	CheckOut                                                  string `json:"check_out"`
	RequiresSubject                                           string `json:"requires_subject"`
	RequiresIn                                                string `json:"requires_in"`
	RequiresOut                                               string `json:"requires_out"`
	NeedsKind                                                 string `json:"needs_kind"`
	OnLoss                                                    string `json:"on_loss"`
	PendingCheckMs                                            int64  `json:"pending_check_ms"`
	IfDiffers                                                 string `json:"if_differs"`
}

type object = map[string]any

type driver struct {
	ledger                    *client.Client
	out                       sync.Mutex
	asked                     atomic.Int64
	attempts, answers, aborts sync.Map
	unread                    atomic.Pointer[client.Grant]  // The last grant whose call did not read its token.
	undone                    atomic.Pointer[client.Undone] // The last such refusal.
	clockErrorMs              atomic.Int64
}

// errOwn is a tool's or a guard's own refusal.
var errOwn = errors.New("that needs a manager")

func main() {
	d := &driver{}
	d.connect(false)
	for in := json.NewDecoder(os.Stdin); ; {
		var c command
		if in.Decode(&c) != nil {
			return
		}
		if c.Op == "answer" {
			answer, _ := d.answers.LoadAndDelete(c.N)
			answer.(chan command) <- c
			continue
		}
		ctx, abort := context.WithCancel(context.Background())
		d.aborts.Store(c.ID, abort)
		if c.DeadlineMs > 0 {
			time.AfterFunc(ms(c.DeadlineMs), abort)
		}
		go func() {
			reply, err := d.do(ctx, c)
			if err != nil {
				reply = d.failure(err)
			}
			reply["id"] = c.ID
			d.write(reply)
		}()
	}
}

func (d *driver) connect(observeOnly bool) {
	addrs := strings.Split(os.Getenv("INTENTLEDGER_ADDR"), ",")
	ledger, err := client.New(client.Options{Addrs: addrs, WallClock: d.wallClock, ObserveOnly: observeOnly})
	if err != nil {
		log.Fatal(err)
	}
	d.ledger = ledger
}

// observed waits until that many calls have been counted.
func (d *driver) observed(calls int64) object {
	for ; ; time.Sleep(5 * time.Millisecond) {
		counts, total := object{}, int64(0)
		for verdict, n := range d.ledger.Observed() {
			counts[verdict], total = n, total+int64(n)
		}
		if total >= calls {
			return counts
		}
	}
}

func ms(n int64) time.Duration { return time.Duration(n) * time.Millisecond }

func (d *driver) wallClock() time.Time { return time.Now().Add(ms(d.clockErrorMs.Load())) }

func (d *driver) failure(err error) object {
	reply := object{"error": nameOf(err), "message": err.Error(), "advice": client.Advice(err)}
	if failed, ok := errors.AsType[*client.NotReplaced](err); ok {
		reply["cancelled"] = string(failed.Cancelled.Receipt)
	}
	if refusal, ok := errors.AsType[*client.Error](err); ok {
		reply["standing"] = receipts(refusal.Standing)
		reply["retry_after_ms"] = refusal.RetryAfter.Milliseconds()
	}
	if paused, ok := errors.AsType[*client.Paused](err); ok {
		reply["approval"] = paused.Approval
	}
	if undone, ok := errors.AsType[*client.Undone](err); ok {
		d.undone.Store(undone)
		reply["result"], reply["undone"], reply["standing"] = string(undone.Result), receipts(undone.Effects), receipts(undone.Standing)
	}
	return reply
}

func receipts(claims []*client.Claim) []string {
	list := []string{}
	for _, claim := range claims {
		list = append(list, string(claim.Receipt))
	}
	return list
}

func (d *driver) write(line object) {
	d.out.Lock()
	defer d.out.Unlock()
	_ = json.NewEncoder(os.Stdout).Encode(line) // The harness has gone, and so will the input.
}

func (d *driver) ask(question object) (command, error) {
	n, answer := d.asked.Add(1), make(chan command, 1)
	d.answers.Store(n, answer)
	question["n"] = n
	d.write(question)
	c := <-answer
	if c.Error != "" {
		return c, errors.New(c.Error)
	}
	return c, nil
}

func (d *driver) do(ctx context.Context, c command) (object, error) {
	found, _ := d.attempts.Load(c.Attempt)
	a, _ := found.(*client.Attempt)
	step := client.Step{Task: c.Task, Name: c.Step, Lease: ms(c.LeaseMs), Takeover: c.Takeover, Rank: c.Rank, Patience: ms(c.PatienceMs)}
	step.LeaveUnfounded, step.AllowUndone = c.LeaveUnfounded, c.AllowUndone
	if c.Requires != "" {
		step.Requires = []*client.Intent{{Kind: c.Requires, Subject: c.RequiresSubject, Span: span(c.RequiresIn, c.RequiresOut)}}
	}
	step.Approval, step.Input = c.Approval, []byte(c.Input)
	if c.Reopen {
		step.Reopen = d.undone.Load()
	}
	var err error
	switch c.Op {
	case "begin":
		a, err := d.ledger.Begin(ctx, step)
		if done, ok := errors.AsType[*client.Finished](err); ok {
			return object{"done": true, "result": string(done.Result)}, nil
		} else if err != nil {
			return nil, err
		}
		d.attempts.Store(c.Attempt, a)
		return object{"epoch": a.Epoch()}, nil
	case "perform":
		p, err := a.Perform(ctx, d.effect(a, c))
		return object{
			"provider": p.GetProvider(), "receipt": string(p.GetReceipt()), "amount": p.GetAmount(),
			"existed": p.Existed, "differs": p.Differs, "pending": p.GetPending(), "amended_to": string(p.AmendedTo.GetReceipt()),
		}, err
	case "perform_all":
		return d.performAll(ctx, a, c)
	case "standing":
		return d.standing(ctx, c.Task)
	case "report":
		outcome := v1.Report(v1.Report_value["REPORT_"+strings.ToUpper(c.Outcome)])
		_, err = d.ledger.Report(ctx, client.Report{Token: c.Token, Outcome: outcome, Amount: c.Amount})
	case "record":
		outside := client.Outside{Of: c.Token, Purpose: purposeOf(c.Purpose), Key: c.Key, Amount: c.amount(), Receipt: []byte(c.Receipt), Failed: c.Failed}
		_, err = d.ledger.Record(ctx, outside)
	case "entries":
		return d.entries(ctx, c.Task)
	case "pause":
		approval, err := a.Pause(ctx, c.Key)
		return object{"approval": approval}, err
	case "run":
		result, err := d.ledger.Run(ctx, step, func(ctx context.Context, a *client.Attempt) ([]byte, error) {
			_, _ = d.ask(object{"ask": "work", "id": c.ID})
			p, err := a.Perform(ctx, d.effect(a, c))
			return p.GetReceipt(), err
		})
		return object{"result": string(result)}, err
	case "one_call":
		result, err := d.ledger.Perform(ctx, step, d.effect(nil, c))
		return object{"result": string(result)}, err
	case "decide":
		decide := a.Decide
		if c.Revise {
			decide = a.Revise
		}
		value, err := decide(ctx, c.Key, []byte(c.Value))
		return object{"value": string(value)}, err
	case "inherited":
		claims, err := a.Inherited(ctx)
		return object{"receipts": receipts(claims), "cancelled": receipts(a.Cancelled())}, err
	case "briefing":
		return object{"text": a.Briefing()}, nil
	case "effects":
		effects, err := d.ledger.Effects(ctx, c.Task, 0)
		states := []string{}
		for _, e := range effects {
			states = append(states, strings.ToLower(strings.TrimPrefix(e.Claim.State.String(), "CLAIM_STATE_")))
		}
		return object{"states": states}, err
	case "span":
		nights := span(c.CheckIn, c.CheckOut)
		return object{"from": nights.From, "to": nights.To}, nil
	case "late_read":
		_, err := d.unread.Load().ReadToken()
		return object{"sealed": errors.Is(err, client.ErrSealed)}, nil
	case "close_client":
		d.ledger.Close()
	case "observe":
		d.connect(true)
	case "observed":
		return d.observed(c.Calls), nil
	case "clock":
		d.clockErrorMs.Store(c.Ms)
	case "settle":
		if c.Corrects != "" {
			seen := &client.Claim{Task: c.Task, Token: c.Token, Receipt: []byte(c.Corrects)}
			_, err = d.ledger.Correct(ctx, seen, []byte(c.Receipt), c.Amount, "rang the desk again")
			break
		}
		finding := client.Finding{Outcome: outcomeOf(c.Outcome), Receipt: []byte(c.Receipt), Amount: c.Amount}
		_, err = d.ledger.Settle(ctx, c.Task, c.Token, finding, "rang the desk")
	case "finish":
		err = a.Finish(ctx, []byte(c.Result))
	case "release":
		err = a.Release(ctx)
	case "keep":
		if c.Needs != "" {
			_, err = a.KeepOn(ctx, c.Token, client.NeedToken(c.Needs))
			break
		}
		_, err = a.Keep(ctx, c.Token)
	case "cancel":
		cancel := a.Cancel
		if c.Rollback {
			cancel = a.Rollback
		}
		_, err = cancel(ctx, c.Token)
	case "set_task":
		_, err = d.ledger.SetTask(ctx, c.Task, c.settings())
	case "set_provider":
		err = d.ledger.SetProvider(ctx, d.provider(c))
	case "serve":
		p := d.provider(c)
		if err = d.ledger.SetProvider(ctx, p); err == nil {
			go func() { log.Fatal(d.ledger.Serve(ctx, p)) }()
		}
	case "block":
		time.Sleep(ms(c.Ms))
	case "abort":
		abort, _ := d.aborts.Load(c.Target)
		abort.(context.CancelFunc)()
	default:
		err = fmt.Errorf("unknown op %q", c.Op)
	}
	return object{}, err
}

func span(checkIn, checkOut string) *client.Span {
	if checkIn == "" {
		return nil
	}
	in, _ := time.Parse(time.DateOnly, checkIn)
	out, _ := time.Parse(time.DateOnly, checkOut)
	return client.Nights(in, out)
}

func (d *driver) effect(a *client.Attempt, c command) client.Effect {
	e := client.Effect{
		Intent:   &client.Intent{Kind: c.Kind, Subject: c.Subject, Span: span(c.CheckIn, c.CheckOut)},
		Provider: c.Provider, Request: []byte(c.Request), Budget: c.Budget,
		IfDiffers: map[string]client.Policy{"keep": client.Keep, "replace": client.Replace, "swap": client.Swap, "keep_or_swap": client.KeepOrSwap}[c.IfDiffers],
		Replaces:  c.Replaces, Amends: c.Amends, CancelOnLoss: c.OnLoss == "cancel",
		Amount: c.amount(), Purpose: purposeOf(c.Purpose), Currency: c.Currency, Key: c.Key, Of: c.Of, ReleasesRest: c.ReleasesRest,
		Accounts: c.Accounts, Exclusive: c.Exclusive, InLoop: c.InLoop, Rollback: c.Rollback,
		Call: func(ctx context.Context, g *client.Grant) ([]byte, error) {
			if c.Fail == "unread" {
				d.unread.Store(g)
				return nil, errOwn
			}
			if c.Wait {
				_, _ = d.ask(object{"ask": "wait", "id": c.ID})
			}
			if c.Charged != nil {
				_ = g.Charged(*c.Charged) // ReadToken has the same error.
			}
			token, err := g.ReadToken()
			if err != nil {
				return nil, err
			}
			defer context.AfterFunc(ctx, func() { d.write(object{"ask": "interrupted", "id": c.ID}) })()
			amended := []string{}
			for _, earlier := range g.Amended {
				amended = append(amended, string(earlier.Receipt))
			}
			answer, err := d.ask(object{
				"ask": "call", "id": c.ID, "token": token, "needs": receipts(g.Needs), "amended": amended,
				"amount": g.Amount, "currency": g.Currency, "sale": string(g.SaleReceipt()),
			})
			if answer.Pending {
				g.Pending()
			}
			if answer.Declined {
				return nil, client.Declined(nil)
			}
			if answer.Amount != nil {
				_ = g.Charged(*answer.Amount) // The commit carries it too.
			}
			return []byte(answer.Receipt), err
		},
	}
	if c.Needs != "" {
		e.Needs = append(e.Needs, client.NeedToken(c.Needs))
	}
	if c.NeedsKind != "" {
		e.Needs = append(e.Needs, client.NeedIntent(&client.Intent{Kind: c.NeedsKind}))
	}
	if c.Fail == "guard" {
		e.Before = func(context.Context) error { return errOwn }
	}
	if c.Guard == "wait" {
		e.Before = func(context.Context) error {
			_, err := d.ask(object{"ask": "wait", "id": c.ID})
			return err
		}
	}
	if c.Guard == "pause" {
		e.Before = func(ctx context.Context) error {
			_, err := a.Pause(ctx, "manager")
			return err
		}
	}
	if c.Ask != "" {
		e.Before = func(ctx context.Context) error { return client.Ask(ctx, c.Ask) }
	}
	if c.Priced {
		e.Request, e.Amount, e.Price = nil, 0, priceOfNeeds
	}
	return e
}

func priceOfNeeds(b client.Basis) (request []byte, amount int64, err error) {
	amount, err = b.Total()
	return []byte(strings.Join(receipts(b.Needs), ",")), amount, err
}

func (d *driver) performAll(ctx context.Context, a *client.Attempt, c command) (object, error) {
	call := d.effect(a, c).Call
	batch := client.Batch{Call: func(ctx context.Context, items []*client.Item) error {
		for _, item := range items {
			receipt, err := call(ctx, item.Grant)
			if err != nil {
				item.Fail(err)
			} else {
				item.Done(receipt)
			}
		}
		return nil
	}}
	for subject := range strings.SplitSeq(c.Subjects, ",") {
		e := d.effect(a, c)
		e.Intent.Subject, e.Call = subject, nil
		batch.Effects = append(batch.Effects, e)
	}
	results, err := a.PerformAll(ctx, batch)
	outcomes := make([]string, len(results))
	for i, result := range results {
		outcomes[i] = string(result.GetReceipt())
		if result.Err != nil {
			outcomes[i] = nameOf(result.Err)
		}
	}
	return object{"outcomes": outcomes}, err
}

func (d *driver) standing(ctx context.Context, task string) (object, error) {
	standing, err := d.ledger.Standing(ctx, task)
	if err != nil {
		return nil, err
	}
	var claims []*client.Claim
	for _, effect := range standing.Effects {
		claims = append(claims, effect.Claim)
	}
	return object{"receipts": receipts(claims), "total": sum(standing.Totals), "held": sum(standing.Held)}, nil
}

func (d *driver) provider(c command) client.Provider {
	p := client.Provider{
		Name: c.Provider, LateCallBound: ms(c.LateCallBoundMs), Version: c.Version, ChoreTimeout: ms(c.ChoreTimeoutMs), Check: d.check(c),
		PendingCheck: ms(c.PendingCheckMs), CancelsAmendments: c.Cancel != "part", NothingToUndo: c.NothingToUndo, NeedsToken: c.NeedsToken == "yes",
	}
	if c.Cancel != "none" {
		p.Cancel = d.chore("cancel")
	}
	return p
}

func (d *driver) chore(kind string) func(context.Context, *client.Claim) (client.Finding, error) {
	return func(_ context.Context, c *client.Claim) (client.Finding, error) {
		amended := []string{}
		for _, earlier := range c.Amended {
			amended = append(amended, earlier.Token)
		}
		answer, err := d.ask(object{
			"ask": kind, "provider": c.Provider, "token": c.Token, "request": string(c.Request), "amended": amended, "key": client.CancelKey(c),
		})
		if pending := answer.Outcome == "pending"; pending || answer.Outcome == "confirmed" {
			return client.Finding{Outcome: client.Exists, Receipt: []byte(answer.Receipt), Pending: pending, Confirmed: !pending}, err
		}
		return client.Finding{Outcome: outcomeOf(answer.Outcome), Receipt: []byte(answer.Receipt)}, err
	}
}

// check returns the SDK's ready check for a kind of provider, or with no kind, a plain function.
func (d *driver) check(settings command) checks.Func {
	search := func(ctx context.Context, c *client.Claim) ([]byte, bool, error) {
		finding, err := d.chore("check")(ctx, c)
		return finding.Receipt, finding.Outcome == client.Exists, cmp.Or(err, lateAnswer(finding))
	}
	repeat := func(ctx context.Context, c *client.Claim) ([]byte, error) {
		finding, err := d.chore("repeat")(ctx, c)
		return finding.Receipt, cmp.Or(err, lateAnswer(finding))
	}
	switch settings.Kind {
	case "fencing":
		return checks.Fencing(search)
	case "idempotent":
		return checks.Idempotent{KeyLifetime: cmp.Or(ms(settings.KeyLifeMs), 24*time.Hour), Margin: ms(settings.MarginMs), Repeat: repeat, Search: search}.Check
	}
	return d.chore("check")
}

// lateAnswer is how a ready check hears that an effect is pending, is final or has ended.
func lateAnswer(f client.Finding) error {
	switch {
	case f.Pending:
		return checks.ErrPending
	case f.Confirmed:
		return checks.ErrConfirmed
	case f.Outcome == client.Ended:
		return checks.ErrEnded
	}
	return nil
}

func outcomeOf(word string) v1.Outcome {
	return v1.Outcome(v1.Outcome_value["OUTCOME_"+strings.ToUpper(word)])
}

func nameOf(err error) string {
	if errors.Is(err, errOwn) && !errors.Is(err, client.ErrNotPerformed) {
		return "own"
	}
	for _, e := range []struct {
		name string
		err  error
	}{
		{"fenced", client.ErrFenced}, {"busy", client.ErrBusy}, {"parked", client.ErrParked},
		{"unresolved", client.ErrUnresolved}, {"conflict", client.ErrConflict}, {"drift", client.ErrDrift},
		{"over_budget", client.ErrOverBudget}, {"kept", client.ErrKept}, {"differs", client.ErrDiffers},
		{"not_performed", client.ErrNotPerformed}, {"invalid", client.ErrInvalid}, {"not_found", client.ErrNotFound},
		{"denied", client.ErrDenied}, {"paused", client.ErrPaused}, {"ended", client.ErrEnded}, {"undone", client.ErrUndone},
		{"unmet", client.ErrUnmet}, {"unfounded", client.ErrUnfounded}, {"stale", client.ErrStale}, {"aborted", context.Canceled},
		{"provider_down", client.ErrProviderDown},
	} {
		if errors.Is(err, e.err) {
			return e.name
		}
	}
	return "other"
}
