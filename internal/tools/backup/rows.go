package backup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/sheet"
)

// A Row is one effect to import.
type Row struct {
	Line   int // Of the file.
	Effect *v1.ImportRequest
	Err    error // Why it cannot be read, or was refused.
	// Once it has been sent:
	Result *v1.ImportResponse
}

// A Sheet is all that a file has, but for its header and its empty rows.
type Sheet struct {
	Titles []sheet.Row // They are not imported.
	Rows   []Row
}

// ParseSheet takes the first row with a column "task" for the header. A row's own faults are
// in its Err. A row that has no value for a field takes the one in defaults.
func ParseSheet(data []byte, defaults map[string]string) (*Sheet, error) {
	table, err := sheet.Open(data, func(names []string) bool { return slices.Contains(names, "task") })
	if errors.Is(err, sheet.ErrNoHeader) {
		return nil, fmt.Errorf(`%w with a column "task"; the columns are %s`, err, strings.Join(Fields, ", "))
	} else if err != nil {
		return nil, err
	}
	if err := cmp.Or(checkColumns(table.Columns, defaults), checkTitles(table, defaults)); err != nil {
		return nil, err
	}
	parsed := &Sheet{Titles: table.Titles}
	return parsed, table.Read(func(row sheet.Row) error {
		if isHeader(sheet.Names(row.Cells)) {
			return fmt.Errorf("line %d is a second header, with other columns; give each table a file of its own", row.Line)
		}
		effect, err := parseRow(table, row.Cells, defaults)
		parsed.Rows = append(parsed.Rows, Row{Line: row.Line, Effect: effect, Err: err})
		return nil
	})
}

// isHeader reports whether most of a row's cells name columns, and one is "task".
func isHeader(names []string) bool {
	known := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !slices.Contains(Fields, name) })
	return slices.Contains(names, "task") && len(known) > 1 && 2*len(known) > sheet.Filled(names)
}

// checkTitles refuses a file with an effect above its header, as when a sheet was sorted with the header among its rows.
func checkTitles(table *sheet.Table, defaults map[string]string) error {
	for _, title := range table.Titles {
		_, err := parseRow(table, title.Cells, defaults)
		if n := sheet.Filled(title.Cells); 2*n > sheet.Filled(table.Columns) || n > 1 && err == nil {
			return fmt.Errorf("line %d looks like an effect, but is above the header in line %d; move the header to the top, or delete the line", title.Line, table.HeaderLine)
		}
	}
	return nil
}

// checkColumns refuses what it does not know: with "subject" misspelt, every row would take a wrong slot.
func checkColumns(columns []string, defaults map[string]string) error {
	for i, name := range columns {
		switch {
		case name == "":
		case !slices.Contains(Fields, name):
			return fmt.Errorf("the header has the unknown column %q; rename or delete it: the columns are %s", name, strings.Join(Fields, ", "))
		case slices.Contains(columns[:i], name):
			return fmt.Errorf("the header has the column %q twice", name)
		}
	}
	for _, name := range NeededFields {
		if !slices.Contains(columns, name) && defaults[name] == "" {
			return fmt.Errorf("the header has no column %q; add it, or give --%s for all rows", name, name)
		}
	}
	return nil
}

func parseRow(table *sheet.Table, cells []string, defaults map[string]string) (*v1.ImportRequest, error) {
	if err := table.CheckWidth(cells); err != nil {
		return nil, err
	}
	given := map[string]string{}
	for i, cell := range cells[:min(len(cells), len(table.Columns))] {
		given[table.Columns[i]] = strings.TrimSpace(cell)
	}
	for name, value := range defaults {
		given[name] = cmp.Or(given[name], value)
	}
	return ParseEffect(given)
}
