// Package model checks the ledger against a second reading of docs/protocol.md.
//
// The model is a plain record of one task. It shares no code with the ledger, has no index, and
// scans all that it holds for every answer. It takes nothing from the ledger but the spelling of
// tokens and views. Random whole-trip traffic goes to both, and every answer and every state must agree.
//
//	go test ./test/model                    # as in CI
//	go test ./test/model -seeds 20000       # a longer search
//	go test ./test/model -first 7 -seeds 1  # one trip
//
// Settle a disagreement by the law, and not by copying the ledger. journal/model.md has those so far.
package model
