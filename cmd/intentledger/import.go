package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/backup"
	"intentledger/internal/tools/sheet"
)

const importHelp = `Usage: intentledger import --task TASK --kind KIND --provider NAME [flags]
       intentledger import --file FILE.csv [flags]

Records effects that were made outside the ledger as COMMITTED, so that no retry makes them again:
those that a restored ledger has forgotten, or those from before a rollout. It needs an operator's
key, and works in that key's namespace or in --namespace. It is safe to run twice.

A file has a header whose columns are named like the flags below, and a row for each effect. A flag
then fills in the cells that are empty. Each row that is refused is listed with its reason, the
others are recorded, and the command exits with 1.

Examples:
  intentledger import --task trip-9 --step hotel --kind lodging --subject traveller-17 \
    --from 2027-03-03 --to 2027-03-06 --provider hotel --receipt '"H-1234"' --amount 30000
  intentledger import --task trip-9 --kind payment --provider bank \
    --purpose refund --of 7KSH32G7V4TH57TC4R2R --id re_81 --amount 8000
  intentledger import --file bookings.csv --provider hotel --note 'from the daily statement'`

var importUsage = map[string]string{
	"task":      "the `TASK` that the effect belongs to",
	"step":      "the `STEP` that made it, whose retry then inherits it (default: any step that claims its kind)",
	"kind":      "the intent's `KIND`, as the agent claims it",
	"subject":   "the intent's `SUBJECT`",
	"from":      "start of the intent's span: a whole number, or a `DATE` such as 2027-03-31",
	"to":        "end of the span, which is not in it: the `DATE` of check-out",
	"provider":  "the provider's `NAME`",
	"token":     "the `TOKEN` that the call carried, if the ledger granted one and then lost it",
	"request":   "the call's request, as `TEXT` in the form that the agents store; without it, no claim for its slot swaps it",
	"receipt":   "the receipt, as `TEXT` in the form that the agents store",
	"budget":    "the `BUDGET` that it counts against",
	"accounts":  "the shared limits that it counts against: a `LIST` such as 'card/ann + sales'",
	"exclusive": "`yes` if it holds its slot against other tasks",
	"made-at":   "the `TIME` of the call, which picks its accounts' periods and its statement, such as 2027-03-31T14:00:00Z (default: now)",
	"amount":    "in minor units, `N`: the call's own, or for an amendment the new total. Without it, the effect is listed for a person",
	"needs":     "the effects that it was made for: a `LIST` such as 'flight + lodging/ann', of tokens and KIND[/SUBJECT[/FROM/TO]]",
	"on-loss":   "`WHAT` to do once one of those has gone: list (the default) or cancel",
	"amends":    "the `TOKEN` of the effect that it changed in place",
	"replaces":  "the `TOKEN` of the effect whose place it took, which is cancelled if it still stands",
	"pending":   "`yes` if its provider has yet to give the result",
	"purpose":   "its `PURPOSE`: book, charge, hold, capture, release, add or refund",
	"currency":  "its `CURRENCY`, such as eur",
	"of":        "for a capture, release, add or refund: the `TOKEN` of any call of its sale",
	"id":        "for the same: the provider's `ID` for it",
	"step-key":  "for the same: the `KEY` that its step gave it, or none. For a call by hand it is the id, which is the default unless the ledger is held",
	"note":      "`TEXT` for the history: how you know",

	"releases-rest": "`yes` if a capture gave up the rest of its hold, or an add what its span leaves out",
}

func runImport(ctx context.Context, args []string) error {
	f := newFlags("import", importHelp)
	node := addPatientFlags(f).withNamespace(f)
	file := f.String("file", "", "CSV `FILE` of effects")
	asTyped := f.Bool("as-typed", false, asTypedUsage+"; and take a long id that ends in zeros")
	for _, name := range backup.Fields {
		f.String(name, "", importUsage[name])
	}
	if err := f.parse(args); err != nil {
		return err
	}
	rows, err := rowsToImport(f, *file)
	if err != nil {
		return err
	}
	for i, row := range rows {
		if row.Err == nil {
			rows[i].Err = backup.CheckDoubts(row.Effect, *asTyped)
		}
	}
	err = node.withOptions(ctx, func(o backup.Options) error {
		return withProgress(func() error { return backup.Import(ctx, o, rows) }, func() string {
			return fmt.Sprintf("Sent %d of %d rows.", o.Progress.Rows.Load(), len(rows))
		})
	})
	if *file != "" {
		return errors.Join(err, reportRows(rows))
	}
	if err != nil {
		return err
	}
	if rows[0].Err != nil {
		return errors.New(whyRefused(rows[0].Err))
	}
	c := rows[0].Result.Claim
	_, err = fmt.Printf("%s %s, which is %s.\n", either(rows[0].Result.Imported, "Imported as", "It was on record already, as"), c.Token, stateWords(c))
	return err
}

func rowsToImport(f flags, file string) ([]backup.Row, error) {
	values := map[string]string{}
	for _, name := range backup.Fields {
		values[name] = f.Lookup(name).Value.String()
	}
	if file == "" {
		effect, err := backup.ParseEffect(values)
		if err != nil {
			return nil, f.mistake("--%w", err)
		}
		return []backup.Row{{Effect: effect}}, nil
	}
	data, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	parsed, err := backup.ParseSheet(data, values)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file, err)
	}
	printTitles(os.Stdout, parsed.Titles)
	return parsed.Rows, nil
}

func printTitles(to io.Writer, titles []sheet.Row) {
	for _, title := range titles {
		_, _ = fmt.Fprintf(to, "Line %d is taken for a title: %s\n", title.Line, plain(strings.TrimSpace(strings.Join(title.Cells, " "))))
	}
}

func reportRows(rows []backup.Row) error {
	var imported, known, refused, unsent int
	for _, row := range rows {
		switch {
		case row.Err != nil:
			refused++
			fmt.Printf("Line %d is refused: %s\n", row.Line, whyRefused(row.Err))
		case row.Result == nil:
			unsent++
		case row.Result.Imported:
			imported++
		default:
			known++
			if c := row.Result.Claim; c.State != v1.ClaimState_CLAIM_STATE_COMMITTED {
				fmt.Printf("Line %d was on record already, as %s, which is %s.\n", row.Line, c.Token, stateWords(c))
			}
		}
	}
	fmt.Printf("%d imported, %d on record already, %d refused.\n", imported, known, refused)
	switch {
	case unsent > 0:
		return fmt.Errorf("%d of %d rows got no answer; run the same file again", unsent, len(rows))
	case refused > 0:
		return fmt.Errorf("%d of %d rows were refused; correct them, and run the file again", refused, len(rows))
	}
	return nil
}

// whyRefused leaves out the name of an error's code. A refusal may quote users' text.
func whyRefused(err error) string {
	if answer, ok := errors.AsType[*connect.Error](err); ok {
		return plain(answer.Message())
	}
	return plain(err.Error())
}
