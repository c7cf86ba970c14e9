package overlay_test

import (
	"strings"
	"testing"

	"intentledger/test/overlay"
)

func TestAnEditThatNoLongerFitsIsAnError(t *testing.T) {
	const file = "internal/server/node/node.go"
	for _, old := range []string{"no such text", "func "} {
		_, err := overlay.Apply([]overlay.Edit{{File: file, Old: old}})
		if err == nil || !strings.Contains(err.Error(), file) {
			t.Errorf("replacing %q: %v", old, err)
		}
	}
}
