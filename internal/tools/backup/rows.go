package backup

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
)

// Fields describe an effect to import. They are a file's columns, and the command's flags.
var Fields = []string{
	"task", "step", "kind", "subject", "from", "to", "provider", "token", "request", "receipt", "budget", "amount",
	"needs", "on-loss", "amends", "replaces", "pending", "note",
}

// NeededFields are those that every effect has.
var NeededFields = []string{"task", "kind", "provider"}

// A Row is one effect to import.
type Row struct {
	Line   int // Of the file.
	Effect *v1.ImportRequest
	Err    error // Why it cannot be read, or was refused.
	// Once it has been sent:
	Result *v1.ImportResponse
}

// ParseRows reads CSV as spreadsheets save it: with commas, semicolons or tabs, perhaps with a title
// above the header, and in UTF-8 unless a byte order mark says otherwise. A row's own faults are
// in its Err. A row that has no value for a field takes the one in defaults.
func ParseRows(data []byte, defaults map[string]string) ([]Row, error) {
	data, _, err := transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), data)
	if err != nil {
		return nil, err
	}
	if at := bytes.IndexAny(data, "\ufffd\x00"); at >= 0 {
		return nil, fmt.Errorf(`line %d is not UTF-8; save the file as "CSV UTF-8"`, 1+bytes.Count(data[:at], []byte("\n")))
	}
	if !bytes.Contains(data, []byte("\n")) { // Excel's "CSV (Macintosh)".
		data = bytes.ReplaceAll(data, []byte("\r"), []byte("\n"))
	}
	records, columns, err := findHeader(data)
	if err != nil {
		return nil, err
	}
	for _, name := range NeededFields {
		if !slices.Contains(columns, name) && defaults[name] == "" {
			return nil, fmt.Errorf("the header has no column %q; add it, or give --%s for all rows", name, name)
		}
	}
	var rows []Row
	for {
		cells, err := records.Read()
		if errors.Is(err, io.EOF) {
			return rows, nil
		}
		if err != nil {
			return nil, err // After a stray quote nobody can tell where the rows end.
		}
		if strings.TrimSpace(strings.Join(cells, "")) == "" {
			continue
		}
		var row Row
		row.Line, _ = records.FieldPos(0)
		row.Effect, row.Err = parseRow(cells, columns, defaults)
		rows = append(rows, row)
	}
}

// findHeader returns a reader of what follows the first row with a column "task", and its columns.
func findHeader(data []byte) (*csv.Reader, []string, error) {
	for _, separator := range ",;\t" {
		records := csv.NewReader(bytes.NewReader(data))
		records.Comma, records.FieldsPerRecord, records.TrimLeadingSpace = separator, -1, separator != '\t'
		for {
			columns, err := records.Read()
			if errors.Is(err, io.EOF) {
				break
			}
			for i, name := range columns {
				columns[i] = strings.ToLower(strings.TrimSpace(name))
			}
			if err == nil && slices.Contains(columns, "task") {
				return records, columns, checkColumns(columns)
			}
		}
	}
	return nil, nil, fmt.Errorf(`no row is a header with a column "task"; the columns are %s`, strings.Join(Fields, ", "))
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

var (
	// rounded matches what a spreadsheet makes of a long number, such as a booking's.
	rounded = regexp.MustCompile(`^\d([.,]\d+)?E\+\d\d$`)
	// serialDate matches a spreadsheet's number for a day from 2009 to 2064. As a span, it would take
	// a slot 70 years from the one that an agent claims.
	serialDate = regexp.MustCompile(`^[45]\d{4}$`)
)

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
		case rounded.MatchString(cell):
			return nil, fmt.Errorf("%s: %q looks like a number that a spreadsheet has rounded; format the column as text", columns[i], cell)
		case (columns[i] == "from" || columns[i] == "to") && serialDate.MatchString(cell):
			return nil, fmt.Errorf("%s: %s may be a spreadsheet's number for a date; write the date as 2027-03-31, or the number as +%[2]s", columns[i], cell)
		default:
			given[columns[i]] = cell
		}
	}
	for name, value := range defaults {
		given[name] = cmp.Or(given[name], value)
	}
	return ParseEffect(given)
}

// ParseEffect reads the values of Fields.
func ParseEffect(values map[string]string) (*v1.ImportRequest, error) {
	for _, name := range NeededFields {
		if values[name] == "" {
			return nil, fmt.Errorf("%s: it is needed", name)
		}
	}
	amount, err := strconv.ParseInt(cmp.Or(values["amount"], "0"), 10, 64)
	if err != nil {
		return nil, fmt.Errorf("amount: %q is not a whole number of minor units; write 12.50 as 1250, with no separators", values["amount"])
	}
	span, err := parseSpan(values["from"], values["to"])
	if err != nil {
		return nil, err
	}
	follows, err := parseFollows(values["amends"], values["replaces"])
	if err != nil {
		return nil, err
	}
	if onLoss := values["on-loss"]; onLoss != "" && onLoss != "list" && onLoss != "cancel" {
		return nil, fmt.Errorf("on-loss: %q is neither list nor cancel", onLoss)
	}
	pending := strings.ToLower(values["pending"]) // A spreadsheet writes TRUE.
	if !slices.Contains([]string{"", "yes", "no", "true", "false"}, pending) {
		return nil, fmt.Errorf("pending: %q is neither yes nor no", values["pending"])
	}
	needs, err := parseNeeds(values["needs"])
	if err != nil {
		return nil, err
	}
	return &v1.ImportRequest{
		Task: values["task"], Step: values["step"], Provider: values["provider"], Token: values["token"],
		Intent:  &v1.Intent{Kind: values["kind"], Subject: values["subject"], Span: span},
		Request: []byte(values["request"]), Receipt: []byte(values["receipt"]),
		Budget: values["budget"], Amount: amount, Note: values["note"],
		AmountUnknown: values["amount"] == "", RequestUnknown: values["request"] == "",
		Needs: needs, CancelOnLoss: values["on-loss"] == "cancel", Follows: follows,
		Pending: pending == "yes" || pending == "true",
	}, nil
}

// CheckReceipt refuses a typed receipt that has two readings, unless it is meant as typed. SDKs that store
// JSON would hand a retry the booking number 482913 as a number, though its tool returns text.
func CheckReceipt(typed string, asTyped bool) error {
	typed = strings.TrimSpace(typed)
	if asTyped || !json.Valid([]byte(typed)) || strings.ContainsAny(typed[:1], `"{[`) {
		return nil
	}
	return fmt.Errorf(`receipt: %s may be text or a JSON value; put it in double quotes if a Python or TypeScript tool returns text, or else add --as-typed`, typed)
}

func parseFollows(amends, replaces string) (*v1.Follows, error) {
	switch {
	case amends != "" && replaces != "":
		return nil, errors.New("amends: an effect cannot both amend and replace another")
	case amends != "":
		return &v1.Follows{Token: amends, How: v1.Succession_SUCCESSION_AMEND}, nil
	case replaces != "":
		return &v1.Follows{Token: replaces, How: v1.Succession_SUCCESSION_REPLACE}, nil
	}
	return nil, nil
}

// parseNeeds reads a list such as "flight + lodging/ann/2027-03-03/2027-03-06 + TOKEN". A kind is never taken
// for a token, since the ledger spells kinds in lower case.
func parseNeeds(text string) (needs []*v1.Need, err error) {
	if text == "" {
		return nil, nil
	}
	for need := range strings.SplitSeq(text, " + ") {
		need = strings.TrimSpace(need)
		if _, isToken := ledger.RouteOfToken(need); isToken {
			needs = append(needs, &v1.Need{Token: need})
			continue
		}
		parts := strings.Split(need, "/")
		if len(parts) == 3 || len(parts) > 4 {
			return nil, fmt.Errorf("needs: %q is not a token, KIND, KIND/SUBJECT or KIND/SUBJECT/FROM/TO", need)
		}
		parts = append(parts, "", "", "")
		span, err := parseSpan(parts[2], parts[3])
		if err != nil {
			return nil, fmt.Errorf("needs: %w", err)
		}
		needs = append(needs, &v1.Need{Intent: &v1.Intent{Kind: parts[0], Subject: parts[1], Span: span}})
	}
	return needs, nil
}

func parseSpan(from, to string) (*v1.Span, error) {
	if from == "" && to == "" {
		return nil, nil
	}
	first, fromErr := parseBound("from", from)
	end, toErr := parseBound("to", to)
	if fromErr == nil && toErr == nil && isDate(from) != isDate(to) {
		return nil, fmt.Errorf("to: of %q and %q, one is a date and the other a number", from, to)
	}
	return &v1.Span{From: first, To: end}, cmp.Or(fromErr, toErr)
}

func isDate(text string) bool {
	_, err := time.Parse(time.DateOnly, text)
	return err == nil
}

// isCompactDate reports whether a number reads as a date with no separators, in any usual order. A
// spreadsheet drops the leading zero of 03052030.
func isCompactDate(text string) bool {
	if len(text) == 7 {
		text = "0" + text
	}
	return slices.ContainsFunc([]string{"20060102", "02012006", "01022006", "060102", "020106", "010206"}, func(layout string) bool {
		date, err := time.Parse(layout, text)
		return err == nil && date.Year() >= 2000 && date.Year() < 2100
	})
}

// parseBound reads a whole number, or a date as the SDKs number it: in days since 1970.
func parseBound(name, text string) (int64, error) {
	const secondsPerDay = 24 * 60 * 60
	if date, err := time.Parse(time.DateOnly, text); err == nil {
		return date.Unix() / secondsPerDay, nil
	}
	if isCompactDate(text) {
		return 0, fmt.Errorf("%s: %s may be a date; write the date as 2027-03-31, or the number as +%[2]s", name, text)
	}
	bound, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%s: %q is neither a whole number nor a date written as 2027-03-31; a span needs both from and to", name, text)
	}
	return bound, nil
}
