package reconcile

import (
	"fmt"
	"strings"
	"testing"
)

func TestAmountsAreReadAsWrittenOrRefused(t *testing.T) {
	minor, point := Notation{}, Notation{Decimals: map[string]int{"": 2, "jpy": 0, "kwd": 3}}
	comma := Notation{Decimals: point.Decimals, DecimalComma: true}
	for _, c := range []struct {
		Notation
		currency string
		texts    map[string]string
	}{
		{minor, "", map[string]string{
			"1250": "1250", "-80": "-80", "+80": "80", "0": "0", "080": "80", "30,000": "30000", "1,23,456": "123456",
			"12.50": "--decimals 2", "300.00": "--decimals 2", "12,50": "--decimal-comma", "": "not a number", "1e5": "not a number", "n/a": "not a number",
			"99999999999999999999": "too large",
		}},
		{point, "usd", map[string]string{
			"12.5": "1250", "12": "1200", ".5": "50", "1,234.50": "123450", "1'234.50": "123450", "12.5000": "1250",
			"$12.50": "1250", "-$12.50": "-1250", "$-12.50": "-1250", "($1,234.50)": "-123450", "12.50-": "-1250", "\u221212.50": "-1250", "USD 12.50": "1250", "12.50 USD": "1250",
			"1.200": "more than 2 decimals", "12.345": "more than 2 decimals", "1.234,50": "--decimal-comma", "-12.50-": "sign", "(12.50": "sign", "12.50 CR": "not a number",
		}},
		{comma, "eur", map[string]string{"1.234,50": "123450", "1\u00a0234,50 €": "123450", "-0,5": "-50", "12.50": "leave out --decimal-comma"}},
		{point, "jpy", map[string]string{"30,000": "30000", "30000.00": "30000", "30000.5": "more than 0 decimals"}},
		{point, "kwd", map[string]string{"1.234": "1234", "1,234.5": "1234500", "1,234": "unclear"}},
	} {
		for text, want := range c.texts {
			amount, err := c.parse(text, c.currency)
			if err == nil && fmt.Sprint(amount) != want || err != nil && (!strings.Contains(err.Error(), want) || digitsOf(want) == strings.TrimPrefix(want, "-")) {
				t.Errorf("%q in %q: got %d and %v, want %s", text, c.currency, amount, err, want)
			}
		}
	}
}
