package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/naming"
	"intentledger/internal/tools/apiclient"
)

func runRetention(ctx context.Context, args []string) error {
	return dispatch(ctx, "intentledger retention", []command{
		{"show", "show the namespace's retention period", runRetentionShow},
		{"set", "preview a period, or set it", runRetentionSet},
	}, args)
}

func runRetentionShow(ctx context.Context, args []string) error {
	f := newFlags("retention show", "Usage: intentledger retention show [--json]\n\nShows the namespace's retention period.\n\nExamples:\n  intentledger retention show")
	node := addNamespacedFlags(f, reviewTimeout)
	asJSON := f.Bool("json", false, "print JSON")
	if err := f.parse(args); err != nil {
		return err
	}
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		current, err := getRetention(ctx, client)
		if err != nil {
			return err
		} else if *asJSON {
			return printJSON(current)
		}
		fmt.Println(describeRetention(current.Retention))
		return nil
	})
}

func getRetention(ctx context.Context, client *apiclient.Client) (current *v1.GetRetentionResponse, err error) {
	err = apiclient.Retry(ctx, func() (err error) {
		current, err = client.Review.GetRetention(ctx, &v1.GetRetentionRequest{})
		return err
	})
	return current, err
}

const retentionSetHelp = `Usage: intentledger retention set PERIOD|none [--span KIND=UNIT]... [--yes]

Gives the namespace a retention period. A task is then closed and erased, but for a tombstone, once it
has not changed for that long and every span that stands in it ended that long ago. A task stays while
anything in it is open, pending, watched, held, listed or awaits approval. It needs an operator's key.

Without --yes it only shows how many tasks the period would erase now. That cannot be undone.
A kind keeps its stated unit until you give it another, or "unspecified".

Examples:
  intentledger retention set 90d
  intentledger retention set 90d --span seats=no-time --span meeting=minutes --yes
  intentledger retention set none`

func runRetentionSet(ctx context.Context, args []string) error {
	f := newFlags("retention set", retentionSetHelp)
	node := addNamespacedFlags(f, reviewTimeout+previewFor)
	wanted := &v1.Retention{}
	f.Func("span", "what a kind's spans count since 1970, as `KIND=UNIT`: "+strings.Join(slices.Sorted(maps.Keys(spanUnits())), ", "), func(text string) error {
		at := strings.LastIndex(text, "=")
		unit, known := spanUnits()[strings.ToLower(strings.TrimSpace(text[at+1:]))]
		if at <= 0 || !known {
			return errors.New("want a kind and a unit, such as seats=no-time or meeting=minutes")
		}
		wanted.Spans = append(wanted.Spans, &v1.KindUnit{Kind: text[:at], Unit: unit})
		return nil
	})
	yes := f.Bool("yes", false, "set the period, after the preview")
	text, err := f.parseName(args, "period")
	if err != nil {
		return err
	}
	var length period
	if text != "none" && (length.Set(text) != nil || length == 0) {
		return f.mistake("the period must be a time above 0, such as 90d, or none; not %q", text)
	}
	wanted.PeriodMs = length.ms()
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		current, err := getRetention(ctx, client)
		wanted.Spans = restate(current.GetRetention().GetSpans(), wanted.Spans)
		if err == nil && length > 0 && (!*yes || !erasesLess(wanted, current.Retention)) { // A preview needs every partition.
			err = previewRetention(ctx, client, wanted)
		}
		if err != nil {
			return err
		}
		if length > 0 && !*yes {
			return errors.New("nothing was changed; add --yes to set this period")
		}
		if err := apiclient.Retry(ctx, func() error {
			_, err := client.Review.SetRetention(ctx, &v1.SetRetentionRequest{Retention: wanted, Version: current.Version})
			return err
		}); err != nil {
			return err
		}
		fmt.Println(describeRetention(wanted))
		return nil
	})
}

// erasesLess reports whether a period is only a longer form of the present one.
func erasesLess(wanted, present *v1.Retention) bool {
	return present.GetPeriodMs() != 0 && wanted.PeriodMs >= present.PeriodMs && slices.EqualFunc(wanted.Spans, present.Spans, (*v1.KindUnit).EqualVT)
}

// restate keeps the units that a change does not name. Without its unit, a slot may pass for time, and its task be erased.
func restate(old, changed []*v1.KindUnit) []*v1.KindUnit {
	kept := slices.DeleteFunc(slices.Clone(old), func(k *v1.KindUnit) bool {
		return slices.ContainsFunc(changed, func(other *v1.KindUnit) bool { return naming.Normalize(other.Kind) == naming.Normalize(k.Kind) })
	})
	return slices.DeleteFunc(append(kept, changed...), func(k *v1.KindUnit) bool { return k.Unit == v1.SpanUnit_SPAN_UNIT_UNSPECIFIED })
}

func spanUnits() map[string]v1.SpanUnit {
	units := map[string]v1.SpanUnit{}
	for number := range v1.SpanUnit_name {
		units[unitWord(v1.SpanUnit(number))] = v1.SpanUnit(number)
	}
	return units
}

func unitWord(unit v1.SpanUnit) string {
	return strings.ReplaceAll(strings.ToLower(strings.TrimPrefix(unit.String(), "SPAN_UNIT_")), "_", "-")
}

func describeRetention(r *v1.Retention) string {
	words := "The namespace has no retention period, so only a task that is closed with one is erased."
	if r.GetPeriodMs() != 0 {
		words = fmt.Sprintf("A task is erased once it has been idle for %v.", periodOf(r.PeriodMs))
	}
	for _, k := range r.GetSpans() {
		words += fmt.Sprintf(" Spans of %q: %s.", k.Kind, unitWord(k.Unit))
	}
	return words
}
