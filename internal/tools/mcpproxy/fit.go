package mcpproxy

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/google/jsonschema-go/jsonschema"
	"github.com/modelcontextprotocol/go-sdk/mcp"
)

// fit checks the configuration against the tools that the upstream has.
func (c *Config) fit(tools map[string]*mcp.Tool) error {
	var m mistakes
	has := func(key, name string) bool {
		m.add(tools[name] == nil, key, "the upstream has no tool %q; it has %s", name, clip(strings.Join(sorted(tools), ", ")))
		return tools[name] != nil
	}
	takes := func(key, name, path string) {
		m.add(tools[name] != nil && !mayHave(tools[name].InputSchema, path), key, "%s has no argument %q", name, path)
	}
	chore := func(key, provider, name string, args arguments) {
		if !has(key+".tool", name) {
			return
		}
		for _, arg := range sorted(args) {
			takes(key+".arguments", name, arg)
		}
		required, _ := at(tools[name].InputSchema, "required").([]any)
		for _, arg := range required {
			m.add(args[scalar(arg)] == nil, key+".arguments", "%s also needs %q", name, arg)
		}
		for _, ref := range refsIn(object(args)) {
			for _, booker := range sorted(c.Tools) {
				if c.Tools[booker].Provider == provider && ref.source == fromArgs {
					takes(key+".arguments", booker, ref.path)
				} else if c.Tools[booker].Provider == provider && ref.source == fromResult && tools[booker] != nil && c.Tools[booker].Amends == nil {
					m.add(!mayHave(tools[booker].OutputSchema, ref.path), key+".arguments", "the result of %s has no field %q", booker, ref.path)
				}
			}
		}
	}
	for _, name := range c.ReadOnly {
		has("read_only", name)
	}
	for _, name := range sorted(c.Tools) {
		t, key := c.Tools[name], "tools."+name
		if !has(key, name) {
			continue
		}
		templates := t.templates()
		for _, field := range sorted(templates) {
			for _, ref := range templates[field].refs() {
				takes(key+"."+field, name, ref.path)
			}
		}
		for _, ref := range t.Charged.refs() {
			m.add(!mayHave(tools[name].OutputSchema, ref.path), key+".charged", "the result of %s has no field %q", name, ref.path)
		}
		if t.Token != "" {
			takes(key+".token", name, t.Token)
		}
		for _, arg := range sorted(t.Amends) {
			takes(key+".amends", name, arg)
		}
		for _, arg := range t.addedArguments() {
			m.add(at(tools[name].InputSchema, "properties."+arg) != nil, key, "has an argument %s of its own, which the proxy needs", arg)
		}
	}
	for _, name := range sorted(c.Providers) {
		p := c.Providers[name]
		if p.Check != nil && p.Check.Tool != "" {
			chore("providers."+name+".check", name, p.Check.Tool, p.Check.Arguments)
		}
		if p.Cancel != nil {
			chore("providers."+name+".cancel", name, p.Cancel.Tool, p.Cancel.Arguments)
		}
	}
	return errors.Join(m...)
}

// mayHave is false only if the schema lists its properties, and path is not among them.
func mayHave(schema any, path string) bool {
	for name := range strings.SplitSeq(path, ".") {
		properties, _ := at(schema, "properties").(object)
		if len(properties) == 0 {
			return true
		}
		if schema = properties[name]; schema == nil {
			return false
		}
	}
	return true
}

// maxSchemaDepth ends the descent into a schema that refers to itself.
const maxSchemaDepth = 8

// without returns a copy of a schema that neither offers nor requires the property at path.
func without(schema object, path string) object { return withoutIn(schema, schema, path, 0) }

// withoutIn copies what a $ref on the way points to, since other properties may share it.
func withoutIn(root, schema object, path string, depth int) object {
	if depth > maxSchemaDepth {
		return schema
	}
	pointer, local := strings.CutPrefix(scalar(schema["$ref"]), "#/")
	if target, ok := at(root, strings.ReplaceAll(pointer, "/", ".")).(object); local && ok {
		inlined := maps.Clone(target)
		maps.Copy(inlined, with(schema, "$ref", nil))
		return withoutIn(root, inlined, path, depth+1)
	}
	for _, keyword := range []string{"allOf", "anyOf", "oneOf"} {
		branches, _ := schema[keyword].([]any)
		branches = slices.Clone(branches)
		for i := range branches {
			if branch, ok := branches[i].(object); ok {
				branches[i] = withoutIn(root, branch, path, depth+1)
			}
		}
		if branches != nil {
			schema = with(schema, keyword, branches)
		}
	}
	name, rest, nested := strings.Cut(path, ".")
	if nested {
		if child, ok := at(schema, "properties."+name).(object); ok {
			return with(schema, "properties."+name, withoutIn(root, child, rest, depth))
		}
		return schema
	}
	if required, ok := schema["required"].([]any); ok {
		schema = with(schema, "required", slices.DeleteFunc(slices.Clone(required), func(v any) bool { return v == name }))
	}
	return with(schema, "properties."+name, nil)
}

func validator(schema any) (*jsonschema.Resolved, error) {
	var s jsonschema.Schema
	if err := s.UnmarshalJSON(encode(schema)); err != nil {
		return nil, err
	}
	resolved, err := s.Resolve(nil)
	if err != nil {
		return nil, err
	}
	// The library knows two drafts, and says so only when it validates.
	if err := resolved.Validate(object{}); err != nil && strings.HasPrefix(err.Error(), "cannot validate version") {
		return nil, err
	}
	return resolved, nil
}
