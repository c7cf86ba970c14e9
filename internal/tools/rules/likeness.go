package rules

import (
	"math/big"
	"regexp"
	"slices"
	"strings"
	"time"

	"intentledger/internal/tools/jsondoc"
)

// Asked is a call's request, as far as a record could show it.
type Asked struct {
	Values   jsondoc.Object // By their names in the request.
	Searched []string       // The names of those that its search goes by. Any record that is found has them.
	Owners   []string       // Of those that say whom or what it is for, as its subject does.
	Task     []string       // Of those that name its task.

	answered any // The call's own answer, if it had one. It shows which values the provider rewrites.
}

// likeness is what a record shows of a request. Both may hold.
type likeness struct {
	shows   bool // It has values that another's record would not have.
	differs bool // It has another value under one of the request's names.
}

// A leaf is one value of a document. Its name is the words of its path, so guest_id, guest[id] and guest.id are one name.
type leaf struct {
	name []string
	text string
}

var word = regexp.MustCompile(`\p{Lu}?\p{Ll}+|\pL+`)

func wordsOf(path string) []string {
	words := word.FindAllString(path, -1)
	for i := range words {
		words[i] = strings.ToLower(words[i])
	}
	return words
}

// leavesOf leaves out the order of lists, which providers sort and add to.
func leavesOf(doc any, name []string) (all []leaf) {
	switch doc := doc.(type) {
	case jsondoc.Readings:
		return leavesOf([]any(doc), name)
	case jsondoc.Object:
		for field, value := range doc {
			all = append(all, leavesOf(value, slices.Concat(name, wordsOf(field)))...)
		}
	case []any:
		for _, item := range doc {
			all = append(all, leavesOf(item, name)...)
		}
	default:
		if text := jsondoc.Scalar(doc); text != "" {
			all = []leaf{{name, text}}
		}
	}
	return all
}

func (l leaf) isAmong(paths []string) bool {
	return slices.ContainsFunc(paths, func(path string) bool { return slices.Equal(wordsOf(path), l.name) })
}

// maxComparisons bounds the work for one record. A larger one is left to a person.
const maxComparisons = 1 << 20

// compare sets a record against the request. With isWrapped, the record is somewhere inside a search's whole answer.
func (a Asked) compare(record any, isWrapped bool) (found likeness) {
	shown, answered := leavesOf(record, nil), leavesOf(a.answered, nil)
	wanted := leavesOf(a.Values, nil)
	if len(wanted)*(len(shown)+len(answered)) > maxComparisons {
		return likeness{shows: true, differs: true}
	}
	hasTask, hasOwners, hasAll, hasText := false, true, true, false
	for _, asked := range wanted {
		found.differs = found.differs || asked.isGainsaidIn(shown, isWrapped) && !asked.isGainsaidIn(answered, true)
		if asked.isAmong(a.Searched) {
			continue
		}
		isShown, isOwner := slices.ContainsFunc(shown, asked.isShownBy), asked.isAmong(a.Owners)
		isNeeded := isOwner || slices.ContainsFunc(asked.name, func(word string) bool { return slices.Contains(partyWords, word) })
		hasTask = hasTask || isShown && asked.isAmong(a.Task)
		hasOwners, hasAll = hasOwners && (isShown || !isNeeded), hasAll && isShown
		hasText = hasText || isShown && (isOwner || !isCommonplace(asked.text))
	}
	found.shows = hasTask || hasOwners && (hasAll || hasText)
	return found
}

// isGainsaidIn reports that some leaves have this one's name, and that none of them may be its value.
func (l leaf) isGainsaidIn(shown []leaf, isWrapped bool) bool {
	namesakes := l.namesakesIn(shown, isWrapped)
	return len(namesakes) > 0 && !slices.ContainsFunc(namesakes, func(theirs leaf) bool { return !differ(l.text, theirs.text) })
}

// namesakesIn also takes a name without its first word, since an API may want {"visit": {"note": ...}} and show {"note": ...}.
func (l leaf) namesakesIn(shown []leaf, isWrapped bool) []leaf {
	return slices.DeleteFunc(slices.Clone(shown), func(theirs leaf) bool {
		if extra := len(theirs.name) - len(l.name); isWrapped && extra > 0 && len(l.name) > 0 {
			theirs.name = theirs.name[extra:]
		}
		isUnwrapped := len(l.name) > 1 && slices.Equal(l.name[1:], theirs.name) && !slices.Contains(vagueWords, l.name[len(l.name)-1])
		return !slices.Equal(l.name, theirs.name) && !isUnwrapped
	})
}

// partyWords are in the names of values that say whom a call is for. A record that lacks one may be another's.
var partyWords = []string{"id", "email", "phone", "guest", "customer", "client", "user", "owner", "account", "member", "patient", "recipient", "for"}

// vagueWords end the names of unrelated fields, as in guest_id and id.
var vagueWords = []string{"id", "name", "type", "status", "url"}

// isShownBy takes a text under any name. A number, a flag or a time could be anything's, so it needs a like name.
func (l leaf) isShownBy(theirs leaf) bool {
	isShared := func(word string) bool {
		return slices.Contains(theirs.name, word) && !slices.Contains(vagueWords, word)
	}
	return isSameValue(l.text, theirs.text) && (!isCommonplace(l.text) || slices.Equal(l.name, theirs.name) || slices.ContainsFunc(l.name, isShared))
}

func isCommonplace(text string) bool {
	_, _, isTime := parseAnyTime(text)
	return isTime || asNumber(text) != nil
}

// asNumber takes a flag for 0 or 1.
func asNumber(text string) *big.Rat {
	if flag, isFlag := map[string]int64{"false": 0, "true": 1}[strings.ToLower(text)]; isFlag {
		return big.NewRat(flag, 1)
	}
	if !plainNumber.MatchString(strings.TrimPrefix(text, "-")) {
		return nil
	}
	number, _ := new(big.Rat).SetString(text)
	return number
}

func parseAnyTime(text string) (_ time.Time, hasZone, ok bool) {
	if len(text) < len(time.DateOnly) || text[4] != '-' {
		return time.Time{}, false, false
	}
	for _, clock := range []string{"T15:04:05", "T15:04", ""} { // A fraction may follow the seconds.
		for _, zone := range []string{"", "Z07:00", "Z0700"} {
			if t, err := time.Parse(time.DateOnly+clock+zone, strings.Replace(text, " ", "T", 1)); err == nil {
				return t, zone != "", true
			}
		}
	}
	return time.Time{}, false, false
}

// isSameValue allows for how providers respell texts, numbers and times.
func isSameValue(a, b string) bool {
	if x, y := asNumber(a), asNumber(b); x != nil && y != nil {
		return x.Cmp(y) == 0
	}
	x, xHasZone, xIsTime := parseAnyTime(a)
	if y, yHasZone, yIsTime := parseAnyTime(b); xIsTime && yIsTime {
		return x.Equal(y) || xHasZone != yHasZone && x.Format(time.DateTime) == y.Format(time.DateTime)
	}
	return strings.EqualFold(strings.Join(strings.Fields(a), " "), strings.Join(strings.Fields(b), " "))
}

// differ is false for two times that may be one, if only one of them has a zone.
func differ(a, b string) bool {
	x, xHasZone, xIsTime := parseAnyTime(a)
	if y, yHasZone, yIsTime := parseAnyTime(b); xIsTime && yIsTime && xHasZone != yHasZone {
		return x.Sub(y).Abs() > 24*time.Hour
	}
	return !isSameValue(a, b)
}
