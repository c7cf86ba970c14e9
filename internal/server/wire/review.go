package wire

import "cmp"

// Task names the one task that the command concerns. It is empty for a list of waiting claims.
func (x *Review) Task() string {
	return cmp.Or(x.GetClose().GetTask(), x.GetUpkeep(), x.GetImport().GetTask(), x.GetFence().GetAttempt().GetTask(),
		x.GetDescribe().GetTask(), x.GetHistory().GetTask())
}

// ForReview wraps a command of the Review service.
func ForReview(namespace string, r *Review) *Command {
	return &Command{Namespace: namespace, Kind: &Command_Review{Review: r}}
}
