package main

import (
	"testing"

	"intentledger/test/overlay"
)

func TestEveryBugStillFitsTheCode(t *testing.T) {
	for _, b := range bugs {
		if _, err := overlay.Apply(b.edits()); err != nil {
			t.Errorf("%s: %v", b.name, err)
		}
	}
}
