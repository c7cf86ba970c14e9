package mcpproxy

import (
	"errors"
	"net/url"
	"strconv"
	"strings"
)

// A schema such as {"$ref": "#"} applies itself to the same value for ever. The validator would overflow its stack, which ends the program.

var (
	errSchemaLoop = errors.New("the schema refers to itself without descending into the value")
	errSchemaRef  = errors.New("the schema has a reference that is no path from its root, so it may refer to itself")
)

// loopFinder names each part of a schema by its JSON pointer.
type loopFinder struct {
	parts   map[string]object
	cleared map[string]bool // False while the part's own references are being followed.
}

// refuseLoops returns an error unless it is certain that validation by a schema ends.
func refuseLoops(schema any) error {
	f := loopFinder{map[string]object{}, map[string]bool{}}
	f.index("", schema)
	hasRefs, hasOtherRoots := false, false
	for pointer, part := range f.parts {
		_, hasRef := part["$ref"].(string)
		_, hasID := part["$id"].(string)
		hasRefs, hasOtherRoots = hasRefs || hasRef, hasOtherRoots || hasID && pointer != ""
		if err := f.follow(pointer); err != nil {
			return err
		}
	}
	if hasRefs && hasOtherRoots {
		return errSchemaRef
	}
	return nil
}

var pointerEscapes = strings.NewReplacer("~", "~0", "/", "~1")

func (f loopFinder) index(pointer string, value any) {
	switch value := value.(type) {
	case object:
		f.parts[pointer] = value
		for name, child := range value {
			f.index(pointer+"/"+pointerEscapes.Replace(name), child)
		}
	case []any:
		for i, child := range value {
			f.index(pointer+"/"+strconv.Itoa(i), child)
		}
	}
}

func (f loopFinder) follow(pointer string) error {
	if cleared, seen := f.cleared[pointer]; seen && !cleared {
		return errSchemaLoop
	} else if seen {
		return nil
	}
	f.cleared[pointer] = false
	next, err := appliedInPlace(pointer, f.parts[pointer])
	for i := 0; err == nil && i < len(next); i++ {
		err = f.follow(next[i])
	}
	f.cleared[pointer] = true
	return err
}

// appliedInPlace returns the parts that a part applies to the very value that it is applied to.
func appliedInPlace(pointer string, part object) (next []string, _ error) {
	if _, isDynamic := part["$dynamicRef"].(string); isDynamic {
		return nil, errSchemaRef
	}
	if ref, has := part["$ref"].(string); has {
		target, err := url.PathUnescape(strings.TrimPrefix(ref, "#"))
		if err != nil || ref != "#" && !strings.HasPrefix(ref, "#/") {
			return nil, errSchemaRef
		}
		next = append(next, target)
	}
	for _, keyword := range []string{"not", "if", "then", "else"} {
		if part[keyword] != nil {
			next = append(next, pointer+"/"+keyword)
		}
	}
	for _, keyword := range []string{"allOf", "anyOf", "oneOf"} {
		branches, _ := part[keyword].([]any)
		for i := range branches {
			next = append(next, pointer+"/"+keyword+"/"+strconv.Itoa(i))
		}
	}
	for _, keyword := range []string{"dependentSchemas", "dependencies"} {
		byName, _ := part[keyword].(object)
		for name := range byName {
			next = append(next, pointer+"/"+keyword+"/"+pointerEscapes.Replace(name))
		}
	}
	return next, nil
}
