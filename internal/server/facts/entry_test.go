package facts_test

import (
	"encoding/hex"
	"testing"

	"github.com/google/go-cmp/cmp"

	"intentledger/internal/server/facts"
)

var sample = facts.Entry{
	Level:   1,
	Changes: []facts.Change{{Namespace: "n", Task: "trip", Offset: 300, Facts: []byte{7, 8}}},
	Record:  []byte{9},
}

// Logs outlive releases, so these bytes never change.
func TestStoredForm(t *testing.T) {
	data := sample.Encode()
	if got, want := hex.EncodeToString(data), "000101016e0474726970ac02020708020109"; got != want {
		t.Fatalf("encoded as %s, want %s", got, want)
	}
	var got facts.Entry
	if err := got.Decode(data); err != nil {
		t.Fatal(err)
	}
	if diff := cmp.Diff(sample, got); diff != "" || facts.LevelOf(data) != 1 {
		t.Fatal(diff, facts.LevelOf(data))
	}
}

func TestAStampIsStoredFirst(t *testing.T) {
	stamped := facts.Entry{Level: 2, Stamp: 0x0102, Record: []byte{9}}
	data := stamped.Encode()
	if got, want := hex.EncodeToString(data), "0002060201000000000000020109"; got != want {
		t.Fatalf("encoded as %s, want %s", got, want)
	}
	var got facts.Entry
	if err := got.Decode(data); err != nil || !cmp.Equal(got, stamped) {
		t.Fatal(got, err)
	}
	if !facts.HasStamp(data) || facts.HasStamp(sample.Encode()) || facts.HasStamp([]byte{0, 2}) || facts.HasStamp(nil) {
		t.Fatal("HasStamp is wrong")
	}
}

func TestMalformedEntriesAreRefused(t *testing.T) {
	data := sample.Encode()
	for name, bad := range map[string][]byte{
		"empty":        nil,
		"format 1":     {0x08, 1},
		"cut short":    data[:len(data)-1],
		"unknown item": {0, 1, 99},
	} {
		if new(facts.Entry).Decode(bad) == nil {
			t.Errorf("%s: decoded", name)
		}
	}
}

func TestAnEncoderLeavesNothingOfTheLastEntry(t *testing.T) {
	var encoder facts.Encoder
	for _, entry := range []facts.Entry{sample, {Level: 2}, {Record: make([]byte, 1<<20)}, sample} {
		if diff := cmp.Diff(entry.Encode(), encoder.Encode(&entry)); diff != "" {
			t.Fatal(diff)
		}
	}
}
