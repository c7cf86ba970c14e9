package shard

import (
	"slices"

	"intentledger/internal/server/feed"
	"intentledger/internal/server/wire"
)

// A period that began before a switch is added up from the archives too. Those are divided as the old cluster was, so no
// partition may read its tasks while others read batches. Such a survey first sounds out the feeds, the newest era first.

// surveyParts has one for each place that a survey's cursor may have.
func surveyParts(eras []feed.Era) (parts []feed.Part) {
	for _, era := range slices.Backward(eras) {
		parts = append(parts, era.Parts...)
	}
	return parts
}

func newPlaces(era feed.Era) (places []*wire.FeedPlace) {
	for range era.Parts {
		places = append(places, &wire.FeedPlace{})
	}
	return places
}

// soundFurther acts once every feed has answered. If any leaves a gap in the period, each partition does as it would with no switch.
func soundFurther(cursor *wire.FeedCursor, eras []feed.Era) {
	if slices.ContainsFunc(cursor.Places, func(p *wire.FeedPlace) bool { return p.Run == 0 }) {
		return
	}
	oldest, places := len(eras)-1, cursor.Places
	for ; len(places) > len(eras[oldest].Parts); oldest-- {
		places = places[len(eras[oldest].Parts):]
	}
	reachesBack := slices.ContainsFunc(places, (*wire.FeedPlace).GetAtOpening)
	switch hasGap := slices.ContainsFunc(places, func(p *wire.FeedPlace) bool { return p.Replay != nil }); {
	case hasGap, reachesBack && oldest == 0:
		cursor.Places, cursor.Sounding = newPlaces(eras[len(eras)-1]), false
	case reachesBack:
		cursor.Places = append(cursor.Places, newPlaces(eras[oldest-1])...)
	default:
		cursor.Sounding = false
	}
}
