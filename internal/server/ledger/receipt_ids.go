package ledger

import (
	"bytes"
	"encoding/json"
	"strings"
)

// A provider may wrap its answers, as in {"refund": {"id": "re_2"}}, or name the id otherwise, as in {"refund_id": "re_2"}.

// hasID reports whether a receipt has an id: as its own or, if it has none, in any field whose name ends in "id".
func hasID(receipt []byte, id string) bool {
	if own := idIn(receipt); len(own) > 0 {
		return string(own) == id
	}
	found := false
	eachID(receipt, func(other string) { found = found || other == id })
	return found
}

// hasAnyID is false for a receipt by which no event could be known.
func hasAnyID(receipt []byte) bool {
	found := len(idIn(receipt)) > 0
	eachID(receipt, func(string) { found = true })
	return found
}

func eachID(receipt []byte, visit func(id string)) {
	var value any
	decoder := json.NewDecoder(bytes.NewReader(receipt))
	if decoder.UseNumber(); decoder.Decode(&value) == nil {
		eachIDIn(value, "", visit)
	}
}

func eachIDIn(value any, field string, visit func(id string)) {
	isID := field == "id" || strings.HasSuffix(field, "_id") || strings.HasSuffix(field, "Id") || strings.HasSuffix(field, "ID")
	switch value := value.(type) {
	case map[string]any:
		for name, inner := range value {
			eachIDIn(inner, name, visit)
		}
	case []any:
		for _, inner := range value {
			eachIDIn(inner, field, visit)
		}
	case string:
		if isID {
			visit(value)
		}
	case json.Number:
		if isID {
			visit(value.String())
		}
	}
}

// mayBeSameCall reports whether a step has made a follow-up which moved the same money as a reported one, and whose receipt has no id.
func (t rulebook) mayBeSameCall(reported, sale *claim) bool {
	moved := moveOf(reported.purpose(), reported.details().own)
	for _, part := range t.partsOf(sale)[1:] {
		if !part.failed() && !part.madeOutside() && moved != 0 && moveOf(part.purpose(), part.details().own) == moved && !hasAnyID(t.payload(part.receipt)) {
			return true
		}
	}
	return false
}
