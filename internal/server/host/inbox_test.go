package host

import (
	"maps"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/socket"
	"intentledger/internal/server/wire"
)

func TestALoopThatIsBehindKeepsOnlySoManyBytesOfEnvelopes(t *testing.T) {
	var r runner
	kept := 0
	for range 1000 {
		if r.add(event{envelope: wire.Deliver(&wire.Envelope{}, 1), size: 1 << 20}) {
			kept++
		}
	}
	if kept != 32 {
		t.Errorf("it kept %d envelopes of 1 MiB", kept)
	}
	if !r.add(event{envelope: wire.Deliver(&wire.Envelope{Ping: true}, 1), size: 100}) {
		t.Error("it lost a sign of life too")
	}
	if !r.add(event{do: func() {}}) {
		t.Error("it lost the node's own work too")
	}
	r.take(nil)
	if !r.add(event{envelope: wire.Deliver(&wire.Envelope{}, 1), size: 100 << 20}) {
		t.Error("an empty inbox refused a large envelope")
	}
}

func TestALoopThatIsBehindLosesRenewalsAndKeepsTheRestOfTheirEnvelopes(t *testing.T) {
	sleeper, err := socket.NewSleeper()
	if err != nil {
		t.Fatal(err)
	}
	defer sleeper.Close()
	const envelopes = 5000
	forward := func(request any) *wire.Forward { return &wire.Forward{Command: wire.ForOp("", wire.OpOf(request))} }
	renewal, claim, commit := forward(&v1.RenewRequest{}), forward(&v1.ClaimRequest{}), forward(&v1.CommitRequest{})
	givenUp := &wire.Forward{Abandons: true}
	shard := &runner{sockets: sockets{sleeper: sleeper}}
	for _, c := range []struct {
		memoryShort      bool
		renewals, claims int
	}{
		{false, maxForwards / 4, envelopes},
		{true, maxForwardsIfShort / 4, maxForwardsIfShort / 4},
	} {
		for range envelopes {
			e := &wire.Envelope{Messages: []*wire.GroupMessage{{}}, Forwards: []*wire.Forward{renewal, givenUp, claim, commit}}
			deliver([]*runner{{}, shard}, 1<<1, "peer", e, c.memoryShort)
		}
		messages, kept := 0, map[*wire.Forward]int{}
		for _, taken := range shard.take(nil) {
			messages += len(taken.envelope.Messages)
			for _, f := range taken.envelope.Forwards {
				kept[f]++
			}
		}
		want := map[*wire.Forward]int{renewal: c.renewals, givenUp: c.renewals, claim: c.claims, commit: envelopes}
		if messages != envelopes || !maps.Equal(kept, want) {
			t.Errorf("%+v: it kept %d messages, %d renewals, %d claims and %d commits", c, messages, kept[renewal], kept[claim], kept[commit])
		}
	}
}
