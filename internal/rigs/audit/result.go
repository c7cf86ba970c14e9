package audit

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// Item is a kind of violation.
type Item int

// The items, each with what it counts.
const (
	// Effects made while another stood on the same name or night. A swap may stand beside its base, but not at the end. money_lost
	// sums their amounts.
	Duplicates Item = iota
	// Effects standing at the end that are not committed, were said to be cancelled, or are a token's second; unless they belong
	// to a parked step.
	Strays
	// Commits that are not listed at the end, were never made and do not say "assumed", were cancelled unasked or before their swap was final, or have
	// failed and are still listed; items that a finished loop lacks; and epochs granted as if an acknowledged Begin or Finish had not happened.
	Lost
	// Effects that took the standing amounts above the budget.
	Overspend
	// Commits, and other writes, accepted from an attempt that some client already knew to be superseded.
	FencedCommitsAccepted
	// Reads that are not prefixes of one another, and entries that no order of requests and reads can explain or that differ from
	// the provider's record. A write of unknown outcome may land at any later time, or never.
	NonlinearizableReads
	// Steps neither finished nor parked behind a claim that the ledger lists in doubt at a lookup or opaque provider.
	UnfinishedSteps
	// Paid trips whose standing charges differ from their standing bookings less their refund, or that still have money held, by
	// the providers' books alone. A trip with a parked step, or a claim listed as duplicate, unfounded or disputed, counts in
	// listed_trips instead.
	WrongMoney
	// A provider whose own books differ from the sum of a task's entries, in what is paid or held.
	WrongEntries
	// Bookings that took a shared card above its limit, by the providers' books. A late effect counts too.
	OverLimit
	// Bookings that were made while another trip had that traveller's name or night, by the same books.
	SharedOverlaps
	// Cards, and the first slots of up to 2,000 trips, that differ in the ledger from the providers' books at the end. If a step
	// is parked, the ledger may have more.
	WrongAccounts
	// With --erase, which sets a retention period after the final reads: idle tasks that stay, others that shrink, and tombstones
	// that have wrong totals or let a step begin.
	WrongErasures
	items
)

func (i Item) String() string {
	return [items]string{
		"duplicates", "strays", "lost", "overspend", "fenced_commits_accepted", "nonlinearizable_reads", "unfinished_steps", "wrong_money", "wrong_entries",
		"over_limit", "shared_overlaps", "wrong_accounts", "wrong_erasures",
	}[i]
}

// Tally counts what happened, right or wrong.
type Tally struct {
	Violations [items]int64
	MoneyLost  int64 // the amounts of the duplicates

	Booked, Adopted, Compensated, Voided, FencedCommits, ParkedSteps int64
	Kept                                                             int64 // committed between From and To, and never cancelled
	Swapped, Amended, Ended, Assumed                                 int64
	Holds, Captures, Refunds                                         int64
	// ListedTrips are those of PaidTrips whose money is wrong, as the ledger openly says.
	PaidTrips, ListedTrips int64
	// LateEffects holds how long each one stood.
	LateEffects []time.Duration
}

func (t *Tally) add(u *Tally) {
	for i, n := range u.Violations {
		t.Violations[i] += n
	}
	t.MoneyLost += u.MoneyLost
	t.Booked += u.Booked
	t.Adopted += u.Adopted
	t.Compensated += u.Compensated
	t.Voided += u.Voided
	t.FencedCommits += u.FencedCommits
	t.ParkedSteps += u.ParkedSteps
	t.Kept += u.Kept
	t.Swapped += u.Swapped
	t.Amended += u.Amended
	t.Ended += u.Ended
	t.Assumed += u.Assumed
	t.Holds += u.Holds
	t.Captures += u.Captures
	t.Refunds += u.Refunds
	t.PaidTrips += u.PaidTrips
	t.ListedTrips += u.ListedTrips
	t.LateEffects = append(t.LateEffects, u.LateEffects...)
}

// Result is the verdict on a run.
type Result struct {
	Tally
	Unread   int64       // tasks with no final read, which are not proved to be whole
	Examples []Violation // the first few of each item
}

// Clean is true if nothing was violated and everything was checked.
func (r *Result) Clean() bool { return r.Violations == [items]int64{} && r.Unread == 0 }

// Violation is one broken rule, with what led to it.
type Violation struct {
	Item   Item
	Task   string
	Detail string
	Story  []string
}

func (v Violation) String() string {
	return fmt.Sprintf("%s in task %s: %s\n    %s", v.Item, v.Task, v.Detail, strings.Join(v.Story, "\n    "))
}

const examplesPerItem = 3

// wants is true if there is room for an example of the item. It takes one from a task.
func (r *Result) wants(item Item, task string) bool {
	n := 0
	for _, v := range r.Examples {
		if v.Item == item {
			n++
		}
	}
	return n < examplesPerItem && !slices.ContainsFunc(r.Examples, func(v Violation) bool { return v.Item == item && v.Task == task })
}

func (a *Auditor) account(number uint32, j *judge) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.result.add(&j.tally)
	for _, f := range j.findings {
		if name := a.opt.TaskName(number); a.result.wants(f.item, name) {
			a.result.Examples = append(a.result.Examples, Violation{f.item, name, f.detail, j.story(f.steps...)})
		}
	}
}

func (a *Auditor) sealBroken(number uint32, item Item, detail string) {
	a.violate(item, a.opt.TaskName(number), detail,
		"Every step had finished, and each effect was booked once and its commit acknowledged.",
		"The events of such a task are dropped after a while; a history file has them.")
}

// violate notes what no one task's judge can see.
func (a *Auditor) violate(item Item, task, detail string, story ...string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.result.Violations[item]++
	if a.result.wants(item, task) {
		a.result.Examples = append(a.result.Examples, Violation{item, task, detail, story})
	}
}
