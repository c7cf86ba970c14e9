package mcpproxy

import "slices"

// A check or a cancel may read environment variables, and any proxy may be given that chore. An account's name must
// then be the booking proxy's, so the claim stores it. An API key must never be stored. Only the file can tell them apart.

const (
	storedVariable = "stored"
	secretVariable = "secret"
)

// variable returns the name of the environment variable that a part was read from, if it has not been left to the claim.
func (p part) variable() string {
	if p.source != "" {
		return ""
	}
	return p.path
}

func (t template) reads(variable string) bool {
	return slices.ContainsFunc(t, func(p part) bool { return p.variable() == variable })
}

// validateVariables comes before all else that looks at arguments, since it settles their placeholders.
func (c *Config) validateVariables(m *mistakes) {
	for _, name := range sorted(c.Variables) {
		kind := c.Variables[name]
		m.add(kind != storedVariable && kind != secretVariable, "variables."+name, `must be "stored" or "secret"`)
		m.add(kind == secretVariable && c.isInNames(name), "variables."+name, "is part of a task, step or subject, which the ledger stores")
	}
	for _, name := range sorted(c.Providers) {
		if k := c.Providers[name].Check; k != nil {
			c.leaveToClaim(m, "providers."+name+".check.arguments", object(k.Arguments))
		}
		if u := c.Providers[name].Cancel; u != nil {
			for _, argument := range sorted(u.Arguments) {
				key, value := "providers."+name+".cancel.arguments."+argument, u.Arguments[argument]
				m.add(c.leaveToClaim(m, key, value) && variesByEffect(value), key, "has a secret, and names the effect, so the model would be shown it")
			}
		}
	}
	for _, name := range sorted(c.Tools) {
		key := "tools." + name + "." + c.Tools[name].namingKey()
		m.add(c.leaveToClaim(m, key, object(c.Tools[name].Amends)), key, "has a secret, which the model would have to give")
	}
}

// isInNames reports whether the ledger stores a variable anyway.
func (c *Config) isInNames(variable string) bool {
	for _, t := range c.Tools {
		for _, name := range t.templates() {
			if name.reads(variable) {
				return true
			}
		}
	}
	return c.Task.reads(variable)
}

// leaveToClaim turns the stored variables in some arguments into placeholders that a claim fills. A secret stays
// this proxy's own value.
func (c *Config) leaveToClaim(m *mistakes, key string, arguments any) (hasSecret bool) {
	mapLeaves(arguments, func(leaf any) any {
		t, _ := leaf.(template)
		for i, p := range t {
			switch name := p.variable(); {
			case name == "":
			case c.Variables[name] == secretVariable:
				hasSecret = true
			case c.Variables[name] != "" || c.isInNames(name):
				t[i] = part{source: fromEnv, path: name}
			default:
				m.add(true, key, `say what {env.%s} is: add "variables": {"%[1]s": "secret"} for a credential, of which each proxy sends its own, `+
					`or "stored" for a value that belongs to the call, which its claim then holds`, name)
			}
		}
		return leaf
	})
	return hasSecret
}
