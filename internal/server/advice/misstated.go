package advice

// Misstated is the headline for a call whose amount, currency or key does not fit its sale. why may hold users' text.
func Misstated(why string) string { return "Not done: " + asData(why) }
