package ledger

import (
	"slices"
)

// A success is an effect that the caller obtained or kept, and that is still sound.
type success struct {
	named, effect *claim // The effect is the named one, or its latest amendment.
	kept          bool
	earlier       map[offset]bool // The effect's parts, if it is newer than the named one.
}

func (t rulebook) successOf(named *claim, kept bool) *success {
	s := &success{named: named, effect: t.heir(named), kept: kept}
	if named.at < s.effect.at {
		s.earlier = map[offset]bool{}
		for _, part := range t.partsOf(s.effect) {
			s.earlier[part.at] = true
		}
	}
	return s
}

// successes are indexed, so that each failure of a long loop meets only those that could make it good.
type successes struct {
	ofKind   map[uint64][]*success
	ofTopic  map[topic][]*success
	ofToken  map[token][]*success  // By the named claim's and the effect's.
	ofEffect map[offset][]*success // By the effect.
}

func (all *successes) add(s *success) {
	if all.ofKind == nil {
		*all = successes{map[uint64][]*success{}, map[topic][]*success{}, map[token][]*success{}, map[offset][]*success{}}
	}
	about := topicOf(new(s.effect.heldSlot()))
	all.ofKind[about.kind], all.ofTopic[about] = append(all.ofKind[about.kind], s), append(all.ofTopic[about], s)
	all.ofEffect[s.effect.at] = append(all.ofEffect[s.effect.at], s)
	for _, name := range slices.Compact([]token{s.named.token, s.effect.token}) {
		all.ofToken[name] = append(all.ofToken[name], s)
	}
}

// concerning returns lists of those that may overlap a slot, that are of an effect, or that have one of some tokens. One may come twice.
func (all *successes) concerning(wanted *slot, effect offset, tokens map[token]bool) [][]*success {
	about := topicOf(wanted)
	lists := [][]*success{all.ofEffect[effect], all.ofKind[about.kind]}
	if about.subject != noSubject {
		lists = append(lists[:1], all.ofTopic[about], all.ofTopic[topic{about.kind, noSubject}])
	}
	for name := range tokens {
		lists = append(lists, all.ofToken[name])
	}
	return lists
}

func (all *successes) keep(effect *claim) bool {
	return slices.ContainsFunc(all.ofEffect[effect.at], func(s *success) bool { return s.kept })
}
