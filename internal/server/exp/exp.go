// Package exp switches the settings of a trial.
package exp

import (
	"os"
	"strings"
)

var all = os.Getenv("EXP")

// On reports whether $EXP has a letter.
func On(c byte) bool { return strings.IndexByte(all, c) >= 0 }
