package mend

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// A LargeTask is mended a page at a time, in place. Its pieces are read again in order, from where an Assembly found
// them. The store keeps the chunks that it has, and takes only its gaps from others. So a mending that is cut short has lost
// no fact, and peers that mend the same task find their pieces where they saw them.
//
// Until the last page, the task has a hole at its prefix, where no record lies. That keeps it from being served, while
// the fold reads back what has been written.
type LargeTask struct {
	env   ledger.Env
	task  ledger.Key
	parts []part // Those that are left.
	fold  *ledger.Rebuilder
}

// A part is the facts in [from, to) of a piece. It becomes one chunk.
type part struct {
	of       piece
	from, to uint64
}

func newLargeTask(env ledger.Env, task ledger.Key, h *history) *LargeTask {
	end, left := h.end(), map[Source][]piece{}
	for _, p := range h.pieces {
		left[p.source] = append(left[p.source], p)
	}
	l, sources := &LargeTask{env: env, task: task}, slices.Sorted(maps.Keys(left))
	for at := uint64(0); at < end; {
		first := slices.IndexFunc(sources, func(s Source) bool {
			for len(left[s]) > 0 && left[s][0].to <= at {
				left[s] = left[s][1:]
			}
			return len(left[s]) > 0 && left[s][0].from <= at
		})
		p := left[sources[first]][0]
		to := min(p.to, end)
		if own := left[OwnStore]; p.source != OwnStore && len(own) > 0 {
			to = min(to, own[0].from)
		}
		l.parts, at = append(l.parts, part{p, at, to}), to
	}
	return l
}

// Keys returns all those of the task.
func (l *LargeTask) Keys() storage.KeyRange { return keysOf(l.task) }

// Done reports whether the task is whole.
func (l *LargeTask) Done() bool { return len(l.parts) == 0 }

func (l *LargeTask) chunks(from, to uint64) storage.KeyRange {
	return storage.KeyRange{Lo: taskstore.ChunkKey(l.task, from), Hi: taskstore.ChunkKey(l.task, to)}
}

// Next says which store to read, and where.
func (l *LargeTask) Next() (Source, []storage.KeyRange) {
	p := l.parts[0].of
	if p.source == OwnLog {
		return OwnStore, nil
	}
	return p.source, []storage.KeyRange{l.chunks(p.from, math.MaxUint64)}
}

// take returns the next parts that a page has, with their pieces' facts.
func (l *LargeTask) take(page *wire.Salvage) (parts []part) {
	found := map[uint64][]byte{}
	for _, p := range page.Pieces {
		if !taskstore.IsTombstone(p.Facts) {
			found[p.Offset] = p.Facts
		}
	}
	for _, p := range l.parts {
		if p.of.facts == nil {
			p.of.facts = found[p.of.from]
		}
		if uint64(len(p.of.facts)) < p.to-p.of.from {
			break
		}
		parts = append(parts, p)
	}
	l.parts = l.parts[len(parts):]
	return parts
}

// Write stores the page that was read for Next. It reports false if the source has lost that piece, or replaced
// it with a tombstone. The task then needs a new Assembly.
func (l *LargeTask) Write(state *storage.GroupState, mark storage.Mark, page *wire.Salvage) (goesOn bool, err error) {
	all := l.parts
	parts := l.take(page)
	if len(parts) == 0 {
		return false, nil
	}
	b, unfinished := state.NewBatch(), storage.OneKey(l.Keys().Lo)
	if l.fold == nil {
		if holes := storage.Subtract(append(l.falseEnds(all), unfinished), state.Holes()); len(holes) > 0 {
			if err := state.MarkHole(holes...); err != nil {
				return false, err
			}
		}
		for _, derived := range storage.Subtract([]storage.KeyRange{l.Keys()}, []storage.KeyRange{unfinished, l.chunks(0, math.MaxUint64)}) {
			b.Mend(derived)
		}
		l.fold = new(ledger.NewRebuilder(l.env, l.task, state))
	}
	var facts []byte
	for _, p := range parts {
		chunk, keys := p.of.facts[p.from-p.of.from:p.to-p.of.from], l.chunks(p.from, p.to)
		if stays := p.of.source == OwnStore && p.from == p.of.from && p.to == p.of.to && state.Whole(keys); !stays {
			b.Mend(keys)
			b.Put(keys.Lo, chunk)
		}
		facts = append(facts, chunk...)
	}
	if l.Done() {
		b.Mend(unfinished)
		b.Mend(l.chunks(parts[len(parts)-1].to, math.MaxUint64))
	}
	if err := l.fold.Add(facts, l.Done(), b); err != nil {
		return false, fmt.Errorf("mend task %q: %w", l.task.Name, err)
	}
	return true, state.Write(b, mark)
}

// falseEnds returns the keys that follow a new chunk and are not written yet. Outside a hole, they would tell
// a reader that the history ends there.
func (l *LargeTask) falseEnds(parts []part) (keys []storage.KeyRange) {
	for i, p := range parts[1:] {
		if parts[i].of.source != OwnStore && p.of.source != OwnStore {
			keys = append(keys, l.chunks(p.from, p.to))
		}
	}
	return keys
}
