package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strconv"
	"strings"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/apiclient"
)

const taskSetHelp = `Usage: intentledger task set TASK [flags]

Changes the budgets or the deadline that are given, and keeps the task's other settings. A deadline
names the kinds of effect that the task must have in time. A hold or a pending effect does not count.

Examples:
  intentledger task set trip-9 --budget travel=200000 --currency travel=eur
  intentledger task set trip-9 --require payment --within 15m --otherwise cancel
  intentledger task set trip-9 --require none`

func runTaskSet(ctx context.Context, args []string) error {
	f := newFlags("task set", taskSetHelp)
	node := addNamespacedFlags(f, reviewTimeout)
	budgets, currencies := map[string]int64{}, map[string]string{}
	f.Func("budget", "a budget and its limit in minor units, as `NAME=N`; may be repeated", func(text string) (err error) {
		name, limit, _ := strings.Cut(text, "=")
		if budgets[name], err = strconv.ParseInt(limit, 10, 64); err != nil {
			return errors.New("want a name and a whole number, such as travel=200000")
		}
		return nil
	})
	f.Func("currency", "a budget and its currency, as `NAME=CODE`; may be repeated", func(text string) error {
		name, code, _ := strings.Cut(text, "=")
		if currencies[name] = code; code == "" {
			return errors.New("want a budget and a currency, such as travel=eur")
		}
		return nil
	})
	asked := addDeadlineFlags(f)
	name, err := f.parseName(args, "task")
	if err != nil {
		return err
	}
	deadline, err := asked.deadline()
	if err != nil {
		return f.mistake("%w", err)
	}
	if len(budgets)+len(currencies) == 0 && deadline == nil {
		return f.mistake("give --budget, --currency or --require")
	}
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		settings, err := readSettings(ctx, client, name)
		if err != nil {
			return err
		}
		maps.Copy(settings.Budgets, budgets)
		maps.Copy(settings.Currencies, currencies)
		settings.Deadline = deadline
		set, err := client.Ledger.SetTask(ctx, settings)
		if err == nil {
			_, err = fmt.Printf("The settings of %s are at version %d.\n", plain(name), set.SettingsVersion)
		}
		return err
	})
}

// readSettings returns a request that would change nothing. Only the history shows a task's gate.
func readSettings(ctx context.Context, client *apiclient.Client, task string) (*v1.SetTaskRequest, error) {
	settings := &v1.SetTaskRequest{Task: task, Budgets: map[string]int64{}, Currencies: map[string]string{}}
	now, err := client.Ledger.GetTask(ctx, &v1.GetTaskRequest{Task: task})
	if err != nil || now.SettingsVersion == 0 {
		return settings, err
	}
	settings.SettingsVersion = now.SettingsVersion
	for _, b := range now.Budgets {
		if settings.Budgets[b.Name] = b.Limit; b.Currency != "" {
			settings.Currencies[b.Name] = b.Currency
		}
	}
	for e, err := range eventsAfter(ctx, client, task, 0) {
		if err != nil {
			return nil, err
		}
		if e.Settings.GetSettingsVersion() == now.SettingsVersion {
			settings.Gate = e.Settings.Gate
			break
		}
	}
	return settings, nil
}

type deadlineFlags struct {
	kinds         list
	within        period
	by, otherwise string
}

func addDeadlineFlags(f flags) *deadlineFlags {
	d := new(deadlineFlags)
	f.Var(&d.kinds, "require", "the `KIND,...` that the task must have in time, or none to remove its deadline")
	f.Var(&d.within, "within", "the deadline is this `TIME` from now")
	f.StringVar(&d.by, "by", "", "the deadline, as a `TIME` such as 2027-03-31T18:00:00Z")
	f.StringVar(&d.otherwise, "otherwise", "", "`WHAT` happens to its effects if it is missed: list (the default) or cancel")
	return d
}

// deadline is nil if no flag speaks of one.
func (d *deadlineFlags) deadline() (*v1.Deadline, error) {
	timed := d.within != 0 || d.by != "" || d.otherwise != ""
	switch {
	case d.kinds == nil && !timed:
		return nil, nil
	case d.kinds.String() == "none" && !timed:
		return &v1.Deadline{}, nil
	case d.kinds == nil || d.kinds.String() == "none" || (d.within == 0) == (d.by == ""):
		return nil, errors.New("a deadline needs --require with a kind, and one of --within and --by")
	case d.otherwise != "" && d.otherwise != "list" && d.otherwise != "cancel":
		return nil, errors.New("--otherwise must be list or cancel")
	}
	at := time.Now().Add(time.Duration(d.within))
	if d.by != "" {
		var err error
		if at, err = time.Parse(time.RFC3339, d.by); err != nil {
			return nil, errors.New("--by must be a time with its zone, such as 2027-03-31T18:00:00Z")
		}
	}
	deadline := &v1.Deadline{AtMs: at.UnixMilli()}
	if d.otherwise == "cancel" {
		deadline.Otherwise = v1.Overdue_OVERDUE_CANCEL
	}
	for _, kind := range d.kinds {
		deadline.Requires = append(deadline.Requires, &v1.Intent{Kind: kind})
	}
	return deadline, nil
}

func deadlineWords(task *v1.GetTaskResponse) string {
	each := func(intents []*v1.Intent) string {
		var words []string
		for _, intent := range intents {
			words = append(words, intentWords(intent))
		}
		return strings.Join(words, ", ")
	}
	d := task.Deadline
	text := fmt.Sprintf("It must have %s by %s, or its effects are %s.", each(d.Requires), clock(d.AtMs), either(d.Otherwise == v1.Overdue_OVERDUE_CANCEL, "cancelled", "listed"))
	if len(task.Overdue) > 0 {
		text += " Overdue: " + each(task.Overdue) + "."
	}
	return text
}
