package mcpproxy

import (
	"cmp"
	"errors"
	"regexp"

	"intentledger/client"
	"intentledger/internal/tools/jsondoc"
	"intentledger/internal/tools/rules"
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
		req.Env[name] = rules.Variable(name)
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
	for _, ref := range rules.RefsIn(all) {
		if ref.Source == rules.FromEnv {
			names = append(names, ref.Path)
		}
	}
	return names
}

func journaled(claim *client.Claim) (req request, err error) {
	if err = jsondoc.Parse(claim.Request, &req); err == nil && (req.Tool == "" || req.Arguments == nil) {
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
func (c *Config) argumentsFor(a rules.Arguments, claim *client.Claim) (object, error) {
	return a.Fill(c.scopeOf(claim))
}

// cancelArguments name an effect by its first call. Their key is that of the effect as it is now.
func (c *Config) cancelArguments(u *cancel, effect *client.Claim) (object, error) {
	values := c.scopeOf(original(effect))
	values[rules.FromCancelKey] = client.CancelKey(effect)
	return u.Arguments.Fill(values)
}

func (c *Config) scopeOf(claim *client.Claim) rules.Scope {
	req, err := journaled(claim)
	if err != nil { // An SDK's request is the arguments themselves.
		req = request{}
		_ = jsondoc.Parse(claim.Request, &req.Arguments) // If it is no object, {args.NAME} has no value.
	}
	return rules.Scope{
		rules.FromToken:  *cmp.Or(req.Key, &claim.Token),
		rules.FromArgs:   req.Arguments,
		rules.FromResult: stored(claim.Receipt).Document(),
		rules.FromEnv:    jsondoc.Merged(c.variablesImpliedBy(claim), req.Env),
	}
}

// variablesImpliedBy is for a claim that records no variables, as one from an SDK or from release 0.2.
// This proxy's own apply if it could have named the claim's task. Otherwise only those are known that
// the task's name shows.
func (c *Config) variablesImpliedBy(claim *client.Claim) object {
	values := object{}
	if !pattern(c.Task, func(p rules.Part) bool { return p.Source != "" }).MatchString(claim.Task) {
		return variablesIn(c.Task, claim.Task)
	}
	for _, name := range c.variablesOf(claim.Provider) {
		values[name] = rules.Variable(name)
	}
	return values
}

// pattern matches the texts that a template can give, with a group for each open part.
func pattern(t rules.Template, open func(rules.Part) bool) *regexp.Regexp {
	expression := ""
	for _, p := range t {
		if open(p) {
			expression += "(.+)"
		} else {
			expression += regexp.QuoteMeta(p.Text)
		}
	}
	return regexp.MustCompile("(?s)^" + expression + "$")
}

// variablesIn reads a variable back from a filled template. With several placeholders a text
// could be split in more than one way, so it reads none.
func variablesIn(t rules.Template, text string) object {
	var open []rules.Part
	groups := pattern(t, func(p rules.Part) bool {
		if p.Path != "" {
			open = append(open, p)
		}
		return p.Path != ""
	}).FindStringSubmatch(text)
	if len(groups) != 2 || open[0].Source != "" {
		return nil
	}
	return object{open[0].Path: groups[1]}
}
