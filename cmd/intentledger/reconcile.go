package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/backup"
	"intentledger/internal/tools/reconcile"
)

const reconcileHelp = `Usage: intentledger reconcile --provider NAME --file FILE.csv [--apply] [flags]

Compares a provider's statement with the ledger's calls to it, and lists each line that differs and
each line or call that is on one side only. It exits with 1 if any is left.

The file needs a column "amount", and "token" or "id". It may have "currency", "purpose", "status",
"of" (the sale that a refund follows up), "key", and the columns of import.

With --apply it also records what the final lines prove: calls in doubt that were made, refunds that
were made outside, and lines that name their task and intent. That needs an operator's key, and is
safe to run twice. A missing line changes nothing, unless you give --bar-before.

Examples:
  intentledger reconcile --provider hotel --file may.csv --since 2027-05-01 --until 2027-06-01
  intentledger reconcile --provider bank --file may.csv --decimals 2 --skip payout,fee \
    --column id=Source --column purpose=Type --out differences.csv --apply`

func runReconcile(ctx context.Context, args []string) error {
	f := newFlags("reconcile", reconcileHelp)
	node := addPatientFlags(f).withNamespace(f)
	var o reconcile.Options
	f.StringVar(&o.Provider, "provider", "", "the provider's `NAME`")
	f.StringVar(&o.IDField, "id-field", "id", "the `MEMBER` that holds the provider's id, in receipts that are JSON objects")
	f.Func("since", "the statement begins at this `TIME`, such as 2027-05-01 (UTC) or 2027-05-01T00:00:00+02:00", setMoment(&o.Since))
	f.Func("until", "it ends before this `TIME`", setMoment(&o.Until))
	f.Func("bar-before", "take the calls in doubt from before this `TIME` that have no line for never made. Their workers must have gone before the export", setMoment(&o.BarBefore))
	file, format := f.String("file", "", "the statement, a CSV `FILE`"), addStatementFormat(f)
	out := f.String("out", "", "write what does not match to this CSV `FILE`, and print only the counts")
	apply := f.Bool("apply", false, "record what the statement proves")
	f.BoolVar(&o.AsTyped, "as-typed", false, asTypedUsage+"; and take a long id that ends in zeros")
	receipts := f.String("receipts", "", "the `FORM` in which tools store an id: bare, string (JSON) or object (default: as in the provider's other receipts)")
	if err := f.parse(args, "provider", "file"); err != nil {
		return err
	}
	form := v1.ReceiptForm(v1.ReceiptForm_value["RECEIPT_FORM_"+strings.ToUpper(*receipts)])
	switch {
	case form == 0 && *receipts != "":
		return f.mistake("--receipts: %q is none of bare, string and object", *receipts)
	case !o.Until.IsZero() && !o.Since.Before(o.Until):
		return f.mistake("--until must be after --since")
	case !o.BarBefore.IsZero() && (o.Since.IsZero() || !o.Until.IsZero()):
		return f.mistake("--bar-before needs --since, and a statement with no --until, since a call may be made long after its claim")
	case isSameFile(*file, *out):
		return f.mistake("--out would overwrite the statement")
	}
	statement, err := readStatement(*file, *format)
	if err != nil {
		return err
	}
	var comparison *reconcile.Comparison
	err = node.withOptions(ctx, func(cluster backup.Options) error {
		o.Options = cluster
		return withProgress(func() (err error) {
			if comparison, err = reconcile.Compare(ctx, statement, o); err != nil || !*apply {
				return err
			}
			return comparison.Apply(ctx, filepath.Base(*file), form)
		}, func() string { return fmt.Sprintf("Read %d of the ledger's calls.", o.Progress.Rows.Load()) })
	})
	if comparison == nil {
		return err
	}
	return cmp.Or(err, reportComparison(comparison, *out))
}

func isSameFile(a, b string) bool {
	first, _ := os.Stat(a) // One that is missing is no other.
	second, _ := os.Stat(b)
	return os.SameFile(first, second)
}

func setMoment(moment *time.Time) func(string) error {
	return func(text string) (err error) {
		if *moment, err = time.Parse(time.DateOnly, text); err != nil {
			*moment, err = time.Parse(time.RFC3339, text)
		}
		if err != nil {
			return errors.New("want a date such as 2027-05-01, or a time such as 2027-05-01T09:00:00Z")
		}
		return nil
	}
}

// mostDecimals is more than any currency has, and leaves room in an int64.
const mostDecimals = 12

func addStatementFormat(f flags) *reconcile.Format {
	format := &reconcile.Format{Headers: map[string]string{}, Notation: reconcile.Notation{Decimals: map[string]int{}}}
	f.BoolVar(&format.DecimalComma, "decimal-comma", false, "amounts are written like 1.234,50")
	f.Var((*list)(&format.Skip), "skip", "leave out the lines with these `PURPOSES`, such as payout,fee")
	f.Func("column", "`FIELD=HEADER` for a column with another name, or FIELD= to ignore one; may be repeated", func(text string) error {
		field, header, given := strings.Cut(text, "=")
		if !given || !slices.Contains(reconcile.Fields, field) {
			return fmt.Errorf("want FIELD=HEADER; the fields are %s", strings.Join(reconcile.Fields, ", "))
		}
		format.Headers[field] = header
		return nil
	})
	f.Func("decimals", "amounts are in major units with so many `PLACES`, such as 2 or 2,jpy=0 (default: in minor units)", func(text string) error {
		for one := range strings.SplitSeq(strings.ToLower(text), ",") {
			currency, places, named := strings.Cut(strings.TrimSpace(one), "=")
			if !named {
				currency, places = "", currency
			}
			n, err := strconv.Atoi(places)
			if err != nil || n < 0 || n > mostDecimals {
				return errors.New("want a number such as 2, or a list such as 2,jpy=0")
			}
			format.Decimals[currency] = n
		}
		return nil
	})
	return format
}

func readStatement(file string, format reconcile.Format) (*reconcile.Statement, error) {
	data, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	statement, err := reconcile.Read(data, format)
	if err != nil {
		return nil, fmt.Errorf("%s: %s", file, plain(err.Error()))
	}
	printTitles(os.Stderr, statement.Titles)
	if len(statement.Ignored) > 0 {
		fmt.Fprintf(os.Stderr, "These columns are not used: %s.\n", plain(strings.Join(statement.Ignored, ", ")))
	}
	if len(statement.Skipped) > 0 {
		fmt.Fprintf(os.Stderr, "Lines left out by --skip: %d.\n", len(statement.Skipped))
	}
	return statement, nil
}
