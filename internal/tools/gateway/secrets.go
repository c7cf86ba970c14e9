package gateway

import (
	"bytes"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"intentledger/internal/tools/jsondoc"
	"intentledger/internal/tools/rules"
)

// An API may echo a credential, in a copy of the request or in a link to itself. The ledger stores answers, so that is masked.

const mask = "REDACTED"

// shortestSecret keeps a value such as "test" from masking ordinary words.
const shortestSecret = 8

// secretName tells a secret from an id that is also under credentials, such as a project's. A cancel may need that from the answer.
var secretName = regexp.MustCompile(`(?i)key|token|secret|auth|pass|pwd|sig|cookie|cred|session`)

// secretsIn returns the spellings of a credential's secrets: its whole value, and the variables in it.
func secretsIn(where place, value rules.Template) (spellings []string) {
	for _, part := range slices.Concat(rules.Template{{Text: value.String()}}, value) {
		isSecret := secretName.MatchString(where.name) || secretName.MatchString(part.Variable())
		if !isSecret || len(part.Text) < shortestSecret || part.Variable() == "" && part.Text != value.String() {
			continue
		}
		inJSON := strings.Trim(string(jsondoc.Encode(part.Text)), `"`)
		spellings = append(spellings, part.Text, url.QueryEscape(part.Text), inJSON, strings.ReplaceAll(inJSON, "/", `\/`))
	}
	return slices.Compact(spellings)
}

func (a *api) maskBody(body []byte) []byte {
	for _, secret := range a.secrets {
		if bytes.Contains(body, []byte(secret)) {
			body = bytes.ReplaceAll(body, []byte(secret), []byte(mask))
		}
	}
	return body
}

func (a *api) maskHeaders(header http.Header) {
	for _, secret := range a.secrets {
		for _, values := range header {
			for i := range values {
				values[i] = strings.ReplaceAll(values[i], secret, mask)
			}
		}
	}
}
