package tally

// AccountCounts are what leaders count of the limits and slots that tasks share. They only grow.
type AccountCounts struct {
	Waits Histogram // Of claims, for their accounts' answers.
	Mails [len(MailOutcomes)]uint64
	// Overruns are the times that something which nobody could refuse took a limit past its end, or took another task's slot.
	Overruns uint64
}

// What can become of a partition's statements to another's accounts.
const (
	MailTaken = iota
	MailLate
	MailFailed
)

// MailOutcomes are their names.
var MailOutcomes = [...]string{MailTaken: "taken", MailLate: "late", MailFailed: "failed"}

func (c *AccountCounts) add(other *AccountCounts) {
	c.Waits.add(&other.Waits)
	addEach(c.Mails[:], other.Mails[:])
	c.Overruns += other.Overruns
}
