package mcpproxy

import (
	"cmp"
	"errors"
	"os"
	"regexp"
	"strings"

	"intentledger/client"
)

// Any proxy may be given a chore for any task. So the values in a check's or a cancel's arguments
// come from the claim, and not from the proxy that does the chore.

// request is what a claim journals: the call, without its token.
type request struct {
	Tool      string `json:"tool"`
	Arguments object `json:"arguments"`
	// Env has the environment variables that the provider's check and cancel read, less the secret ones.
	Env object `json:"env,omitempty"`
	// Key is set in observe-only mode, to what the agent sent in the token's place. It is empty if that was nothing.
	Key *string `json:"key,omitempty"`
}

func (c *Config) requestFor(tool string, args object) request {
	req := request{Tool: tool, Arguments: args, Env: object{}}
	for _, name := range c.variablesOf(c.Tools[tool].Provider) {
		req.Env[name] = variable(name)
	}
	return req
}

// variablesOf returns the environment variables that are read about a provider's claims.
func (c *Config) variablesOf(provider string) (names []string) {
	var all []any
	if k := c.Providers[provider].Check; k != nil {
		all = append(all, object(k.Arguments))
	}
	if u := c.Providers[provider].Cancel; u != nil {
		all = append(all, object(u.Arguments))
	}
	for _, t := range c.Tools {
		if t.Provider == provider {
			all = append(all, object(t.Amends))
		}
	}
	for _, ref := range refsIn(all) {
		if ref.source == fromEnv {
			names = append(names, ref.path)
		}
	}
	return names
}

func variable(name string) string { return strings.TrimSpace(os.Getenv(name)) }

func journaled(claim *client.Claim) (req request, err error) {
	if err = parseJSON(claim.Request, &req); err == nil && (req.Tool == "" || req.Arguments == nil) {
		err = errors.New("the claim was not made by a proxy")
	}
	return req, err
}

// toolOf returns nil unless one of this file's tools made the claim.
func (c *Config) toolOf(claim *client.Claim) *tool {
	req, err := journaled(claim)
	if t := c.Tools[req.Tool]; err == nil && t != nil && t.Provider == claim.Provider {
		return t
	}
	return nil
}

// argumentsFor fills in arguments from a claim.
func (c *Config) argumentsFor(a arguments, claim *client.Claim) (object, error) {
	return a.fill(c.scopeOf(claim))
}

// cancelArguments name an effect by its first call. Their key is that of the effect as it is now.
func (c *Config) cancelArguments(u *cancel, effect *client.Claim) (object, error) {
	values := c.scopeOf(original(effect))
	values[fromCancelKey] = client.CancelKey(effect)
	return u.Arguments.fill(values)
}

func (c *Config) scopeOf(claim *client.Claim) scope {
	req, err := journaled(claim)
	if err != nil { // An SDK's request is the arguments themselves.
		req = request{}
		_ = parseJSON(claim.Request, &req.Arguments) // If it is no object, {args.NAME} has no value.
	}
	return scope{
		fromToken:  *cmp.Or(req.Key, &claim.Token),
		fromArgs:   req.Arguments,
		fromResult: stored(claim.Receipt).document(),
		fromEnv:    merged(c.variablesImpliedBy(claim), req.Env),
	}
}

// variablesImpliedBy is for a claim that records no variables, as one from an SDK or from release 0.2.
// This proxy's own apply if it could have named the claim's task. Otherwise only those are known that
// the task's name shows.
func (c *Config) variablesImpliedBy(claim *client.Claim) object {
	values := object{}
	if !c.Task.pattern(func(p part) bool { return p.source != "" }).MatchString(claim.Task) {
		return c.Task.variablesIn(claim.Task)
	}
	for _, name := range c.variablesOf(claim.Provider) {
		values[name] = variable(name)
	}
	return values
}

// pattern matches the texts that a template can give, with a group for each open part.
func (t template) pattern(open func(part) bool) *regexp.Regexp {
	expression := ""
	for _, p := range t {
		if open(p) {
			expression += "(.+)"
		} else {
			expression += regexp.QuoteMeta(p.text)
		}
	}
	return regexp.MustCompile("(?s)^" + expression + "$")
}

// variablesIn reads a variable back from a filled template. With several placeholders a text
// could be split in more than one way, so it reads none.
func (t template) variablesIn(text string) object {
	var open []part
	groups := t.pattern(func(p part) bool {
		if p.path != "" {
			open = append(open, p)
		}
		return p.path != ""
	}).FindStringSubmatch(text)
	if len(groups) != 2 || open[0].source != "" {
		return nil
	}
	return object{open[0].path: groups[1]}
}
