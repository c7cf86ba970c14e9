// Package knob reads the settings of an experiment from the environment.
package knob

import (
	"os"
	"strconv"
	"time"
)

// Int returns a variable's value, or 0.
func Int(name string) int { n, _ := strconv.Atoi(os.Getenv(name)); return n }

// Gaps between batches: of a node's calls, a client's messages, a node's results, and passes of the loop.
var (
	Beat       = time.Duration(Int("B")) * time.Microsecond
	Gap        = time.Duration(Int("G")) * time.Microsecond
	Reply      = time.Duration(Int("R")) * time.Microsecond
	Loop       = time.Duration(Int("L")) * time.Microsecond
	DelAck     = Int("A") > 0
	Triples    = Int("TR") > 0
	Lazy       = time.Duration(Int("Z")) * time.Millisecond
	Hedge      = time.Duration(Int("HE")) * time.Millisecond
	Both       = Int("BI") > 0
	SmallPages = Int("NH") > 0
	Pace       = time.Duration(Int("N")) * time.Microsecond
	Eager      = Int("E") > 0
	Hold       = Int("H") > 0
)
