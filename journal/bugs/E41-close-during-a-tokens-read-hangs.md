# E41: a close during a token's read hangs

Status: fixed.

A tester (a model) found it in 0.4.0. If a signal handler closed the client just as `grant.token` was first read, the tool waited for ever for a loop that had ended.

The wait of [E31](E31-signal-in-a-tokens-read-hangs-the-client.md)'s fix looks every 2 s whether the loop is closed.

Test: `test_a_close_anywhere_in_the_read_of_a_token_ends_the_call`.
