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
		accesstoken refreshtoken authtoken sessiontoken bearertoken cardnumber cvc cvc2 cvv cvv2 securitycode iban accountnumber passportnumber ssn
		apitoken idtoken clienttoken cardtoken paymenttoken signingkey encryptionkey accesscode entrycode doorcode lockcode verificationcode`)
	// Or one of its words is one of these.
	secretWords = strings.Fields(`password passwd pwd passphrase passcode secret secrets credential credentials cookie cookies otp totp pin`)
	// These are secret under any name: a bearer token, a JSON Web Token, and an API key of Stripe's form.
	credential = regexp.MustCompile(`^(?:Bearer |eyJ|[sr]k_(?:live|test)_)[\w.~+/=-]{8,}`)
	// Those of the card schemes, whole or in their usual groups.
	cardNumber = regexp.MustCompile(`\b(?:[3-6]\d|2[2-7])\d\d(?:\d{10,15}|(?:[ -]\d{4}){3}|[ -]\d{6}[ -]\d{4,5})\b`)
)

const (
	mask = "***"
	// bytesSearched covers all that is shown, and a card number that begins there.
	bytesSearched = charactersShown*utf8.UTFMax + 32
)

// withoutSecrets returns the start of a payload, with credentials, the values of fields that are named as secrets, and
// all but the last four digits of card numbers masked.
func withoutSecrets(payload []byte) []byte {
	shown := make([]byte, 0, min(len(payload), bytesSearched))
	for len(payload) > 0 && len(shown) < bytesSearched {
		if n := credentialAt(shown, payload); n > 0 {
			shown, payload = append(shown, mask...), payload[n:]
			continue
		}
		before, b := shown, payload[0]
		shown, payload = append(shown, b), payload[1:]
		switch b {
		case ':':
			name, escaped := quotedNameAtEnd(before)
			if !isSecretName(name) {
				break
			}
			if escaped { // The JSON is inside a string, the rest of which is left out.
				shown, payload = append(shown, mask...), fromClosingQuote(payload)
				break
			}
			value := bytes.TrimLeft(payload, " ")
			shown = append(append(shown, payload[:len(payload)-len(value)]...), `"`+mask+`"`...)
			payload = afterValue(value)
		case '=': // As in a query or a form.
			if isSecretName(before[len(bytes.TrimRightFunc(before, isOfName)):]) {
				shown, payload = append(shown, mask...), bytes.TrimLeftFunc(payload, func(r rune) bool { return !strings.ContainsRune(`&"`, r) })
			}
		}
	}
	if hasLongNumber(shown) {
		return cardNumber.ReplaceAllFunc(shown, maskCard)
	}
	return shown
}

// credentialAt returns the length of the credential with which a text goes on, or 0.
func credentialAt(before, text []byte) int {
	if strings.IndexByte("Bers", text[0]) < 0 || len(before) > 0 && isOfName(rune(before[len(before)-1])) {
		return 0
	}
	return len(credential.Find(text))
}

func isOfName(r rune) bool { return unicode.IsLetter(r) || unicode.IsDigit(r) || r == '_' || r == '-' }

// quotedNameAtEnd also reports whether the name's quotes are escaped.
func quotedNameAtEnd(text []byte) (name []byte, escaped bool) {
	text, quoted := bytes.CutSuffix(bytes.TrimSpace(text), []byte(`"`))
	if !quoted {
		return nil, false
	}
	bare := bytes.TrimRight(text, `\`)
	return bare[bytes.LastIndexByte(bare, '"')+1:], len(bare) < len(text)
}

func isSecretName(name []byte) bool {
	joined, word := make([]byte, 0, 64), 0
	for i, b := range name {
		separates := b == '-' || b == '_' || b == ' '
		if separates || i > 0 && unicode.IsUpper(rune(b)) && unicode.IsLower(rune(name[i-1])) {
			if slices.Contains(secretWords, string(joined[word:])) {
				return true
			}
			word = len(joined)
		}
		if !separates {
			joined = append(joined, byte(unicode.ToLower(rune(b))))
		}
	}
	endsIn := func(ending string) bool { return bytes.HasSuffix(joined, []byte(ending)) }
	return string(joined) == "pan" || slices.Contains(secretWords, string(joined[word:])) || slices.ContainsFunc(secretEndings, endsIn)
}

// fromClosingQuote skips to the end of the JSON string that a text is inside of.
func fromClosingQuote(text []byte) []byte {
	for len(text) > 0 && text[0] != '"' {
		if text[0] == '\\' && len(text) > 1 {
			text = text[1:]
		}
		text = text[1:]
	}
	return text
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
