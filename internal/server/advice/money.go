package advice

import (
	"strconv"
	"strings"

	v1 "intentledger/api/intentledger/v1"
)

// Misstated is the headline for a call whose amount, currency or key does not fit its sale. why may hold users' text.
func Misstated(why string) string { return "Not done: " + asData(why) }

// appendAmounts keeps a model from taking a hold for a payment, or what is left after a refund for the refund.
func appendAmounts(line []byte, c *v1.Claim) []byte {
	part := c.GetPart()
	switch purpose := part.GetPurpose(); {
	case purpose >= v1.Purpose_PURPOSE_HOLD:
		line = append(append(line, ", "...), strings.ToLower(strings.TrimPrefix(purpose.String(), "PURPOSE_"))...)
		line = appendData(strconv.AppendInt(append(line, " of "...), part.Amount, 10), " with key ", part.Key)
		line = strconv.AppendInt(append(line, ", leaving paid "...), part.Paid, 10)
		line = strconv.AppendInt(append(line, " and held "...), part.Held, 10)
	case c.Amount != 0:
		line = strconv.AppendInt(append(line, ", amount "...), c.Amount, 10)
	}
	return appendData(line, " in ", part.GetCurrency())
}
