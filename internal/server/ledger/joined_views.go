package ledger

import (
	"cmp"
	"slices"
	"strings"
)

// A joinedView is the last one that the present command has asked for. Each call of a turn or a group asks again.
type joinedView struct {
	text string // It shares the request's memory.
	end  offset // Of the history, at the time.
	view view
}

// joinViews reads views that are joined by commas. Its cost is linear in the text.
func (t rulebook) joinViews(text string) view {
	if last := t.env.joined; last.text == text && last.end == t.history.End() {
		return last.view
	}
	var views []view
	for one := range strings.SplitSeq(text, ",") {
		views = append(views, t.readView(one))
	}
	oldest := slices.MinFunc(views, func(a, b view) int { return cmp.Compare(a.position, b.position) })
	joined, has := view{position: oldest.position}, map[offset]bool{oldest.position: true}
	for _, v := range slices.Insert(views, 0, oldest) {
		for _, at := range append(v.known, v.position) {
			if !has[at] {
				joined.known, has[at] = append(joined.known, at), true
			}
		}
	}
	t.env.joined = joinedView{text, t.history.End(), t.shortened(joined)}
	return t.env.joined.view
}
