package mcpproxy

import (
	"slices"

	"intentledger/internal/tools/jsondoc"
	"intentledger/internal/tools/rules"
)

// A check or a cancel may read environment variables, and any proxy may be given that chore. An account's name must
// then be the booking proxy's, so the claim stores it. An API key must never be stored. Only the file can tell them apart.

const (
	storedVariable = "stored"
	secretVariable = "secret"
)

func reads(t rules.Template, variable string) bool {
	return slices.ContainsFunc(t, func(p rules.Part) bool { return p.Variable() == variable })
}

// validateVariables comes before all else that looks at arguments, since it settles their placeholders.
func (c *Config) validateVariables(m *rules.Mistakes) {
	for _, name := range rules.Sorted(c.Variables) {
		kind := c.Variables[name]
		m.Add(kind != storedVariable && kind != secretVariable, "variables."+name, `must be "stored" or "secret"`)
		m.Add(kind == secretVariable && c.isInNames(name), "variables."+name, "is part of a task, step or subject, which the ledger stores")
	}
	for _, name := range rules.Sorted(c.Providers) {
		if k := c.Providers[name].Check; k != nil {
			c.leaveToClaim(m, "providers."+name+".check.arguments", object(k.Arguments))
		}
		if u := c.Providers[name].Cancel; u != nil {
			for _, argument := range rules.Sorted(u.Arguments) {
				key, value := "providers."+name+".cancel.arguments."+argument, u.Arguments[argument]
				m.Add(c.leaveToClaim(m, key, value) && variesByEffect(value), key, "has a secret, and names the effect, so the model would be shown it")
			}
		}
	}
	for _, name := range rules.Sorted(c.Tools) {
		key := "tools." + name + "." + c.Tools[name].namingKey()
		m.Add(c.leaveToClaim(m, key, object(c.Tools[name].Amends)), key, "has a secret, which the model would have to give")
	}
}

// isInNames reports whether the ledger stores a variable anyway.
func (c *Config) isInNames(variable string) bool {
	for _, t := range c.Tools {
		for _, name := range t.templates() {
			if reads(name, variable) {
				return true
			}
		}
	}
	return reads(c.Task, variable)
}

// leaveToClaim turns the stored variables in some arguments into placeholders that a claim fills. A secret stays
// this proxy's own value.
func (c *Config) leaveToClaim(m *rules.Mistakes, key string, arguments any) (hasSecret bool) {
	jsondoc.MapLeaves(arguments, func(leaf any) any {
		t, _ := leaf.(rules.Template)
		for i, p := range t {
			switch name := p.Variable(); {
			case name == "":
			case c.Variables[name] == secretVariable:
				hasSecret = true
			case c.Variables[name] != "" || c.isInNames(name):
				t[i] = rules.Part{Source: rules.FromEnv, Path: name}
			default:
				m.Add(true, key, `say what {env.%s} is: add "variables": {"%[1]s": "secret"} for a credential, of which each proxy sends its own, `+
					`or "stored" for a value that belongs to the call, which its claim then holds`, name)
			}
		}
		return leaf
	})
	return hasSecret
}
