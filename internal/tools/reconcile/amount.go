package reconcile

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/text/currency"
	"golang.org/x/text/width"
)

// Notation says how a statement writes its amounts. The zero one reads whole minor units, such as cents.
type Notation struct {
	Decimals     map[string]int // Places by currency, in lower case. "" stands for all others.
	DecimalComma bool           // 1.234,50 in place of 1,234.50
}

const currencyMark = `(?:[A-Z]{0,2}\p{Sc}|[A-Z]{3})`

// writtenAmount matches a number, with a currency and the sign of a negative one before or after it.
var writtenAmount = regexp.MustCompile(`^([-+(]?) ?` + currencyMark + `? ?([-+(]?)([\d.,' ]*\d) ?([-)]?) ?` + currencyMark + `?([-)]?)$`)

var withExponent = regexp.MustCompile(`\d[Ee][-+]?\d+$`)

var writtenCode, writtenSymbol = regexp.MustCompile(`[A-Z]{3}`), regexp.MustCompile(`\p{Sc}`)

// isSymbolOf is false only for a symbol that a known currency cannot have, as € is for usd.
func isSymbolOf(symbol, code string) bool {
	unit, err := currency.ParseISO(code)
	if err != nil {
		return true
	}
	usual := fmt.Sprint(currency.NarrowSymbol(unit))
	return strings.Contains(usual, width.Fold.String(symbol)) || !writtenSymbol.MatchString(usual) && !strings.Contains("$€£¥", symbol)
}

var plainSigns = strings.NewReplacer("\u2212", "-", "\u2013", "-", "\u00a0", " ", "\u202f", " ", "\u2009", " ", "\u2019", "'")

// thousands matches whole numbers in groups, which may be those of India.
var thousands = regexp.MustCompile(`^[1-9]\d{0,2}(?:(?:,\d{2,3})*,|(?:\.\d{3})*\.|(?:'\d{3})*'|(?: \d{3})* )\d{3}$`)

// parse returns minor units: -123450 for "(1,234.50)" with two decimals. It guesses neither the unit nor the decimal mark.
func (n Notation) parse(text, code string) (int64, error) {
	decimals, given := n.Decimals[code]
	if !given {
		decimals, given = n.Decimals[""]
	}
	parts := writtenAmount.FindStringSubmatch(plainSigns.Replace(text))
	if parts == nil && withExponent.MatchString(text) {
		return 0, fmt.Errorf("amount: %q is not a number in full, and may have been rounded; format the column as plain numbers", text)
	} else if parts == nil {
		return 0, fmt.Errorf("amount: %q is not a number", text)
	}
	sign, known := signs[parts[1]+parts[2]+parts[4]+parts[5]]
	mark, otherMark := ".", "give --decimal-comma if a comma comes before its decimals"
	if n.DecimalComma {
		mark, otherMark = ",", "leave out --decimal-comma if a point comes before its decimals"
	}
	whole, fraction, hasMark := strings.Cut(parts[3], mark)
	grouped := digitsOf(whole) != whole
	switch {
	case !known:
		return 0, fmt.Errorf("amount: the sign of %q is unclear", text)
	case digitsOf(fraction) != fraction, grouped && !thousands.MatchString(whole), grouped && !hasMark && decimals >= 3:
		return 0, fmt.Errorf("amount: %q is unclear; %s", text, otherMark)
	case fraction == "0" && !given: // As pandas writes whole numbers.
		return 0, fmt.Errorf("amount: %q is unclear; give --decimals 0 if it is in minor units, and else how many decimals the currency has", text)
	case hasMark && !given:
		return 0, fmt.Errorf("amount: %q is not in minor units; say how many decimals the currency has, as with --decimals 2", text)
	case len(strings.TrimRight(fraction, "0")) > decimals, len(fraction) == 3 && decimals < 3: // 1.200 may be a thousand and two hundred.
		return 0, fmt.Errorf("amount: %q has more than %d decimals; %s", text, decimals, otherMark)
	}
	minor, err := strconv.ParseInt("0"+digitsOf(whole)+(fraction + strings.Repeat("0", decimals))[:decimals], 10, 64)
	if err != nil {
		return 0, fmt.Errorf("amount: %q is too large", text)
	}
	return sign * minor, nil
}

var signs = map[string]int64{"": 1, "+": 1, "-": -1, "()": -1}

func digitsOf(text string) string {
	return strings.Map(func(r rune) rune {
		if r < '0' || r > '9' {
			return -1
		}
		return r
	}, text)
}
