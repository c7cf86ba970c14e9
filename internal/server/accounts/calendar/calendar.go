// Package calendar finds the period of an account in which a moment lies.
package calendar

import (
	"strings"
	"sync"
	"time"
	_ "time/tzdata" // A container may have no zones of its own.

	v1 "intentledger/api/intentledger/v1"
)

var zones sync.Map // Of *time.Location, by name.

func zone(name string) (*time.Location, error) {
	if known, ok := zones.Load(name); ok {
		return known.(*time.Location), nil
	}
	loaded, err := time.LoadLocation(name)
	if err != nil {
		return time.UTC, err
	}
	zones.Store(strings.Clone(name), loaded)
	return loaded, nil
}

// KnowsZone is false for a name that could mean something else on another node.
func KnowsZone(name string) bool {
	_, err := zone(name)
	return err == nil && name != "Local" && name >= "A" && name < "a" // A system's own, such as localtime, are in lower case.
}

// Period returns Unix times. Both are 0 for an account with no periods.
func Period(settings *v1.SetAccountRequest, unixMs int64) (startMs, endMs int64) {
	if settings.Period == v1.Period_PERIOD_UNSPECIFIED {
		return 0, 0
	}
	where, _ := zone(settings.TimeZone) // SetAccount has checked it.
	moment := time.UnixMilli(unixMs).In(where)
	year, month, day := moment.Date()
	switch settings.Period {
	case v1.Period_PERIOD_MONTH:
		return startOfDay(year, month, 1, where), startOfDay(year, month+1, 1, where)
	case v1.Period_PERIOD_WEEK:
		day -= (int(moment.Weekday()) + 6) % 7
		return startOfDay(year, month, day, where), startOfDay(year, month, day+7, where)
	}
	return startOfDay(year, month, day, where), startOfDay(year, month, day+1, where)
}

// startOfDay is 01:00 where the clocks skip midnight, as in Santiago.
func startOfDay(year int, month time.Month, day int, where *time.Location) int64 {
	midnight := time.Date(year, month, day, 0, 0, 0, 0, where)
	if midnight.Hour() > 12 {
		_, midnight = midnight.ZoneBounds()
	}
	return midnight.UnixMilli()
}

// InWords is like "by month in Europe/Lisbon".
func InWords(settings *v1.SetAccountRequest) string {
	if settings.Period == v1.Period_PERIOD_UNSPECIFIED {
		return "for all time"
	}
	return "by " + strings.ToLower(strings.TrimPrefix(settings.Period.String(), "PERIOD_")) + " in " + settings.TimeZone
}
