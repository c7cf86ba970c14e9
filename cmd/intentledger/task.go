package main

import (
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/advice"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/tools/apiclient"
)

const reviewTimeout = 15 * time.Second

func runTask(ctx context.Context, args []string) error {
	return dispatch(ctx, "intentledger task", []command{
		{"list", "find tasks by a part of their names", runTaskList},
		{"show", "show a task's budgets, open claims and effects", runTaskShow},
		{"standing", "list the effects in force, with their totals", runTaskStanding},
		{"entries", "list every move of money in a task", runTaskEntries},
		{"set", "set a task's budgets or its deadline", runTaskSet},
		{"history", "list all that happened in a task", runTaskHistory},
		{"close", "end a task for good, keeping or cancelling its effects", runTaskClose},
	}, args)
}

const taskShowHelp = `Usage: intentledger task show TASK [--json]

Shows whether the task is open or closed, its budgets, its open claims, what stands and its latest
effects. It exits with 1 if nothing is recorded under that name.

Examples:
  intentledger task show trip-9
  intentledger task show trip-9 --json | jq .task.closure.settled`

// shownEffects is how many of the latest effects show prints.
const shownEffects = 20

func unknownTask(name string) error {
	return fmt.Errorf("nothing is recorded for a task named %q in this key's namespace", name)
}

func describeKnownTask(ctx context.Context, client *apiclient.Client, name string) (*v1.DescribeTaskResponse, error) {
	about, err := client.Review.DescribeTask(ctx, &v1.DescribeTaskRequest{Task: name})
	if err == nil && !about.Known {
		return nil, unknownTask(name)
	}
	return about, err
}

func runTaskShow(ctx context.Context, args []string) error {
	f := newFlags("task show", taskShowHelp)
	node := addNamespacedFlags(f, reviewTimeout)
	asJSON := f.Bool("json", false, "print JSON")
	name, err := f.parseName(args, "task")
	if err != nil {
		return err
	}
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		about, err := describeKnownTask(ctx, client, name)
		if err != nil {
			return err
		}
		var task *v1.GetTaskResponse
		var standing *v1.GetStandingResponse
		var latest *v1.ListEffectsResponse
		if about.Closure.GetShrunkAtMs() == 0 {
			if task, err = client.Ledger.GetTask(ctx, &v1.GetTaskRequest{Task: name}); err != nil {
				return err
			}
			standing, err = client.Ledger.GetStanding(ctx, &v1.GetStandingRequest{Task: name})
			if err != nil {
				return err
			}
			after := about.Effects - min(about.Effects, shownEffects)
			if latest, err = client.Ledger.ListEffects(ctx, &v1.ListEffectsRequest{Task: name, AfterSeq: after, Limit: shownEffects}); err != nil {
				return err
			}
		}
		if *asJSON {
			return printJSONObject(map[string]proto.Message{"task": about, "state": task, "standing": standing, "latest": latest})
		}
		w := newTable()
		describeTask(w, name, about, task, latest.GetEffects())
		if standing != nil {
			summary, err := summarizeStanding(ctx, client, name, standing, about.Claims)
			if err != nil {
				return err
			}
			fmt.Fprintln(w, "\n"+summary)
		}
		return w.Flush()
	})
}

func describeTask(w io.Writer, name string, about *v1.DescribeTaskResponse, task *v1.GetTaskResponse, latest []*v1.Effect) {
	fmt.Fprintf(w, "%s is %s. Created %s; live attempts: %d, claims: %d, commits and compensations: %d.\n",
		plain(name), either(about.Closure == nil, "open", "closed"), clock(about.CreatedAtMs), about.LiveAttempts, about.Claims, about.Effects)
	if cl := about.Closure; cl != nil {
		fmt.Fprintf(w, "Closed %s by %s, %s its effects. %s\n%s\n",
			clock(cl.ClosedAtMs), plain(cl.Actor), either(cl.Cancel, "cancelling", "keeping"), plain(cl.Note), closureWords(cl))
	}
	if len(task.GetDeadline().GetRequires()) > 0 {
		fmt.Fprintln(w, deadlineWords(task))
	}
	if len(task.GetBudgets()) > 0 {
		fmt.Fprintln(w, "\nBUDGET\tLIMIT\tRESERVED\tSPENT\tCURRENCY")
	}
	for _, b := range task.GetBudgets() {
		fmt.Fprintf(w, "%s\t%d\t%d\t%d\t%s\n", plain(b.Name), b.Limit, b.Reserved, b.Spent, plain(b.Currency))
	}
	if len(task.GetOpen()) > 0 {
		fmt.Fprintln(w, "\nOPEN CLAIM\t"+claimColumns)
	}
	for _, c := range task.GetOpen() {
		fmt.Fprintf(w, "%s\t%s\n", c.Token, claimCells(c))
	}
	if len(latest) > 0 {
		fmt.Fprintln(w, "\nEFFECT\tTOKEN\t"+claimColumns)
	}
	for _, e := range latest {
		fmt.Fprintf(w, "%d\t%s\t%s\n", e.Seq, e.Claim.GetToken(), claimCells(e.Claim))
	}
}

const claimColumns = "STATE\tATTEMPT\tINTENT\tPROVIDER\tAMOUNT"

func claimCells(c *v1.Claim) string {
	return fmt.Sprintf("%s\t%s/%d\t%s\t%s\t%s", stateWords(c), plain(c.Step), c.Epoch, intentWords(c.Intent), plain(c.Provider), amountWords(c))
}

// amountWords is the effect's total, and for a follow-up its own amount too: "220 eur after a refund of 80".
func amountWords(c *v1.Claim) string {
	if c.AmountUnknown {
		return "unknown"
	}
	p := c.Part
	if p.GetStated() && p.Sale != c.Token && c.CommitSeq == 0 && c.State == v1.ClaimState_CLAIM_STATE_COMPENSATED { // It never joined its sale.
		return fmt.Sprintf("only the %s of %s", purposeWord(p.Purpose), moneyWords(p.Amount, 0, p.Currency))
	}
	text := moneyWords(c.Amount-p.GetHeld(), p.GetHeld(), p.GetCurrency())
	if p.GetStated() && p.Sale != c.Token {
		text += fmt.Sprintf(" after the %s of %d", purposeWord(p.Purpose), p.Amount)
	}
	return text
}

func moneyWords(paid, held int64, currency string) string {
	text := strings.TrimSpace(fmt.Sprint(paid, " ", plain(currency)))
	if held != 0 {
		text += fmt.Sprintf(" (and %d held)", held)
	}
	return text
}

// stateWords is a claim's state, and in brackets what else is known of it.
func stateWords(c *v1.Claim) string {
	var marks []string
	ended := either(c.Part.GetFailed(), purposeWord(c.Part.GetPurpose())+" ended", "ended")
	for mark, set := range map[string]bool{
		"pending": c.Pending, "unfounded": c.Unfounded, ended: c.Ended, "amount unknown": c.AmountUnknown, "written off": c.WrittenOff,
		"assumed, by the order of " + plain(c.AssumedBy): c.Assumed,
	} {
		if set {
			marks = append(marks, mark)
		}
	}
	for _, end := range c.LooseEnds {
		if c.State != v1.ClaimState_CLAIM_STATE_DUPLICATE { // That state says as much.
			marks = append(marks, strings.ToLower(strings.ReplaceAll(word(end, "LOOSE_END_"), "_", " ")))
		}
	}
	slices.Sort(marks)
	marks = slices.Compact(marks)
	return word(c.State, "CLAIM_STATE_") + either(marks == nil, "", " ("+strings.Join(marks, ", ")+")")
}

func intentWords(in *v1.Intent) string {
	text := in.GetKind()
	if in.GetSubject() != "" {
		text += " for " + in.Subject
	}
	if span := in.GetSpan(); span != nil {
		from, to := advice.SpanEnds(span.From, span.To)
		text += " from " + from + " to " + to
	}
	return plain(text)
}

const taskHistoryHelp = `Usage: intentledger task history TASK [--newest-first] [--limit N] [--json]

Lists the task's attempts, decisions, claims, findings, refused commits and manual settlements.
Times are UTC. With --json each line is one event, with its whole payload in base64.

Examples:
  intentledger task history trip-9
  intentledger task history corporate-account --newest-first --limit 50
  intentledger task history trip-9 --json | jq 'select(.manual) | [.actor, .note]'`

func runTaskHistory(ctx context.Context, args []string) error {
	f := newFlags("task history", taskHistoryHelp)
	node := addNamespacedFlags(f, 10*time.Minute)
	asJSON := f.Bool("json", false, "print JSON, one event on each line")
	newestFirst := f.Bool("newest-first", false, "start at the end")
	limit := f.Uint64("limit", 0, "stop after `N` events (default: all)")
	name, err := f.parseName(args, "task")
	if err != nil {
		return err
	}
	left := *limit
	if left == 0 {
		left = math.MaxUint64
	}
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		for request := (&v1.GetHistoryRequest{Task: name, NewestFirst: *newestFirst}); left > 0; {
			request.Limit = uint32(min(left, limits.MaxHistoryLimit))
			page, err := readPage(ctx, client.Review.GetHistory, request)
			if err != nil {
				return err
			} else if request.Cursor == 0 && len(page.Events) == 0 && page.NextCursor == 0 {
				return unknownTask(name)
			}
			if err := printEvents(page.Events, *asJSON); err != nil || page.NextCursor == 0 {
				return err
			}
			request.Cursor, left = page.NextCursor, left-uint64(len(page.Events))
		}
		return nil
	})
}

func printEvents(events []*v1.Event, asJSON bool) error {
	w := newTable()
	for _, e := range events {
		if asJSON {
			if err := printData(protojson.MarshalOptions{UseProtoNames: true}.Marshal(e)); err != nil {
				return err
			}
			continue
		}
		attempt, text := "-", plain(e.Text)
		if e.Step != "" {
			attempt = fmt.Sprint(plain(e.Step), "/", e.Epoch)
		}
		if len(e.Payload) > 0 {
			text += "  " + excerpt(e.Payload, 120)
		}
		if e.PayloadWithheld {
			text += "  (your key may not see the payload)"
		}
		if e.KeyId != 0 {
			attempt += " by " + plain(e.Actor)
		}
		fmt.Fprintf(w, "%s\t%s\t%s\n", clock(e.AtMs), strings.TrimPrefix(attempt, "- "), text)
	}
	return w.Flush()
}
