package sim

import (
	"testing"

	"intentledger/internal/server/wire"
)

func TestOnlyACursorFromBeforeAHoldExplainsAReplayAfterASwitch(t *testing.T) {
	p := &pair{firstLogs: &history{cluster: "first"}, holds: map[uint32][]*wire.Hold{1: {{SealedFor: 3}}, 2: {{Floor: 7}, {Floor: 7, SealedFor: 3}}}}
	for name, c := range map[string]struct {
		cluster string
		second  *wire.FeedPlace
		want    bool
	}{
		"from before the hold": {"first", &wire.FeedPlace{Run: 1}, true},
		"from after the hold":  {"first", &wire.FeedPlace{Run: 1, Floor: 7}, false},
		"not begun there":      {"first", &wire.FeedPlace{}, false},
		"of the standby":       {"second", &wire.FeedPlace{Run: 1}, false},
	} {
		if got := p.heldSince(&wire.FeedCursor{Cluster: c.cluster, Places: []*wire.FeedPlace{{Run: 1}, c.second}}); got != c.want {
			t.Errorf("a cursor %s: got %v", name, got)
		}
	}
}
