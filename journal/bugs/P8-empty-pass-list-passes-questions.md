# P8: an empty `pass` list still passes questions

Status: fixed.

An independent tester (a model) found it in d979f05. With `"pass": []` the upstream was still offered sampling and elicitation.

The loader left an empty list nil, which stands for the default. An empty list of names is now kept. An empty list of matchers still means none was given.

Test: `TestAnEmptyPassListPassesNothing`. It costs nothing.
