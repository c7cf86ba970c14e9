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

func parseRows(data []byte, defaults map[string]string) ([]Row, error) {
	sheet, err := ParseSheet(data, defaults)
	if err != nil {
		return nil, err
	}
	return sheet.Rows, nil
}

func TestRowsAreReadAsSpreadsheetsSaveThem(t *testing.T) {
	want := &v1.ImportRequest{
		Task: "trip-1", Provider: "hotel", Receipt: []byte(`{"id": 1}`), Amount: 30000, RequestUnknown: true,
		Intent: &v1.Intent{Kind: "lodging", Subject: "Zoë", Span: &v1.Span{From: 20880, To: 20883}},
	}
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(sampleRows, ",", "\t"))
	must(t, err)
	for name, file := range map[string]string{
		"plain":              sampleRows,
		"BOM and CRLF":       "\ufeff" + strings.ReplaceAll(sampleRows, "\n", "\r\n"),
		"CR":                 strings.ReplaceAll(sampleRows, "\n", "\r"),
		"semicolons":         "sep=;\n" + strings.ReplaceAll(sampleRows, ",", ";"),
		"tabs in UTF-16":     utf16,
		"title and blanks":   "Bookings of \"March\",,\n,,\n" + sampleRows + ",,,\n\n",
		"title of two cells": "Exported,2027-04-01,,,,,,\n" + sampleRows,
		"header twice":       sampleRows + sampleRows[:strings.Index(sampleRows, "\n")],
		"spaces":             strings.ReplaceAll(strings.Replace(sampleRows, "task", " Task ", 1), ",", ", "),
		"empty columns":      strings.ReplaceAll(sampleRows, "\n", ",,\n"),
		"numbered days":      strings.Replace(sampleRows, "2027-03-03,2027-03-06", "20880,20883", 1),
	} {
		rows, err := parseRows([]byte(file), nil)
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
		{"2027-03-03,2027-03-06", "20270303,20270306", "may be a date"},
		{"2027-03-03,2027-03-06", "3032027,6032027", "may be a date"},
		{"2027-03-03,2027-03-06", "270303,270306", "may be a date"},
		{"2027-03-03", "3", "one is a date and the other a number"},
		{"2027-03-06", "", "needs both"},
		{"trip-1", "1.23457E+11", "rounded"},
		{"trip-1", "8.20982911946155E+017", "rounded"},
		{"trip-1", "8.209829119461545e+17", "rounded"},
		{"trip-1", "482913.0", "rounded"},
		{"Zoë", "1.23E11", "rounded"},
		{"Zoë", "#N/A", "spreadsheet's error"},
		{"Zoë", "1e+11", "rounded"},
		{`"{""id"": 1}"`, `"""1,23E+11"""`, "rounded"},
		{"task,", "order-1,lodging,Ann,2027-03-03,2027-03-06,hotel,H-1,100\ntask,", "line 1 looks like an effect"},
		{"task,", "March\n\norder-1,lodging,,,,hotel,,\ntask,", "line 3 looks like an effect"},
		{"task,", "order-1,lodging,A\"nn,3/3/2027,3/6/2027,hotel,,1.00\ntask,", "line 1 looks like an effect"},
		{"30000\n", "30000\nkind,task,subject,from,to,provider,receipt,amount\n", "line 3 is a second header"},
		{"30000\n", "30000\n\ufefftask,kind,receipt,from,to,provider,subject,amount\n", "line 3 is a second header"},
		{"30000\n", "30000\n\ufeff\"task\",kind,receipt,from,to,provider,subject,amount\n", "line 3 is a second header"},
		{"30000\n", "30000\ntask,kind,receipt,from,to,provider,guest,amount\n", "line 3 is a second header"},
		{"trip-1", "", "task: it is needed"},
	} {
		rows, err := parseRows([]byte(strings.Replace(sampleRows, c.old, c.new, 1)), nil)
		if err == nil {
			err = rows[0].Err
		}
		if err == nil || !strings.Contains(err.Error(), c.says) {
			t.Errorf("with %q for %q: %v; want %q", c.new, c.old, err, c.says)
		}
	}
}

func TestARowCanSayAllThatAClaimCan(t *testing.T) {
	const token = "7KSH32G7V4TH57TC4R2R"
	rows, err := parseRows([]byte(`task,kind,provider,from,to,request,amount,needs,on-loss,amends,replaces
t,payment,bank,+20270303,+20270306,{},0,flight + lodging/Ann Lee/3/6 + `+token+`,cancel,`+token+`,
t,payment,bank,,,,,,,,`+token+`
t,payment,bank,,,,,,,`+token+`,`+token+`
t,payment,bank,,,,,lodging/ann/3,,,
t,payment,bank,,,,,,refund,,
`), nil)
	must(t, err)
	for i, want := range []*v1.ImportRequest{{
		Task: "t", Provider: "bank", Intent: &v1.Intent{Kind: "payment", Span: &v1.Span{From: 20270303, To: 20270306}}, Request: []byte("{}"),
		Needs: []*v1.Need{
			{Intent: &v1.Intent{Kind: "flight"}},
			{Intent: &v1.Intent{Kind: "lodging", Subject: "Ann Lee", Span: &v1.Span{From: 3, To: 6}}},
			{Token: token},
		},
		CancelOnLoss: true, Follows: &v1.Follows{Token: token, How: v1.Succession_SUCCESSION_AMEND},
	}, {
		Task: "t", Provider: "bank", Intent: &v1.Intent{Kind: "payment"}, AmountUnknown: true, RequestUnknown: true,
		Follows: &v1.Follows{Token: token, How: v1.Succession_SUCCESSION_REPLACE},
	}} {
		if !rows[i].Effect.EqualVT(want) {
			t.Errorf("row %d is %v, %v; want %v", i, rows[i].Effect, rows[i].Err, want)
		}
	}
	for i, says := range []string{"both amend and replace", "KIND/SUBJECT/FROM/TO", "neither list nor cancel"} {
		if err := rows[2+i].Err; err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("row %d: %v; want %q", 2+i, err, says)
		}
	}
}

func TestAReceiptWithTwoReadingsIsRefused(t *testing.T) {
	for typed, refused := range map[string]bool{
		"482913": true, " 1.5 ": true, "true": true, "null": true,
		"": false, `"482913"`: false, `{"id": 1}`: false, "[1]": false, "H-1234": false, "0482913": false,
	} {
		if err := CheckReceipt(typed, false); (err != nil) != refused || CheckReceipt(typed, true) != nil {
			t.Errorf("%q: %v", typed, err)
		}
	}
}

func TestAnEffectIsPendingOnlyOnAPlainYes(t *testing.T) {
	parse := func(pending string) (*v1.ImportRequest, error) {
		return ParseEffect(map[string]string{"task": "t", "kind": "payment", "provider": "bank", "pending": pending})
	}
	for typed, want := range map[string]bool{"": false, "no": false, "FALSE": false, "Yes": true, "TRUE": true} {
		if effect, err := parse(typed); err != nil || effect.Pending != want {
			t.Errorf("%q: %v, %v", typed, effect, err)
		}
	}
	if _, err := parse("maybe"); err == nil || !strings.Contains(err.Error(), "neither yes nor no") {
		t.Errorf("maybe: %v", err)
	}
}

func TestFlagsAreHeldToTheRulesOfCells(t *testing.T) {
	for _, c := range []struct{ field, value, says string }{
		{"from", "46449", "number for a date"},
		{"needs", "lodging/ann/46449/46452", "number for a date"},
		{"needs", "lodging/1.23e+11", "rounded"},
		{"subject", "1.23e+11", "rounded"},
		{"subject", "820982911946154000", "15 digits"},
		{"subject", "820982911946154508", ""},
		{"subject", "12e45", ""},
		{"from", "+46449", ""},
	} {
		flags := map[string]string{"task": "t", "kind": "lodging", "provider": "hotel", "from": "1", "to": "60000"}
		flags[c.field] = c.value
		effect, err := ParseEffect(flags)
		if err == nil {
			must(t, CheckDoubts(effect, true))
			err = CheckDoubts(effect, false)
		}
		if (err == nil) != (c.says == "") || err != nil && !strings.Contains(err.Error(), c.says) {
			t.Errorf("--%s %s: %v; want %q", c.field, c.value, err, c.says)
		}
	}
}
