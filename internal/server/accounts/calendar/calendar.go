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

const secondsPerDay = 24 * 60 * 60

// NumberAt is for an account that has periods. They are numbered by their dates, so a number means the same whatever
// time zone data a node has. Period 0 begins with the year 1, on a Monday.
func NumberAt(settings *v1.SetAccountRequest, unixMs int64) int64 {
	where, _ := zone(settings.TimeZone) // SetAccount has checked it.
	year, month, day := time.UnixMilli(unixMs).In(where).Date()
	days := (time.Date(year, month, day, 0, 0, 0, 0, time.UTC).Unix() - time.Time{}.Unix()) / secondsPerDay
	switch settings.Period {
	case v1.Period_PERIOD_MONTH:
		return int64(12*(year-1) + int(month-time.January))
	case v1.Period_PERIOD_WEEK:
		return days / 7
	}
	return days
}

// Start is the Unix time at which the period of a number begins.
func Start(settings *v1.SetAccountRequest, number int64) int64 {
	where, _ := zone(settings.TimeZone)
	switch settings.Period {
	case v1.Period_PERIOD_MONTH:
		return startOfDay(1, time.January+time.Month(number), 1, where)
	case v1.Period_PERIOD_WEEK:
		number *= 7
	}
	return startOfDay(1, time.January, 1+int(number), where)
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
