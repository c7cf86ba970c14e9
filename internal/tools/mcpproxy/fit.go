package mcpproxy

import (
	"errors"
	"strings"

	"intentledger/internal/tools/jsondoc"
	"intentledger/internal/tools/rules"

	"github.com/modelcontextprotocol/go-sdk/mcp"
)

// fit checks the configuration against the tools that the upstream has.
func (c *Config) fit(tools map[string]*mcp.Tool) error {
	f := fitting{config: c, tools: tools}
	for _, name := range c.ReadOnly {
		f.has("read_only", name)
	}
	for _, name := range rules.Sorted(c.Providers) {
		f.provider(name)
	}
	return errors.Join(f.Mistakes...)
}

// fitting collects the ways in which a configuration does not fit the upstream's tools.
type fitting struct {
	rules.Mistakes
	config *Config
	tools  map[string]*mcp.Tool
}

func (f *fitting) has(key, name string) bool {
	if f.tools[name] == nil {
		f.Add(true, key, "the upstream has no tool %q; it has %s", name, jsondoc.Clip(strings.Join(rules.Sorted(f.tools), ", ")))
	}
	return f.tools[name] != nil
}

func (f *fitting) takes(key, name, path string) {
	f.Add(f.tools[name] != nil && !mayHave(f.tools[name].InputSchema, path), key, "%s has no argument %q", name, path)
}

func (f *fitting) returns(key, name, path string) {
	f.Add(f.tools[name] != nil && !mayReturn(f.tools[name].OutputSchema, path), key, "the result of %s has no field %q", name, path)
}

// provider checks a provider's protected tools, its check and its cancel.
func (f *fitting) provider(name string) {
	k := f.config.Providers[name].Check
	if k != nil && k.Tool != "" {
		f.chore("providers."+name+".check", k.Tool, k.Arguments)
	}
	f.cancel(name)
	for _, tool := range rules.Sorted(f.config.Tools) {
		if f.config.Tools[tool].Provider == name {
			f.tool(tool)
		}
	}
}

func (f *fitting) cancel(provider string) {
	if u := f.config.Providers[provider].Cancel; u != nil {
		f.chore("providers."+provider+".cancel", u.Tool, u.Arguments)
	}
}

func (f *fitting) chore(key, name string, args rules.Arguments) {
	if !f.has(key+".tool", name) {
		return
	}
	for _, arg := range rules.Sorted(args) {
		f.takes(key+".arguments", name, arg)
	}
	required, _ := jsondoc.At(f.tools[name].InputSchema, "required").([]any)
	for _, arg := range required {
		f.Add(args[jsondoc.Scalar(arg)] == nil, key+".arguments", "%s also needs %q", name, arg)
	}
}

func (f *fitting) tool(name string) {
	t, key := f.config.Tools[name], "tools."+name
	if !f.has(key, name) {
		return
	}
	templates := t.templates()
	for _, field := range rules.Sorted(templates) {
		for _, ref := range templates[field].Refs() {
			if ref.Source == rules.FromArgs {
				f.takes(key+"."+field, name, ref.Path)
			}
		}
	}
	for _, ref := range t.Charged.Refs() {
		f.returns(key+".charged", name, ref.Path)
	}
	if t.Token != "" {
		f.takes(key+".token", name, t.Token)
	}
	for _, arg := range rules.Sorted(t.Amends) {
		f.takes(key+"."+t.namingKey(), name, arg)
	}
	for _, arg := range t.addedArguments() {
		f.Add(jsondoc.At(f.tools[name].InputSchema, "properties."+arg) != nil, key, "has an argument %s of its own, which the proxy needs", arg)
	}
	p := f.config.Providers[t.Provider]
	if p.Check != nil {
		f.supplies("providers."+t.Provider+".check.arguments", name, p.Check.Arguments)
	}
	if p.Cancel != nil && t.Amends == nil { // A cancel reads the effect's first call.
		f.supplies("providers."+t.Provider+".cancel.arguments", name, p.Cancel.Arguments)
	}
}

// supplies checks that a tool's call and result have what a chore's arguments read.
func (f *fitting) supplies(key, name string, args rules.Arguments) {
	for _, ref := range rules.RefsIn(object(args)) {
		switch ref.Source {
		case rules.FromArgs:
			f.takes(key, name, ref.Path)
		case rules.FromResult:
			f.returns(key, name, ref.Path)
		}
	}
}

// mayReturn allows for a result that is JSON in a text, whose schema is only a wrapper.
func mayReturn(schema any, path string) bool {
	properties, _ := jsondoc.At(schema, "properties").(object)
	wrapsText := len(properties) == 1 && jsondoc.At(properties, "result.type") == "string"
	return wrapsText || mayHave(schema, path)
}

// mayHave is false only if the schema lists its properties, and path is not among them.
func mayHave(schema any, path string) bool {
	for name := range strings.SplitSeq(path, ".") {
		properties, _ := jsondoc.At(schema, "properties").(object)
		if len(properties) == 0 {
			return true
		}
		if schema = properties[name]; schema == nil {
			return false
		}
	}
	return true
}
