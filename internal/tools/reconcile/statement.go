// Package reconcile compares a provider's statement with the ledger's calls, and records what the statement proves.
//
// Read parses the file. A Comparison takes the ledger's calls as they come, and then gives each line a Verdict and
// perhaps a correction, which Apply makes. docs/reconcile.md has the rules.
package reconcile

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/tools/backup"
	"intentledger/internal/tools/sheet"
)

// Fields are what a statement's columns may hold. Those from task on serve only to import a line.
var Fields = []string{
	"token", "id", "amount", "currency", "purpose", "status", "of", "key", "receipt",
	"task", "step", "kind", "subject", "from", "to", "request", "budget", "needs", "on-loss", "amends", "replaces", "releases-rest", "accounts", "exclusive", "made-at",
}

// A Format says how to read a statement.
type Format struct {
	Notation
	Headers map[string]string // By field, for the columns that are not named after theirs. Empty: the file has no such column.
	Skip    []string          // Lines with these words as their purpose are no calls, as a payout is not.
}

// A status is what a provider says has become of a call.
type status uint8

const (
	made status = iota
	cancelled
	pending
	failed
)

func (s status) String() string { return [...]string{"made", "cancelled", "pending", "failed"}[s] }

var statuses = map[string]status{
	"succeeded": made, "success": made, "confirmed": made, "completed": made, "paid": made, "settled": made, "posted": made, "booked": made,
	"available": made, "captured": made, "refunded": made, // A refund has a line of its own.
	"cancelled": cancelled, "canceled": cancelled, "voided": cancelled,
	"pending": pending, "processing": pending,
	"failed": failed, "declined": failed,
}

const (
	noPurpose      = v1.Purpose_PURPOSE_UNSPECIFIED
	purposeHold    = v1.Purpose_PURPOSE_HOLD
	purposeRelease = v1.Purpose_PURPOSE_RELEASE
	purposeCapture = v1.Purpose_PURPOSE_CAPTURE
	purposeAdd     = v1.Purpose_PURPOSE_ADD
	purposeRefund  = v1.Purpose_PURPOSE_REFUND
	purposeCancel  = v1.Purpose_PURPOSE_CANCEL
)

// A Line is one row of a statement.
type Line struct {
	Number    int // In the file.
	Token, ID string
	Amount    *int64 // In minor units, and below 0 if money is given back. Nil for a line that needs none.
	released  int64  // What a release says that it gave up, or 0.
	currency  string
	symbol    string // Such as €, if the amount has one.
	purpose   v1.Purpose
	status    status
	cells     []string
}

// A Statement is a file that has been read.
type Statement struct {
	Lines   []Line
	Bad     []Finding   // The rows that could not be read.
	Titles  []sheet.Row // Above the header.
	Ignored []string    // The columns that are no field.
	Skipped []Line

	refundSigns map[int]bool // As written.
	format      Format
	table       *sheet.Table
	columnOf    map[string]int // By field.
}

// Read fails only for a fault of the whole file.
func Read(data []byte, format Format) (*Statement, error) {
	s := &Statement{format: format, columnOf: map[string]int{}, refundSigns: map[int]bool{}}
	if err := s.readHeader(data); err != nil {
		return nil, err
	}
	for _, title := range s.Titles {
		if _, err := s.parse(title); err == nil {
			return nil, fmt.Errorf("line %d looks like a call, but is above the header in line %d; move the header to the top", title.Line, s.table.HeaderLine)
		}
	}
	return s, s.table.Read(func(row sheet.Row) error {
		switch line, err := s.parse(row); {
		case slices.ContainsFunc(format.Skip, func(word string) bool { return strings.EqualFold(word, s.cell(&line, "purpose")) }):
			s.Skipped = append(s.Skipped, line)
		case err == nil:
			s.Lines = append(s.Lines, line)
		case format.isHeader(sheet.Names(row.Cells)):
			return fmt.Errorf("line %d is a second header, with other columns; give each table a file of its own", row.Line)
		default:
			s.Bad = append(s.Bad, badRow(&line, err))
		}
		return nil
	})
}

func badRow(l *Line, why error) Finding {
	return Finding{Verdict: Bad, Line: &Line{Number: l.Number, Token: l.Token, ID: l.ID}, Why: why.Error()}
}

func (f Format) header(field string) string {
	if header, given := f.Headers[field]; given {
		return sheet.Name(header)
	}
	return field
}

func (f Format) isHeader(names []string) bool {
	has := func(field string) bool { return f.header(field) != "" && slices.Contains(names, f.header(field)) }
	return has("amount") && (has("token") || has("id"))
}

func (s *Statement) readHeader(data []byte) (err error) {
	f := s.format
	if s.table, err = sheet.Open(data, f.isHeader); errors.Is(err, sheet.ErrNoHeader) {
		return fmt.Errorf("%w with the columns %q, and %q or %q; say what the file calls them, as with --column id=Reference", err, f.header("amount"), f.header("token"), f.header("id"))
	} else if err != nil {
		return err
	}
	columns := s.table.Columns
	s.Titles, s.Ignored = s.table.Titles, slices.Clone(columns)
	for _, field := range Fields {
		switch i := slices.Index(columns, f.header(field)); {
		case f.header(field) == "", i < 0 && f.Headers[field] == "":
		case i < 0:
			return fmt.Errorf("the header has no column %q, which --column gives for %s", f.Headers[field], field)
		case slices.Contains(columns[i+1:], columns[i]):
			return fmt.Errorf("the header has the column %q twice", columns[i])
		default:
			s.columnOf[field], s.Ignored[i] = i, ""
		}
	}
	s.Ignored = slices.DeleteFunc(s.Ignored, func(name string) bool { return name == "" })
	return nil
}

// cell is empty if the statement has no such column.
func (s *Statement) cell(l *Line, field string) string {
	if i, has := s.columnOf[field]; has && i < len(l.cells) {
		return strings.TrimSpace(l.cells[i])
	}
	return ""
}

func (s *Statement) parse(row sheet.Row) (Line, error) {
	l := Line{Number: row.Line, cells: row.Cells}
	l.Token, l.ID, l.currency = readToken(s.cell(&l, "token")), s.cell(&l, "id"), strings.ToLower(s.cell(&l, "currency"))
	if err := cmp.Or(s.table.CheckWidth(row.Cells), backup.CheckID("id", l.ID), backup.CheckID("of", s.cell(&l, "of"))); err != nil {
		return l, err
	}
	if l.Token == "" && l.ID == "" {
		return l, errors.New("it has neither a token nor an id")
	}
	if word := s.cell(&l, "purpose"); word != "" {
		if l.purpose = backup.ParsePurpose(word); l.purpose == noPurpose {
			return l, fmt.Errorf("purpose: %q is none of book, charge, hold, capture, release, add, refund and cancel; if such lines are no calls, name it in --skip", word)
		}
	}
	if _, has := s.columnOf["status"]; has {
		var known bool
		if l.status, known = statuses[strings.ToLower(s.cell(&l, "status"))]; !known {
			return l, fmt.Errorf("status: %q is none of %s", s.cell(&l, "status"), strings.Join(slices.Sorted(maps.Keys(statuses)), ", "))
		}
	}
	if l.purpose == purposeRefund && l.status == cancelled {
		l.status = failed // It says nothing of the refund's sale.
	}
	text := s.cell(&l, "amount")
	if text == "" && (l.status != made || l.purpose == purposeCancel || l.purpose == purposeRelease) {
		return l, nil
	}
	code := strings.ToLower(writtenCode.FindString(text))
	l.currency, l.symbol = cmp.Or(l.currency, code), writtenSymbol.FindString(text)
	err := s.readAmount(&l, l.currency)
	if err == nil && !l.mayBeIn(cmp.Or(code, l.currency)) {
		err = fmt.Errorf("amount: %q is not in %s", text, l.currency)
	}
	return l, err
}

func (s *Statement) readAmount(l *Line, currency string) error {
	amount, err := s.format.parse(s.cell(l, "amount"), currency)
	if l.purpose == purposeRefund {
		s.refundSigns[cmp.Compare(amount, 0)] = true
	}
	if l.purpose == purposeRefund || l.purpose == purposeCancel {
		amount = min(amount, -amount) // Some providers write a refund with its sign, and some without.
	}
	if l.purpose == purposeRelease {
		l.released = max(amount, -amount)
	} else {
		l.Amount = &amount
	}
	return err
}

var ungrouped = strings.NewReplacer("-", "", " ", "")

// readToken takes a token in any case, and in groups.
func readToken(text string) string {
	text = strings.ToUpper(text)
	if whole := ungrouped.Replace(text); isToken(whole) {
		return whole
	}
	return text
}

func isToken(text string) bool {
	_, is := taskstore.RouteOfToken(text)
	return is
}

// mayBeIn is true if either side names no currency.
func (l *Line) mayBeIn(currency string) bool {
	return currency == "" || cmp.Or(l.currency, currency) == currency && (l.symbol == "" || isSymbolOf(l.symbol, currency))
}
