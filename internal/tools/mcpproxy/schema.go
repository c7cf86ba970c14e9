package mcpproxy

import (
	"maps"
	"slices"
	"strings"

	"github.com/google/jsonschema-go/jsonschema"
)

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
