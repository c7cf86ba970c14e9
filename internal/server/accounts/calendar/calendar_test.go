package calendar

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

func TestPeriodsFollowEachOtherWithNoGap(t *testing.T) {
	// These skip midnight, repeat it, change by half an hour, or are 45 minutes off the hour.
	for _, name := range []string{"UTC", "America/Santiago", "America/Havana", "Atlantic/Azores", "Asia/Beirut", "Australia/Lord_Howe", "Asia/Kathmandu"} {
		where, _ := zone(name)
		for period := v1.Period_PERIOD_DAY; period <= v1.Period_PERIOD_MONTH; period++ {
			var lastStart, lastEnd int64
			for at := time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC); at.Year() == 2026; at = at.Add(15 * time.Minute) {
				settings := &v1.SetAccountRequest{Period: period, TimeZone: name}
				number := NumberAt(settings, at.UnixMilli())
				start, end := Start(settings, number), Start(settings, number+1)
				first := time.UnixMilli(start).In(where)
				follows := lastEnd == 0 || start == lastStart || start == lastEnd && start == at.UnixMilli()
				rightDay := []bool{first.Day() == at.In(where).Day(), first.Weekday() == time.Monday, first.Day() == 1}[period-1]
				if !follows || !rightDay || at.UnixMilli() >= end {
					t.Fatalf("%v: the %v runs from %v to %v", at.In(where), period, first, time.UnixMilli(end).In(where))
				}
				lastStart, lastEnd = start, end
			}
		}
	}
}
