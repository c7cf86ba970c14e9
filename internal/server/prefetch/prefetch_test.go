package prefetch

import (
	"bytes"
	"testing"
)

func TestAnyAddressIsSafeAndNothingChanges(t *testing.T) {
	data := bytes.Repeat([]byte{7}, 1000)
	Value[[4096]byte](nil)
	Bytes(nil)
	Bytes(data[3:])
	From(&data[999], 1<<20)
	if bytes.Count(data, []byte{7}) != len(data) {
		t.Fatal("a prefetch wrote to memory")
	}
}
