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

// idName is that of a variable or a place that names the account, as beside its password.
var idName = regexp.MustCompile(`(?i)(account|user|username|login|email|tenant|project|org|[-_.]s?id)$`)

// secretsIn returns the spellings of a credential's secrets: its whole value, and the variables in it.
func secretsIn(where place, value rules.Template) (spellings []string) {
	isSecret := func(name string) bool { return secretName.MatchString(name) && !idName.MatchString(name) }
	for _, part := range slices.Concat(rules.Template{{Text: value.String()}}, value) {
		variable := part.Variable()
		isWhole := variable == "" && part.Text == value.String()
		holdsOne := isSecret(variable) || isSecret(where.name) && (isWhole || variable != "" && !idName.MatchString(variable))
		if !holdsOne || len(part.Text) < shortestSecret || strings.Trim(part.Text, "0123456789") == "" { // A mask is no JSON number.
			continue
		}
		inJSON := strings.Trim(string(jsondoc.Encode(part.Text)), `"`)
		spellings = append(spellings, part.Text, url.QueryEscape(part.Text), inJSON, strings.ReplaceAll(inJSON, "/", `\/`))
	}
	return slices.Compact(spellings)
}

// isMasked reports a request that would go with the mask in place of a value of the call's answer.
func isMasked(refs rules.Template, values rules.Scope) bool {
	return slices.ContainsFunc(refs, func(ref rules.Part) bool {
		return ref.Source == rules.FromResult && strings.Contains(jsondoc.Scalar(values.Value(ref)), mask)
	})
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
