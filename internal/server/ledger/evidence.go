package ledger

import (
	"bytes"
	"encoding/json"

	"github.com/cespare/xxhash/v2"
)

// evidence says where a claim's amount and receipt are from, what was guessed of its amount, and how its call failed. It is stored among the flags.
type evidence struct {
	amountFrom  source // A correction counts as a report.
	receiptFrom source // A final answer is not recorded.
	fall        fall
	failure     failure
}

// A failure is what the Fail of a claim's own attempt said. The numbers are stored.
type failure uint8

const (
	noFailure   failure = 0b00
	unsure      failure = 0b01
	unassumable failure = 0b10 // It is unsure, and its error is no sign that the call was made. From level 8 on.
	declined    failure = 0b11
)

// The stored bits, weightiest last.
var (
	amountBits  = [...]flags{fromPendingAnswer: 1 << 24, fromFinalAnswer: 1 << 23, fromReport: 1 << 25}
	receiptBits = [...]flags{fromPendingAnswer: 1 << 26, fromReport: 1 << 27, fromCorrection: 1 << 47}
)

const (
	fallShift          = 49
	failureShift       = 3
	evidenceBits flags = 0b11111<<23 | 1<<47 | 0b11<<fallShift | 0b11<<failureShift
)

func (e evidence) bits() flags {
	return amountBits[e.amountFrom] | receiptBits[e.receiptFrom] | flags(e.fall)<<fallShift | flags(e.failure)<<failureShift
}

func evidenceIn(stored flags) (e evidence) {
	if !stored.has(evidenceBits) {
		return e
	}
	weightiest := func(bits []flags) (from source) {
		for i, bit := range bits {
			if stored.has(bit) {
				from = source(i)
			}
		}
		return from
	}
	return evidence{weightiest(amountBits[:]), weightiest(receiptBits[:]), fall(stored >> fallShift & 0b11), failure(stored >> failureShift & 0b11)}
}

// idIn returns the provider's id in a receipt: a JSON object's "id", a JSON string, or else the text itself. An object with no id has none.
func idIn(receipt []byte) []byte {
	var object struct{ ID json.RawMessage }
	if json.Unmarshal(receipt, &object) == nil {
		receipt = object.ID
	}
	return bytes.Trim(bytes.TrimSpace(receipt), `"`)
}

// hashOfID is 0 for a receipt that has no id. It is stored.
func hashOfID(receipt []byte) uint32 {
	if len(receipt) == 0 {
		return 0
	}
	id := idIn(receipt)
	return uint32(count(len(id) > 0)) * (uint32(xxhash.Sum64(id)) | 1)
}
