# L5: a close that cancels skips a capture

Status: fixed.

An independent tester (a model) found it with a capture whose hold had ended. It is the same bug as [H8](H8-cancelling-close-skips-an-amendment.md).
