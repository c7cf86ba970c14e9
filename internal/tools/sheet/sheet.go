// Package sheet reads CSV as spreadsheets and banks save it: with commas, semicolons or tabs, perhaps with a
// title above the header, and in UTF-8 unless a byte order mark says otherwise.
package sheet

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ErrNoHeader says that no row passed for the header.
var ErrNoHeader = errors.New("no row is a header")

// A Row is a line of a file that is not empty.
type Row struct {
	Line  int
	Cells []string
}

// A Table is a file whose header has been found.
type Table struct {
	Titles     []Row // Those above the header.
	HeaderLine int
	Columns    []string // As Names gives them.
	below      *csv.Reader
}

// Open takes for the header the first row whose Names pass a test.
func Open(data []byte, isHeader func(names []string) bool) (*Table, error) {
	data, err := decode(data)
	if err != nil {
		return nil, err
	}
	for _, separator := range ",;\t" {
		if t := findHeader(data, separator, isHeader); t != nil {
			return t, nil
		}
	}
	return nil, ErrNoHeader
}

func decode(data []byte) ([]byte, error) {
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
	return data, nil
}

func findHeader(data []byte, separator rune, isHeader func([]string) bool) *Table {
	t := &Table{below: csv.NewReader(bytes.NewReader(data))}
	t.below.Comma, t.below.FieldsPerRecord, t.below.TrimLeadingSpace = separator, -1, separator != '\t'
	for line := 1; ; {
		from := t.below.InputOffset()
		cells, err := t.below.Read()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if t.Columns = Names(cells); err == nil && isHeader(t.Columns) {
			t.HeaderLine, _ = t.below.FieldPos(0)
			return t
		}
		// A title may have stray quotes, which can swallow the lines after it. So its own text is judged.
		for text := range strings.Lines(string(data[from:t.below.InputOffset()])) {
			if cells := strings.Split(strings.TrimRight(text, "\r\n"), string(separator)); Filled(cells) > 0 {
				t.Titles = append(t.Titles, Row{line, cells})
			}
			line++
		}
	}
}

// Read gives visit each row below the header, until one of them fails. It passes over a repeat of the header, as joined files have.
func (t *Table) Read(visit func(Row) error) error {
	for {
		cells, err := t.below.Read()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err // After a stray quote nobody can tell where the rows end.
		}
		if Filled(cells) == 0 || slices.EqualFunc(cells, t.Columns, func(cell, column string) bool { return Name(cell) == column }) {
			continue
		}
		line, _ := t.below.FieldPos(0)
		if err := visit(Row{line, cells}); err != nil {
			return err
		}
	}
}

// CheckWidth refuses a row whose cells may have shifted. A spreadsheet writes the empty ones too.
func (t *Table) CheckWidth(cells []string) error {
	if len(cells) < len(t.Columns) && Filled(t.Columns[len(cells):]) > 0 {
		return fmt.Errorf("the row has %d cells, and the header %d", len(cells), len(t.Columns))
	}
	for i, cell := range cells {
		if cell = strings.TrimSpace(cell); cell != "" && (i >= len(t.Columns) || t.Columns[i] == "") {
			return fmt.Errorf("%q is in no named column; a value with a separator in it needs quotes", cell)
		}
	}
	return nil
}

// Name is a header's cell as it is compared.
func Name(cell string) string { return strings.ToLower(strings.TrimSpace(cell)) }

// Names is Name for each cell.
func Names(cells []string) (names []string) {
	for _, cell := range cells {
		names = append(names, Name(cell))
	}
	return names
}

// Filled counts the cells that are not empty.
func Filled(cells []string) (n int) {
	for _, cell := range cells {
		if strings.TrimSpace(strings.Trim(cell, "\" \t")) != "" {
			n++
		}
	}
	return n
}

// Text makes a cell of users' text, which a spreadsheet must not run as a formula.
func Text(text string) string {
	if strings.IndexAny(strings.TrimSpace(text), "=+-@") == 0 {
		return "'" + text
	}
	return text
}
