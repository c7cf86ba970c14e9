package mcpproxy

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"intentledger/client"
)

// maxListed bounds the effects that one text describes.
const maxListed = 5

// describe gives each of the newest effects a line, with the call that cancels it.
func (c *Config) describe(claims []*client.Claim, taskArgs object) string {
	var lines []string
	if extra := len(claims) - maxListed; extra > 0 {
		lines, claims = append(lines, fmt.Sprintf("- %d older ones", extra)), claims[extra:]
	}
	for _, claim := range claims {
		line := "- " + describeIntent(claim.Intent) + " at " + claim.Provider
		if req, err := journaled(claim); err == nil {
			line += fmt.Sprintf(", by %s %s", req.Tool, clip(string(encode(req.Arguments))))
		}
		if len(claim.Amended) > 0 {
			line += fmt.Sprintf(", changed since it was made, to a total of %d in minor units", claim.Amount)
		}
		if claim.Pending {
			line += ", still pending"
		}
		if claim.Unfounded && stands(claim) {
			line += ", for something that has since been cancelled or changed"
		}
		line += ". Result: " + strings.Join(strings.Fields(clip(stored(claim.Receipt).text())), " ")
		if u, args := c.cancelCall(claim); u != nil && !isCancelled(claim) {
			args = u.naming(args)
			for name, value := range taskArgs {
				args[name] = cmp.Or(args[name], value)
			}
			line += fmt.Sprintf(". To cancel: %s %s", u.Tool, encode(args))
		}
		lines = append(lines, line)
	}
	return strings.Join(lines, "\n")
}

func describeIntent(intent *client.Intent) string {
	text := intent.GetKind()
	if subject := intent.GetSubject(); subject != "" {
		text += fmt.Sprintf(" for %q", subject)
	}
	if span := intent.GetSpan(); span != nil {
		text += fmt.Sprintf(" from %s until %s", client.Date(span.From).Format(time.DateOnly), client.Date(span.To).Format(time.DateOnly))
	}
	return text
}
