package main

import (
	"slices"
	"testing"

	"intentledger/test/overlay"
)

func TestEveryBugStillFitsTheCode(t *testing.T) {
	for _, b := range slices.Concat(bugs, accountBugs, rareAccountBugs, rareReadBugs, crowdedHoldBugs, standbyBugs, lawBugs) {
		if _, err := overlay.Apply(b.overlay()); err != nil {
			t.Errorf("%s: %v", b.name, err)
		}
	}
}
