package backup

import (
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	v1 "intentledger/api/intentledger/v1"
)

const sampleRows = `task,kind,subject,from,to,provider,receipt,amount
trip-1,lodging,Zoë,2027-03-03,2027-03-06,hotel,"{""id"": 1}",30000
`

func TestRowsAreReadAsSpreadsheetsSaveThem(t *testing.T) {
	want := &v1.ImportRequest{
		Task: "trip-1", Provider: "hotel", Receipt: []byte(`{"id": 1}`), Amount: 30000,
		Intent: &v1.Intent{Kind: "lodging", Subject: "Zoë", Span: &v1.Span{From: 20880, To: 20883}},
	}
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(sampleRows, ",", "\t"))
	must(t, err)
	for name, file := range map[string]string{
		"plain":            sampleRows,
		"BOM and CRLF":     "\ufeff" + strings.ReplaceAll(sampleRows, "\n", "\r\n"),
		"CR":               strings.ReplaceAll(sampleRows, "\n", "\r"),
		"semicolons":       "sep=;\n" + strings.ReplaceAll(sampleRows, ",", ";"),
		"tabs in UTF-16":   utf16,
		"title and blanks": "Bookings of \"March\",,\n,,\n" + sampleRows + ",,,\n\n",
		"spaces":           strings.ReplaceAll(strings.Replace(sampleRows, "task", " Task ", 1), ",", ", "),
		"empty columns":    strings.ReplaceAll(sampleRows, "\n", ",,\n"),
		"numbered days":    strings.Replace(sampleRows, "2027-03-03,2027-03-06", "20880,20883", 1),
	} {
		rows, err := ParseRows([]byte(file), nil)
		if err != nil || len(rows) != 1 || !rows[0].Effect.EqualVT(want) {
			t.Errorf("%s: %v, %v", name, rows, err)
		}
	}
}

func TestWhatCouldBeMisreadIsRefused(t *testing.T) {
	for _, c := range []struct{ old, new, says string }{
		{"subject", "subjekt", `unknown column "subjekt"`},
		{"subject", "kind", `"kind" twice`},
		{"provider", "note", `no column "provider"`},
		{"task,", "trip,", "no row is a header"},
		{"Zoë", "Zo\xeb", "line 2 is not UTF-8"},
		{"Zoë", `"Zoë`, "line 2"},
		{"30000", "300.00", "minor units"},
		{"30000", "30,000", "in no named column"},
		{",30000", "", "has 7 cells"},
		{"2027-03-03", "03/03/2027", "from:"},
		{"2027-03-03", "46449", "number for a date"},
		{"2027-03-06", "", "needs both"},
		{"trip-1", "1.23457E+11", "rounded"},
		{"trip-1", "", "task: it is needed"},
	} {
		rows, err := ParseRows([]byte(strings.Replace(sampleRows, c.old, c.new, 1)), nil)
		if err == nil {
			err = rows[0].Err
		}
		if err == nil || !strings.Contains(err.Error(), c.says) {
			t.Errorf("with %q for %q: %v; want %q", c.new, c.old, err, c.says)
		}
	}
}
