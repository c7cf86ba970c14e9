package shard

import "testing"

func TestIdleTasksHaveBoundedRoomAfterAnySurge(t *testing.T) {
	const replicas = 12
	c := Config{IdleBytes: 48 << 20, AfterSurgeBytes: 96 << 20}
	if got := replicas * c.idleShare(replicas, 10_000); got != 144<<20 {
		t.Errorf("after 120,000 tasks were busy, idle ones may take %d MiB", got>>20)
	}
}
