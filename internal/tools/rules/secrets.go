package rules

import (
	"bytes"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"intentledger/internal/tools/jsondoc"
)

// A provider may echo a credential, in a copy of the request or in a link to itself. The ledger stores answers, so that is masked.

const mask = "REDACTED"

// shortestSecret keeps a value such as "test" from masking ordinary words.
const shortestSecret = 8

// SecretName tells a secret from an id that is also under credentials, such as a project's. A cancel may need that from the answer.
var SecretName = regexp.MustCompile(`(?i)key|token|secret|auth|pass|pwd|sig|cookie|cred|session`)

// idName is that of a variable or a place that names the account, as beside its password.
var idName = regexp.MustCompile(`(?i)(account|user|username|login|email|tenant|project|org|[-_.]s?id)$`)

// Secrets are the values to be masked, in each way that an answer may spell them.
type Secrets []string

// SecretsIn returns those of a credential that is sent under a name: its whole value, and the variables in it.
func SecretsIn(name string, value Template) (all Secrets) {
	isSecret := func(name string) bool { return SecretName.MatchString(name) && !idName.MatchString(name) }
	for _, part := range slices.Concat(Template{{Text: value.String()}}, value) {
		variable := part.Variable()
		isWhole := variable == "" && part.Text == value.String()
		if isSecret(variable) || isSecret(name) && (isWhole || variable != "" && !idName.MatchString(variable)) {
			all = append(all, Secret(part.Text)...)
		}
	}
	return slices.Compact(all)
}

// Secret returns the spellings of one value, unless it is too short or is a number. A mask is no JSON number.
func Secret(value string) Secrets {
	if len(value) < shortestSecret || strings.Trim(value, "0123456789") == "" {
		return nil
	}
	quoted := func(text string) string { return strings.TrimSuffix(string(jsondoc.Encode(text))[1:], `"`) }
	inJSON := quoted(value)
	slashed := strings.ReplaceAll(inJSON, "/", `\/`)
	// An MCP result may hold JSON in a text, which is quoted once more.
	return slices.Compact(Secrets{value, url.QueryEscape(value), inJSON, slashed, quoted(inJSON), quoted(slashed)})
}

// Mask returns data itself if it holds no secret.
func (s Secrets) Mask(data []byte) []byte {
	for _, secret := range s {
		if bytes.Contains(data, []byte(secret)) {
			data = bytes.ReplaceAll(data, []byte(secret), []byte(mask))
		}
	}
	return data
}

// IsMasked reports a request that would go with the mask in place of a value of the call's answer.
func IsMasked(refs Template, values Scope) bool {
	return slices.ContainsFunc(refs, func(ref Part) bool {
		return ref.Source == FromResult && strings.Contains(jsondoc.Scalar(values.Value(ref)), mask)
	})
}
