package main

import (
	"encoding/csv"
	"fmt"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"intentledger/internal/tools/sheet"
)

// A listing prints rows as a table or as CSV.
type listing struct {
	table *tabwriter.Writer
	csv   *csv.Writer
}

func newListing(asCSV bool, columns ...string) listing {
	if !asCSV {
		l := listing{table: newTable()}
		fmt.Fprintln(l.table, strings.ToUpper(strings.ReplaceAll(strings.Join(columns, "\t"), "_", " ")))
		return l
	}
	fmt.Print("\ufeff") // Without it, Excel does not read UTF-8.
	l := listing{csv: csv.NewWriter(os.Stdout)}
	_ = l.csv.Write(columns) // flush reports an error.
	return l
}

func (l listing) row(values ...any) {
	cells := make([]string, len(values))
	for i, value := range values {
		switch value := value.(type) {
		case string:
			cells[i] = either(l.csv == nil, plain(value), sheet.Text(value))
		case time.Time:
			cells[i] = clock(value.UnixMilli())
		default:
			cells[i] = fmt.Sprint(value)
		}
	}
	if l.csv == nil {
		fmt.Fprintln(l.table, strings.Join(cells, "\t"))
	} else {
		_ = l.csv.Write(cells)
	}
}

func (l listing) flush() error {
	if l.csv == nil {
		return l.table.Flush()
	}
	l.csv.Flush()
	return l.csv.Error()
}
