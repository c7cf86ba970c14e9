package backup

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	v1 "intentledger/api/intentledger/v1"
)

// A Row is one effect to import.
type Row struct {
	Line   int // Of the file.
	Effect *v1.ImportRequest
	Err    error // Why it cannot be read, or was refused.
	// Once it has been sent:
	Result *v1.ImportResponse
}

// A Title is a line above the header, which is not imported.
type Title struct {
	Line  int
	Cells []string
}

// A Sheet is all that a file has, but for its header and its empty rows.
type Sheet struct {
	Titles []Title
	Rows   []Row
}

// ParseSheet reads CSV as spreadsheets save it: with commas, semicolons or tabs, perhaps with a title
// above the header, and in UTF-8 unless a byte order mark says otherwise. A row's own faults are
// in its Err. A row that has no value for a field takes the one in defaults.
func ParseSheet(data []byte, defaults map[string]string) (*Sheet, error) {
	data, _, err := transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), data)
	if err != nil {
		return nil, err
	}
	if at := bytes.IndexAny(data, "\ufffd\x00"); at >= 0 {
		return nil, fmt.Errorf(`line %d is not UTF-8; save the file as "CSV UTF-8"`, 1+bytes.Count(data[:at], []byte("\n")))
	}
	data = bytes.ReplaceAll(data, []byte("\ufeff"), nil) // Each of several files that were joined may have had a byte order mark.
	if !bytes.Contains(data, []byte("\n")) {             // Excel's "CSV (Macintosh)".
		data = bytes.ReplaceAll(data, []byte("\r"), []byte("\n"))
	}
	h, err := findHeader(data)
	if err != nil {
		return nil, err
	}
	for _, name := range NeededFields {
		if !slices.Contains(h.columns, name) && defaults[name] == "" {
			return nil, fmt.Errorf("the header has no column %q; add it, or give --%s for all rows", name, name)
		}
	}
	if err := h.checkTitles(defaults); err != nil {
		return nil, err
	}
	rows, err := h.readRows(defaults)
	return &Sheet{h.above, rows}, err
}

func (h *header) readRows(defaults map[string]string) (rows []Row, err error) {
	for {
		cells, err := h.below.Read()
		if errors.Is(err, io.EOF) {
			return rows, nil
		}
		if err != nil {
			return nil, err // After a stray quote nobody can tell where the rows end.
		}
		names := columnNames(cells)
		if strings.Join(names, "") == "" || slices.Equal(names, h.columns) { // Joined files repeat their header.
			continue
		}
		var row Row
		row.Line, _ = h.below.FieldPos(0)
		if isHeader(names) {
			return nil, fmt.Errorf("line %d is a second header, with other columns; give each table a file of its own", row.Line)
		}
		row.Effect, row.Err = parseRow(cells, h.columns, defaults)
		rows = append(rows, row)
	}
}

// isHeader reports whether most of a row's cells name columns, and one is "task".
func isHeader(names []string) bool {
	known := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !slices.Contains(Fields, name) })
	return slices.Contains(names, "task") && len(known) > 1 && 2*len(known) > filled(names)
}

// A header is the first row with a column "task".
type header struct {
	columns []string
	line    int
	above   []Title
	below   *csv.Reader
}

func findHeader(data []byte) (*header, error) {
	for _, separator := range ",;\t" {
		h := &header{below: csv.NewReader(bytes.NewReader(data))}
		h.below.Comma, h.below.FieldsPerRecord, h.below.TrimLeadingSpace = separator, -1, separator != '\t'
		for line := 1; ; {
			from := h.below.InputOffset()
			cells, err := h.below.Read()
			if errors.Is(err, io.EOF) {
				break
			}
			if h.columns = columnNames(cells); err == nil && slices.Contains(h.columns, "task") {
				h.line, _ = h.below.FieldPos(0)
				return h, checkColumns(h.columns)
			}
			// A title may have stray quotes, which can swallow the lines after it. So its own text is judged.
			for text := range strings.Lines(string(data[from:h.below.InputOffset()])) {
				if cells := strings.Split(strings.TrimRight(text, "\r\n"), string(separator)); filled(cells) > 0 {
					h.above = append(h.above, Title{line, cells})
				}
				line++
			}
		}
	}
	return nil, fmt.Errorf(`no row is a header with a column "task"; the columns are %s`, strings.Join(Fields, ", "))
}

func columnNames(cells []string) (names []string) {
	for _, cell := range cells {
		names = append(names, strings.ToLower(strings.TrimSpace(cell)))
	}
	return names
}

// filled counts the cells that are not empty.
func filled(cells []string) (n int) {
	for _, cell := range cells {
		if strings.Trim(cell, "\" \t") != "" {
			n++
		}
	}
	return n
}

// checkTitles refuses a file with an effect above its header, as when a sheet was sorted with the header among its rows.
func (h *header) checkTitles(defaults map[string]string) error {
	for _, title := range h.above {
		_, err := parseRow(title.Cells, h.columns, defaults)
		if n := filled(title.Cells); 2*n > filled(h.columns) || n > 1 && err == nil {
			return fmt.Errorf("line %d looks like an effect, but is above the header in line %d; move the header to the top, or delete the line", title.Line, h.line)
		}
	}
	return nil
}

// checkColumns refuses what it does not know: with "subject" misspelt, every row would take a wrong slot.
func checkColumns(columns []string) error {
	for i, name := range columns {
		switch {
		case name == "":
		case !slices.Contains(Fields, name):
			return fmt.Errorf("the header has the unknown column %q; rename or delete it: the columns are %s", name, strings.Join(Fields, ", "))
		case slices.Contains(columns[:i], name):
			return fmt.Errorf("the header has the column %q twice", name)
		}
	}
	return nil
}

func parseRow(cells, columns []string, defaults map[string]string) (*v1.ImportRequest, error) {
	// A spreadsheet writes the empty cells too. Where one is missing, the others may have shifted.
	if len(cells) < len(columns) && strings.Join(columns[len(cells):], "") != "" {
		return nil, fmt.Errorf("the row has %d cells, and the header %d", len(cells), len(columns))
	}
	given := map[string]string{}
	for i, cell := range cells {
		switch cell = strings.TrimSpace(cell); {
		case cell == "":
		case i >= len(columns) || columns[i] == "":
			return nil, fmt.Errorf("%q is in no named column; a value with a separator in it needs quotes", cell)
		default:
			given[columns[i]] = cell
		}
	}
	for name, value := range defaults {
		given[name] = cmp.Or(given[name], value)
	}
	return ParseEffect(given)
}
