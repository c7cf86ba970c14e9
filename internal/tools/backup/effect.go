package backup

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/taskstore"
)

// Fields describe an effect to import. They are a file's columns, and the command's flags.
var Fields = []string{
	"task", "step", "kind", "subject", "from", "to", "provider", "token", "request", "receipt", "budget", "amount",
	"needs", "on-loss", "amends", "replaces", "pending", "note", "purpose", "currency", "of", "id", "step-key", "releases-rest", "accounts", "exclusive", "made-at",
}

// NeededFields are those that every effect has.
var NeededFields = []string{"task", "kind", "provider"}

var (
	// floated matches what a program writes for an id that it has taken for a floating-point number: 1.23E+11,
	// 8.2e+017, 1.23E11 or 482913.0. An id such as 12e45 is not among them.
	floated = regexp.MustCompile(`^[+-]?(\d+([.,]\d+[eE][+-]?|[eE]\+)\d+|\d{5,}\.0)$`)
	// errorCell matches what a spreadsheet writes for a formula that has failed, or a value that does not fit.
	errorCell = regexp.MustCompile(`^#(N/A|NAME\?|(REF|VALUE|NUM|NULL|DIV/0)!|##+)$`)
	// zeroFilled matches a long id of which a spreadsheet has kept 15 digits. Each cell is judged alone, since a column may be pasted together.
	zeroFilled = regexp.MustCompile(`^[1-9]\d{14}0+$`)
	// serialDate matches a spreadsheet's number for a day from 2009 to 2064. As a span, it would take
	// a slot 70 years from the one that an agent claims.
	serialDate = regexp.MustCompile(`^[45]\d{4}$`)
)

// ParseEffect reads the values of Fields, whether they are from cells or from flags.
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
	span, err := ParseSpan(values["from"], values["to"])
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
	pending, err := ParseYes(values, "pending")
	if err != nil {
		return nil, err
	}
	needs, err := parseNeeds(values["needs"])
	if err != nil {
		return nil, err
	}
	terms, err := parseTerms(values)
	if err != nil {
		return nil, err
	}
	effect := &v1.ImportRequest{
		Task: values["task"], Step: values["step"], Provider: values["provider"], Token: values["token"],
		Intent:  &v1.Intent{Kind: values["kind"], Subject: values["subject"], Span: span},
		Request: []byte(values["request"]), Receipt: []byte(values["receipt"]),
		Budget: values["budget"], Amount: amount, Note: values["note"],
		AmountUnknown: values["amount"] == "", RequestUnknown: values["request"] == "",
		Needs: needs, CancelOnLoss: values["on-loss"] == "cancel", Follows: follows,
		Pending: pending, Terms: terms,
	}
	return effect, cmp.Or(parseAccounts(effect, values), checkIDs(effect, CheckID))
}

// ParseYes reads a field that says yes or no.
func ParseYes(values map[string]string, field string) (bool, error) {
	word := strings.ToLower(values[field]) // A spreadsheet writes TRUE.
	if !slices.Contains([]string{"", "yes", "no", "true", "false"}, word) {
		return false, fmt.Errorf("%s: %q is neither yes nor no", field, values[field])
	}
	return word == "yes" || word == "true", nil
}

func parseAccounts(effect *v1.ImportRequest, values map[string]string) (err error) {
	for name := range strings.SplitSeq(values["accounts"], " + ") {
		if name = strings.TrimSpace(name); name != "" {
			effect.Accounts = append(effect.Accounts, name)
		}
	}
	if text := values["made-at"]; text != "" {
		at, err := ParseMadeAt(text)
		if err != nil {
			return err
		}
		effect.MadeAtMs = at.UnixMilli()
	}
	effect.Exclusive, err = ParseYes(values, "exclusive")
	return err
}

// checkIDs refuses an effect if one of the names by which it will be looked for fails a check.
func checkIDs(effect *v1.ImportRequest, check func(field, text string) error) error {
	for field, text := range idsOf(effect) {
		if err := check(field, text); err != nil {
			return err
		}
	}
	return nil
}

// CheckID refuses a name that a spreadsheet has spoilt.
func CheckID(field, text string) error {
	switch {
	case floated.MatchString(text):
		return fmt.Errorf("%s: %s looks like an id that a spreadsheet has rounded; format the column as text, and fill it in again", field, text)
	case errorCell.MatchString(text):
		return fmt.Errorf("%s: %s is a spreadsheet's error; fill the cell in", field, text)
	}
	return nil
}

// CheckUnrounded refuses a name that a spreadsheet may have spoilt.
func CheckUnrounded(field, text string) error {
	if zeroFilled.MatchString(text) {
		return fmt.Errorf("%s: %s may have been rounded to 15 digits by a spreadsheet; format the column as text and fill it in again, or else add --as-typed", field, text)
	}
	return nil
}

// idsOf gives the field and the text of each value that a spreadsheet may have taken for a number.
func idsOf(effect *v1.ImportRequest) iter.Seq2[string, string] {
	ids := [][2]string{
		{"task", effect.Task}, {"step", effect.Step}, {"kind", effect.Intent.Kind}, {"subject", effect.Intent.Subject},
		{"budget", effect.Budget}, {"request", string(effect.Request)}, {"receipt", string(effect.Receipt)}, {"id", effect.Terms.GetKey()}, {"step-key", effect.Terms.GetStepKey()},
	}
	for _, need := range effect.Needs {
		ids = append(ids, [2]string{"needs", need.Intent.GetSubject()})
	}
	return func(yield func(field, text string) bool) {
		for _, id := range ids {
			if !yield(id[0], strings.Trim(id[1], `" `)) {
				return
			}
		}
	}
}

// CheckDoubts refuses the values that are often wrong, but may be right, unless they are meant as typed.
func CheckDoubts(effect *v1.ImportRequest, asTyped bool) error {
	if asTyped {
		return nil
	}
	return cmp.Or(
		checkIDs(effect, CheckUnrounded),
		CheckReceipt(string(effect.Receipt), false))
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

// ParsePurpose returns PURPOSE_UNSPECIFIED for a word that is no purpose.
func ParsePurpose(word string) v1.Purpose {
	return v1.Purpose(v1.Purpose_value["PURPOSE_"+strings.ToUpper(word)])
}

// IsFollowUp reports whether some terms, which may be nil, act on a sale.
func IsFollowUp(terms *v1.Terms) bool {
	return terms.GetPurpose() >= v1.Purpose_PURPOSE_CAPTURE && terms.GetPurpose() <= v1.Purpose_PURPOSE_REFUND
}

// ParseKey reads the key that a step gave a follow-up. It is nil if that is not known.
func ParseKey(text string, purpose v1.Purpose) *string {
	switch {
	case text == "":
		return nil
	case strings.EqualFold(text, "none") && (purpose == v1.Purpose_PURPOSE_CAPTURE || purpose == v1.Purpose_PURPOSE_RELEASE):
		return new("")
	}
	return &text
}

// parseTerms returns nil if the values state nothing about money.
func parseTerms(values map[string]string) (*v1.Terms, error) {
	terms := &v1.Terms{Purpose: ParsePurpose(values["purpose"]), Currency: values["currency"], Of: values["of"], Key: values["id"]}
	terms.StepKey = ParseKey(values["step-key"], terms.Purpose)
	var err error
	if terms.ReleasesRest, err = ParseYes(values, "releases-rest"); err != nil {
		return nil, err
	}
	switch known := terms.Purpose != v1.Purpose_PURPOSE_UNSPECIFIED && terms.Purpose != v1.Purpose_PURPOSE_CANCEL; {
	case values["purpose"] != "" && !known:
		return nil, fmt.Errorf("purpose: %q is none of book, charge, hold, capture, release, add and refund", values["purpose"])
	case terms.SizeVT() == 0:
		return nil, nil
	case !IsFollowUp(terms) && terms.Of+terms.Key+values["step-key"] != "":
		return nil, errors.New("purpose: of, id and step-key go only with capture, release, add and refund")
	case !IsFollowUp(terms):
		return terms, nil
	case terms.Of == "" || terms.Key == "":
		return nil, fmt.Errorf("purpose: a %s needs of, its sale's token, and id, the provider's name for it", values["purpose"])
	case values["step"] != "" && terms.StepKey == nil:
		return nil, errors.New(`step-key: the step would make this call again; give the key that it gave, or "none"`)
	case values["amount"] == "" && terms.Purpose != v1.Purpose_PURPOSE_RELEASE:
		return nil, fmt.Errorf("amount: a %s needs its own amount", values["purpose"])
	}
	for _, name := range []string{"amends", "replaces"} {
		if values[name] != "" {
			return nil, fmt.Errorf("%s: it does not go with a %s", name, values["purpose"])
		}
	}
	if slices.Contains([]string{"yes", "true"}, strings.ToLower(values["pending"])) {
		return nil, fmt.Errorf("pending: import a %s once it is final", values["purpose"])
	}
	return terms, nil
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
		if _, isToken := taskstore.RouteOfToken(need); isToken {
			needs = append(needs, &v1.Need{Token: need})
			continue
		}
		parts := strings.Split(need, "/")
		if len(parts) == 3 || len(parts) > 4 {
			return nil, fmt.Errorf("needs: %q is not a token, KIND, KIND/SUBJECT or KIND/SUBJECT/FROM/TO", need)
		}
		parts = append(parts, "", "", "")
		span, err := ParseSpan(parts[2], parts[3])
		if err != nil {
			return nil, fmt.Errorf("needs: %w", err)
		}
		needs = append(needs, &v1.Need{Intent: &v1.Intent{Kind: parts[0], Subject: parts[1], Span: span}})
	}
	return needs, nil
}

// ParseSpan is nil if both bounds are empty.
func ParseSpan(from, to string) (*v1.Span, error) {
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
	if serialDate.MatchString(text) {
		return 0, fmt.Errorf("%s: %s may be a spreadsheet's number for a date; write the date as 2027-03-31, or the number as +%[2]s", name, text)
	}
	bound, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%s: %q is neither a whole number nor a date written as 2027-03-31; a span needs both from and to", name, text)
	}
	return bound, nil
}

// ParseMadeAt reads a time with its zone, which may have a space for the T, and no colon in its zone.
func ParseMadeAt(text string) (time.Time, error) {
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05Z0700"} {
		if at, err := time.Parse(layout, strings.Replace(text, " ", "T", 1)); err == nil {
			return at, nil
		}
	}
	return time.Time{}, fmt.Errorf("made-at: %q is not a time with its zone, such as 2027-03-31T14:00:00Z", text)
}
