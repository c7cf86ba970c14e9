# G6: Python kit passes a double charge

Status: open.

An independent tester (a model) found it in d979f05. The Python testing kit passes an agent that charges twice after a real kill.

The cause, as the tester read it there: its crash is an exception, on which a checkpoint is saved. No fix has been tried yet.

Test: `test/known/run.py G6`.
