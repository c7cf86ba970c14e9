package wire

// setsDeadline reports whether a command has a deadline, which a leader below MoneyLevel would ignore.
func setsDeadline(x *Command) bool { return x.GetOp().GetSetTask().GetDeadline() != nil }
