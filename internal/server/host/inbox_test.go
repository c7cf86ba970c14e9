package host

import (
	"testing"

	"intentledger/internal/server/wire"
)

func TestALoopThatIsBehindKeepsOnlySoManyBytesOfEnvelopes(t *testing.T) {
	var r runner
	kept := 0
	for range 1000 {
		if r.add(event{envelope: &wire.Envelope{}, size: 1 << 20}) {
			kept++
		}
	}
	if kept != 32 {
		t.Errorf("it kept %d envelopes of 1 MiB", kept)
	}
	if !r.add(event{envelope: &wire.Envelope{Ping: true}, size: 100}) {
		t.Error("it lost a sign of life too")
	}
	if !r.add(event{do: func() {}}) {
		t.Error("it lost the node's own work too")
	}
	r.take(nil)
	if !r.add(event{envelope: &wire.Envelope{}, size: 100 << 20}) {
		t.Error("an empty inbox refused a large envelope")
	}
}
