package provider

import (
	"encoding/binary"
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"intentledger/internal/rigs/wayfarer/dice"
)

const shards = 64

// book remembers every token and effect of a run. It holds no pointers for them, so tens
// of millions cost the collector nothing, and a receipt is made again when it is needed.
type book struct {
	seed     dice.Dice
	hashSeed maphash.Seed
	opened   time.Time
	shards   [shards]shard
}

type shard struct {
	sync.Mutex
	latest  map[tokenHash]uint32 // a place in entries, from 1; 0 for a barred token
	entries []entry
}

// tokenHash has 96 bits, and the shard adds 6: a run never sees two alike.
type tokenHash [3]uint32

type entry struct {
	earlier     uint32 // the place of the token's effect before this one, or 0
	account     uint32
	resultBytes uint32
	visibleMs   uint32
	cancelled   bool
	status      Status
}

func newBook(seed dice.Dice) *book {
	b := &book{seed: seed, hashSeed: maphash.MakeSeed(), opened: time.Now()}
	for i := range b.shards {
		b.shards[i].latest = map[tokenHash]uint32{}
	}
	return b
}

func (b *book) locate(token string) (index uint64, key tokenHash) {
	x, y := xxhash.Sum64String(token), maphash.String(b.hashSeed, token)
	return x % shards, tokenHash{uint32(x >> 32), uint32(y), uint32(y >> 32)}
}

func (b *book) effect(index uint64, place uint32) Effect {
	id := uint64(place)*shards + index
	d := b.seed.Fork(id)
	e := &b.shards[index].entries[place-1]
	return Effect{ID(id), d.Pad(binary.LittleEndian.AppendUint64(nil, id), int(e.resultBytes)), e.status}
}

// add makes an effect, unless the token is barred, or is used and good only once.
func (b *book) add(o *Order, lag time.Duration, once bool, status Status) (effect Effect, made bool, err error) {
	index, key := b.locate(o.Token)
	s := &b.shards[index]
	s.Lock()
	defer s.Unlock()
	earlier, known := s.latest[key]
	if known && earlier == 0 {
		return Effect{}, false, ErrBarred
	}
	if known && once {
		return b.effect(index, earlier), false, nil
	}
	visible := time.Since(b.opened) + lag
	s.entries = append(s.entries, entry{earlier, o.Account, uint32(o.ResultBytes), uint32(visible.Milliseconds()), false, status})
	s.latest[key] = uint32(len(s.entries))
	effect = b.effect(index, uint32(len(s.entries)))
	o.Acted(effect)
	return effect, true, nil
}

// decide gives a pending effect its result, unless it has been cancelled.
func (b *book) decide(id ID, result Status, decided func(Effect)) {
	index, place := uint64(id%shards), uint32(id/shards)
	s := &b.shards[index]
	s.Lock()
	defer s.Unlock()
	e := &s.entries[place-1]
	if e.cancelled {
		return
	}
	e.status = result
	decided(b.effect(index, place))
}

func (b *book) find(token string, bar bool) []Effect {
	index, key := b.locate(token)
	s := &b.shards[index]
	s.Lock()
	defer s.Unlock()
	place := s.latest[key]
	if place == 0 && bar {
		s.latest[key] = 0
	}
	var found []Effect
	for now := time.Since(b.opened).Milliseconds(); place != 0; place = s.entries[place-1].earlier {
		if int64(s.entries[place-1].visibleMs) <= now {
			found = append(found, b.effect(index, place))
		}
	}
	slices.Reverse(found)
	return found
}

func (b *book) cancel(id ID, cancelled func(uint32, ID)) (known bool) {
	s, place := &b.shards[id%shards], id/shards
	s.Lock()
	defer s.Unlock()
	if place == 0 || place > ID(len(s.entries)) {
		return false
	}
	if e := &s.entries[place-1]; !e.cancelled && e.status != Ended {
		e.cancelled = true
		cancelled(e.account, id)
	}
	return true
}
