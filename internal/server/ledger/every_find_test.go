package ledger_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
)

// These programs once ended wrongly, in scopes that are too large for CI. Each name is that of a file in journal/bugs.
var foundPrograms = map[string][]string{
	"RW7": {
		"room book no-suite 900 replace; payment:card charge visa total replace; mail:ann unspecified welcome 0 refuse plain after=room; mail:ann unspecified hello 0 refuse plain",
		"room book suite 950 replace budget; payment:card charge visa total replace; mail:ann unspecified welcome 0 refuse plain after=room; mail:ann unspecified hello 0 refuse plain",
		"room book no-suite 900 replace; payment:card charge visa total replace; batch mail:ann unspecified welcome 0 refuse after=room + mail:bob unspecified invitation 0 refuse after=room; mail:bob unspecified hello 0 refuse plain",
	},
	"RW4": {
		"room book no-loft 500 replace card budget; car book van 400 refuse card budget; payment charge visa total replace card; room cancel-named",
		"room book savoy 450 swap card budget; room book no-loft 500 replace card budget; car book van 400 refuse card budget; room cancel-named",
		"car book van 400 refuse card budget; room:bob book lodge 150 replace card budget; car book van 400 refuse card budget; room cancel-named",
	},
	"RX3": {
		"room book no-loft 300 refuse card; room book no-suite 700 refuse card; payment hold hold 500 replace card",
		"batch room:bob book no-inn 400 refuse card + room book no-loft 300 refuse card; batch room book savoy 450 keep card + room:bob book loft 400 keep card; " +
			"batch room:bob book no-inn 400 refuse card + room book no-loft 300 refuse card; payment hold hold 500 replace card",
		"payment hold no-hold 100 refuse; room book savoy 450 refuse budget; payment hold no-hold 100 refuse; room book no-loft 500 replace card budget",
		"room book no-loft 500 replace card budget; car book van 400 refuse card budget; room cancel-named",
		"room book savoy 450 swap card budget; room book no-loft 500 replace card budget; room cancel-named",
		"payment capture capture total refuse as-its-sale; room book no-loft 500 replace card budget; room cancel-named",
		"batch room:bob book no-inn 400 refuse card + room book no-loft 300 refuse card; room book savoy 450 swap card budget; " +
			"batch room:bob book no-inn 400 refuse budget + room book savoy 450 refuse budget",
	},
}

// Up to two attempts fail, the providers may then relent, and the book may be full.
func TestProgramsThatLongSweepsFoundEndAsTheyShould(t *testing.T) {
	for _, bug := range slices.Sorted(maps.Keys(foundPrograms)) {
		t.Run(bug, func(t *testing.T) {
			calls := menus["limits"]
			if bug == "RW7" {
				calls = menus["plain"]
			}
			sweep(t, foundPrograms[bug], func(program string, found *tally) {
				for _, past := range calls.pasts() {
					s := story{t, calls, past, parseMoves(strings.Split(program, "; ")...)}
					calm := s.begin().attempt("s", s.program, failure{})
					s.judgeIncompleteBook(fillBookSoon, found)
					s.explore(nil, 2, calm, found)
					s.judgeRelenting(calm, found)
				}
			})
		})
	}
}
