package backup

import (
	"fmt"
	"regexp"
)

const mayBeRounded = "may have been rounded to 15 digits by a spreadsheet; format the column as text and fill it in again, or else add --as-typed"

var (
	sixteenEndingInZero = regexp.MustCompile(`^[1-9]\d{14}0$`)
	longAndUnrounded    = regexp.MustCompile(`^[1-9]\d{14}\d*[1-9]\d*$`)
)

// RefuseRounded refuses the rows with an id of 16 digits that ends in 0, as one real id in ten does. So it lets
// those pass if another row's id in that column has a digit after the 15th, which a spreadsheet would have lost.
func RefuseRounded(rows []Row) {
	keptWhole := map[string]bool{}
	for _, row := range rows {
		if row.Effect == nil {
			continue
		}
		for field, text := range idsOf(row.Effect) {
			keptWhole[field] = keptWhole[field] || longAndUnrounded.MatchString(text)
		}
	}
	for i, row := range rows {
		if row.Err != nil {
			continue
		}
		for field, text := range idsOf(row.Effect) {
			if sixteenEndingInZero.MatchString(text) && !keptWhole[field] {
				rows[i].Err = fmt.Errorf("%s: %s %s", field, text, mayBeRounded)
			}
		}
	}
}
