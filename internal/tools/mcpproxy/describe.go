package mcpproxy

import (
	"cmp"
	"fmt"
	"maps"
	"strings"
	"time"

	"intentledger/client"
	"intentledger/internal/tools/jsondoc"
)

// maxListed bounds the effects that one text describes.
const maxListed = 5

// describe gives each of the newest effects a line, with the call that cancels it.
func (p *Proxy) describe(claims []*client.Claim, taskArgs object) string {
	var lines []string
	if extra := len(claims) - maxListed; extra > 0 {
		lines, claims = append(lines, fmt.Sprintf("- %d older ones", extra)), claims[extra:]
	}
	for _, claim := range claims {
		line := "- " + describeIntent(claim.Intent) + " at " + claim.Provider
		req, shown := p.shownCall(claim)
		if shown {
			line += fmt.Sprintf(", by %s %s", req.Tool, jsondoc.Clip(string(jsondoc.Encode(req.Arguments))))
		} else if claim.Amount != 0 {
			line += fmt.Sprintf(", for %d in minor units", claim.Amount)
		}
		if len(claim.Amended) > 0 {
			line += fmt.Sprintf(", changed since it was made, to a total of %d in minor units", claim.Amount)
		}
		if held := claim.Part.GetHeld(); held > 0 && stands(claim) {
			line += fmt.Sprintf(", with %d only held, not paid", held)
		}
		if claim.Assumed {
			line += ", only assumed to be done"
		}
		if claim.Pending {
			line += ", still pending"
		}
		if claim.Unfounded && stands(claim) {
			line += ", for something that has since been cancelled or changed"
		}
		if shown { // A repeat of the call would be given the same.
			line += ". Result: " + strings.Join(strings.Fields(jsondoc.Clip(stored(claim.Receipt).Text())), " ")
		}
		if u, args := p.config.cancelCall(claim); u != nil && !isCancelled(claim) && p.config.offersCancel(claim) {
			args = u.naming(args)
			for name, value := range taskArgs {
				args[name] = cmp.Or(args[name], value)
			}
			line += fmt.Sprintf(". To cancel: %s %s", u.Tool, jsondoc.Encode(args))
		}
		lines = append(lines, line)
	}
	return strings.Join(lines, "\n")
}

// shownCall returns a claim's call with only the arguments that this proxy's model is offered. It is false if none of this
// proxy's tools made the claim: another program's request and receipt may hold anything, secrets included.
func (p *Proxy) shownCall(claim *client.Claim) (req request, shown bool) {
	req, _ = journaled(claim)
	t, listed := p.config.toolOf(claim), p.catalog.Load().tools[req.Tool]
	if t == nil || listed == nil {
		return request{}, false
	}
	schema, _ := listed.InputSchema.(object)
	offered, _ := t.inputSchema(schema)["properties"].(object)
	maps.DeleteFunc(req.Arguments, func(name string, _ any) bool { return offered[name] == nil })
	return req, true
}

// lastDay is 9999-12-31. A span beyond it is one of seconds.
const lastDay = 2_932_896

func describeIntent(intent *client.Intent) string {
	text := intent.GetKind()
	if subject := intent.GetSubject(); subject != "" {
		text += fmt.Sprintf(" for %q", subject)
	}
	if span := intent.GetSpan(); span.GetFrom() > lastDay {
		text += fmt.Sprintf(" from %s until %s", time.Unix(span.From, 0).UTC().Format(time.RFC3339), time.Unix(span.To, 0).UTC().Format(time.RFC3339))
	} else if span != nil {
		text += fmt.Sprintf(" from %s until %s", client.Date(span.From).Format(time.DateOnly), client.Date(span.To).Format(time.DateOnly))
	}
	return text
}
