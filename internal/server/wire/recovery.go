package wire

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"
)

const fieldGeneration = 80 // Of an ExchangeRequest.

var generationTag = protowire.AppendTag(nil, fieldGeneration, protowire.VarintType)

// GenerationOf reads that field of an encoded ExchangeRequest, which must be known before the operations in front of it are taken.
func GenerationOf(data []byte) (generation uint64) {
	for len(data) > 0 {
		if value, found := bytes.CutPrefix(data, generationTag); found {
			generation, _ = protowire.ConsumeVarint(value)
		}
		_, _, data = nextField(data)
	}
	return generation
}
