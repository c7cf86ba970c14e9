package taskstore

import (
	"encoding/binary"
	"math"
)

// A Route is the top of a task's routing hash. Its tokens end in it, so a token alone leads to its
// partition, and to a few keys there, without an index.
type Route uint32

// routeBits are a token's last six characters. tokenPadding bits follow them in a token's bytes.
const routeBits, tokenPadding = 30, 4

// RouteOf returns a task's.
func RouteOf(task string) Route { return RouteOfHash(RoutingHash(task)) }

// RouteOfToken means nothing for a token of format 1, or one that was imported.
func RouteOfToken(text string) (Route, bool) {
	k, ok := ParseToken(text)
	return Route(binary.BigEndian.Uint64(k[len(k)-8:]) >> tokenPadding & (1<<routeBits - 1)), ok
}

// FirstHash is the lowest routing hash with this route.
func (r Route) FirstHash() uint64 { return uint64(r) << (64 - routeBits) }

// LastHash is the highest.
func (r Route) LastHash() uint64 { return r.FirstHash() | math.MaxUint64>>routeBits }

// Routed returns the token with a task's route in it.
func (k Token) Routed(task string) Token {
	tail := k[len(k)-8:]
	random := binary.BigEndian.Uint64(tail) >> (routeBits + tokenPadding) << (routeBits + tokenPadding)
	binary.BigEndian.PutUint64(tail, random|uint64(RouteOf(task))<<tokenPadding)
	return k
}

// TasksOn lists the stored tasks with a route. It reads one record of each.
func TasksOn(store Store, route Route) (tasks []Key) {
	from := binary.BigEndian.AppendUint64([]byte{TaskTag}, route.FirstHash())
	// No namespace is long enough for its length to begin with these bytes.
	end := append(binary.BigEndian.AppendUint64([]byte{TaskTag}, route.LastHash()), 0xff, 0xff)
	for {
		var task Key
		found := false
		store.Scan(from, end, func(key, _ []byte) bool {
			task, found = ParseTaskKey(key)
			return false
		})
		if !found {
			return tasks
		}
		tasks, from = append(tasks, task), append(TaskPrefix(task), 0xff)
	}
}

// RoutingHashOf reads it from any key of a task.
func RoutingHashOf(key []byte) uint64 { return binary.BigEndian.Uint64(key[1:]) }

// FirstKeyOf comes before all keys of the tasks with a routing hash.
func FirstKeyOf(hash uint64) []byte { return binary.BigEndian.AppendUint64([]byte{TaskTag}, hash) }

// RouteOfHash is RouteOf for a task's routing hash.
func RouteOfHash(hash uint64) Route { return Route(hash >> (64 - routeBits)) }
