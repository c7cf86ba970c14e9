# Q10: the proxy cancels an amended charge by the amount in its result

Status: fixed.

A tester (a model) found it in 4eab22e. A charge of 300 was refunded by 50, and its cancel then refunded `{result.cents}`, 300 more.

The proxy knew an amount only by the placeholders of `amount` and `charged`. It now also looks at what the cancel would pass. A value with the first amount's digits, in any
unit, or any number from the result, is taken for the amount, unless `amends` names the effect by it.

Test: "nor one by the amount in the result" in `test/mcp/changes_test.go`. A cancel that passes some other number from the result now waits for a person once the total has changed.
