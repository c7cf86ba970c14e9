package advice

import (
	"bytes"
	"encoding/json"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// A model is shown the start of other calls' requests and receipts, so that it can tell them from its own. It needs no secret for that.
var (
	// The name of a secret field ends in one of these, whatever its case and separators.
	secretEndings = strings.Fields(`password passwd passphrase secret authorization apikey secretkey privatekey accesskey
		accesstoken refreshtoken authtoken sessiontoken bearertoken cardnumber cvc cvc2 cvv cvv2 securitycode iban accountnumber passportnumber ssn`)
	// Those of the card schemes, whole or in their usual groups.
	cardNumber = regexp.MustCompile(`\b(?:[3-6]\d|2[2-7])\d\d(?:\d{10,15}|(?:[ -]\d{4}){3}|[ -]\d{6}[ -]\d{4,5})\b`)
)

const (
	mask = "***"
	// bytesSearched covers all that is shown, and a card number that begins there.
	bytesSearched = charactersShown*utf8.UTFMax + 32
)

// withoutSecrets returns the start of a payload, with the values of JSON fields that are named as secrets and all but
// the last four digits of card numbers masked.
func withoutSecrets(payload []byte) []byte {
	shown := make([]byte, 0, min(len(payload), bytesSearched))
	for len(payload) > 0 && len(shown) < bytesSearched {
		b := payload[0]
		shown, payload = append(shown, b), payload[1:]
		if b == ':' && endsInSecretName(shown[:len(shown)-1]) {
			value := bytes.TrimLeft(payload, " ")
			shown = append(append(shown, payload[:len(payload)-len(value)]...), `"`+mask+`"`...)
			payload = afterValue(value)
		}
	}
	if hasLongNumber(shown) {
		return cardNumber.ReplaceAllFunc(shown, maskCard)
	}
	return shown
}

func endsInSecretName(text []byte) bool {
	text, quoted := bytes.CutSuffix(bytes.TrimSpace(text), []byte(`"`))
	if !quoted {
		return false
	}
	name := make([]byte, 0, 64)
	for _, b := range text[bytes.LastIndexByte(text, '"')+1:] {
		if b != '-' && b != '_' && b != ' ' {
			name = append(name, byte(unicode.ToLower(rune(b))))
		}
	}
	isSecret := func(ending string) bool { return strings.HasSuffix(string(name), ending) }
	return string(name) == "pin" || string(name) == "pan" || slices.ContainsFunc(secretEndings, isSecret)
}

// hasLongNumber spares most texts the search for a card's. A leader words thousands in a storm of retries.
func hasLongNumber(text []byte) bool {
	const shortestCard = 14
	digits := 0
	for i := 0; i < len(text) && digits < shortestCard; i++ {
		if b := text[i]; '0' <= b && b <= '9' {
			digits++
		} else if b != ' ' && b != '-' {
			digits = 0
		}
	}
	return digits == shortestCard
}

// afterValue returns what follows the JSON value at the start of a text, or nothing if that has none.
func afterValue(text []byte) []byte {
	decoder := json.NewDecoder(bytes.NewReader(text))
	if decoder.Decode(new(json.RawMessage)) != nil {
		return nil
	}
	return text[decoder.InputOffset():]
}

// maskCard leaves a number as it is if its check digit is wrong.
func maskCard(number []byte) []byte {
	sum, doubled := 0, false
	for i := len(number) - 1; i >= 0; i-- {
		if number[i] < '0' {
			continue
		}
		digit := int(number[i] - '0')
		if doubled {
			digit = digit*2%10 + digit/5
		}
		sum, doubled = sum+digit, !doubled
	}
	if sum%10 != 0 {
		return number
	}
	return append([]byte(mask), number[len(number)-4:]...)
}
