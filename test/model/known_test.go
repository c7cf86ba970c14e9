//go:build known

package model

import (
	"testing"

	"intentledger/internal/server/wire"
)

func TestKnownVF7TheModelPredictsTheCallBook(t *testing.T) {
	compare(t, setting{level: wire.StatedLevel, whole: true})
}
