package ledger

import (
	"bytes"
	"cmp"
	"encoding/json"
	"reflect"
	"strconv"
	"strings"
	"unicode/utf8"
)

// maxComparedBytes bounds the requests that are parsed to be compared.
const maxComparedBytes = 64 << 10

// samePayload reports whether two requests are the same bytes, or spell the same JSON object or array. Languages
// differ in the order of keys, in what they escape and in how they write a number, and a model may write 300 or 300.0.
func samePayload(a, b []byte) bool {
	if bytes.Equal(a, b) {
		return true
	}
	first, ok := jsonValue(a)
	if !ok {
		return false
	}
	second, ok := jsonValue(b)
	return ok && reflect.DeepEqual(first, second)
}

// jsonValue is not ok for a text whose reading would lose something. A bare number may be a code, such as 12E45.
func jsonValue(text []byte) (value any, ok bool) {
	if len(text) == 0 || len(text) > maxComparedBytes || text[0] != '{' && text[0] != '[' || !json.Valid(text) {
		return nil, false
	}
	tokens := json.NewDecoder(bytes.NewReader(text))
	tokens.UseNumber()
	return nextValue(tokens)
}

// nextValue reads from valid JSON.
func nextValue(tokens *json.Decoder) (value any, ok bool) {
	token, _ := tokens.Token()
	switch token := token.(type) {
	case json.Number:
		return numberOf(string(token))
	case string:
		return token, !strings.ContainsRune(token, utf8.RuneError) // The decoder puts that for half a character.
	case json.Delim:
		return members(tokens, token)
	}
	return token, true
}

func members(tokens *json.Decoder, opening json.Delim) (value any, ok bool) {
	var parts []any
	for tokens.More() {
		part, ok := nextValue(tokens)
		if !ok {
			return nil, false
		}
		parts = append(parts, part)
	}
	_, _ = tokens.Token() // The closing bracket.
	if opening == '[' {
		return parts, true
	}
	fields := map[any]any{}
	for i := 0; i < len(parts); i += 2 {
		fields[parts[i]] = parts[i+1]
	}
	return fields, 2*len(fields) == len(parts) // Readers differ over a name that is given twice.
}

// An exactNumber is digits, with no zero at either end, times a power of ten.
type exactNumber struct {
	negative bool
	digits   string
	power    int
}

func numberOf(text string) (n exactNumber, ok bool) {
	mantissa, exponent, _ := strings.Cut(strings.ToLower(text), "e")
	power, err := strconv.ParseInt(cmp.Or(exponent, "0"), 10, 16)
	mantissa, negative := strings.CutPrefix(mantissa, "-")
	whole, fraction, _ := strings.Cut(mantissa, ".")
	digits := strings.TrimRight(whole+fraction, "0")
	if digits == "" {
		return exactNumber{}, true
	}
	return exactNumber{negative, strings.TrimLeft(digits, "0"), int(power) + len(whole) - len(digits)}, err == nil
}
