package mcpproxy

import (
	"encoding/json"
	"maps"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"intentledger/internal/tools/jsondoc"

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
	pointer, local := strings.CutPrefix(jsondoc.Scalar(schema["$ref"]), "#/")
	if target, ok := jsondoc.At(root, strings.ReplaceAll(pointer, "/", ".")).(object); local && ok {
		inlined := maps.Clone(target)
		maps.Copy(inlined, jsondoc.With(schema, "$ref", nil))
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
			schema = jsondoc.With(schema, keyword, branches)
		}
	}
	name, rest, nested := strings.Cut(path, ".")
	if nested {
		if child, ok := jsondoc.At(schema, "properties."+name).(object); ok {
			return jsondoc.With(schema, "properties."+name, withoutIn(root, child, rest, depth))
		}
		return schema
	}
	if required, ok := schema["required"].([]any); ok {
		schema = jsondoc.With(schema, "required", slices.DeleteFunc(slices.Clone(required), func(v any) bool { return v == name }))
	}
	return jsondoc.With(schema, "properties."+name, nil)
}

func validator(schema any) (*jsonschema.Resolved, error) {
	if err := refuseLoops(schema); err != nil {
		return nil, err
	}
	var s jsonschema.Schema
	if err := s.UnmarshalJSON(jsondoc.Encode(schema)); err != nil {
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

// validate judges multipleOf in decimal. The library divides binary floats, for which 289.02 is no multiple of 0.01.
func validate(schema *jsonschema.Resolved, args object) error {
	doc := jsondoc.WithFloats(args)
	err := schema.Validate(doc)
	var written any
	if err == nil || json.Unmarshal(jsondoc.Encode(schema.Schema()), &written) != nil {
		return err
	}
	var numbers []float64
	jsondoc.MapLeaves(doc, func(v any) any {
		if n, ok := v.(float64); ok {
			numbers = append(numbers, n)
		}
		return v
	})
	allowMultiples(written, numbers)
	exact, unusable := validator(written)
	if unusable != nil {
		return err
	}
	return exact.Validate(doc)
}

// allowMultiples makes each multipleOf in a schema also accept those of the numbers that are its multiples in decimal.
func allowMultiples(schema any, numbers []float64) {
	switch schema := schema.(type) {
	case []any:
		for _, part := range schema {
			allowMultiples(part, numbers)
		}
	case object:
		for _, part := range schema {
			allowMultiples(part, numbers)
		}
		step, has := schema["multipleOf"].(float64)
		if !has {
			return
		}
		multiples := slices.DeleteFunc(slices.Clone(numbers), func(n float64) bool { return !isMultiple(n, step) })
		if len(multiples) > 0 {
			all, _ := schema["allOf"].([]any)
			schema["allOf"] = append(all, object{"if": object{"enum": multiples}, "else": object{"multipleOf": step}})
			delete(schema, "multipleOf")
		}
	}
}

func isMultiple(n, step float64) bool {
	a, isFinite := new(big.Rat).SetString(strconv.FormatFloat(n, 'g', -1, 64))
	b, _ := new(big.Rat).SetString(strconv.FormatFloat(step, 'g', -1, 64))
	return isFinite && step != 0 && a.Quo(a, b).IsInt()
}
