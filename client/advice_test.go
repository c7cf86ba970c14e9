package client

import (
	"cmp"
	"errors"
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
)

type adviceCase struct {
	Name, Error, Message, Declined, Text       string
	Claims, Standing, Made, Cancelled, Missing []goldenClaim
}

func claimsOf(records []goldenClaim) (claims []*Claim) {
	for _, record := range records {
		claims = append(claims, record.claim())
	}
	return claims
}

func (c adviceCase) err() error {
	reason := cmp.Or(map[string]string{"parked": "unresolved", "task_closed": "closed"}[c.Error], c.Error)
	var err error = &Error{
		Reason: v1.Reason(v1.Reason_value["REASON_"+strings.ToUpper(reason)]), Message: c.Message,
		Claims: claimsOf(c.Claims), Standing: claimsOf(c.Standing),
		also: map[string]error{"parked": ErrParked, "differs": ErrDiffers}[c.Error],
	}
	switch {
	case c.Declined != "":
		err = (&sending{callErr: (&declined{errors.New(c.Declined)}).reason()}).failure(nil)
	case c.Error == "not_performed":
		err = (&sending{callErr: errors.New("https://key@hotel")}).failure(nil)
	case c.Missing != nil:
		err = &unmetRequirement{intent: c.Missing[0].claim().Intent}
	case c.Made != nil:
		err = &NotSwapped{Made: c.Made[0].claim(), Err: err}
	}
	if c.Cancelled != nil {
		err = &NotReplaced{Cancelled: c.Cancelled[0].claim(), Err: err}
	}
	return err
}

func TestAdviceHasTheWordsOfEverySDK(t *testing.T) {
	for _, c := range goldenCases[adviceCase](t, "advice.json") {
		if got := Advice(c.err()); got != c.Text {
			t.Errorf("%s: got\n%s\nwant\n%s", c.Name, got, c.Text)
		}
	}
}
