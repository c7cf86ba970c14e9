# X2: the console's "Keep it" swallows a cancellation

Status: fixed.

An independent tester (a model) found it. While the dialog for many FOUND rooms was open, retries began to cancel some. The KEPT then meant "it cannot be undone", and the
worker's CANCELLED was dropped. Rooms that the hotel had cancelled stood, unlisted.

The cause and the fix are those of [H3](H3-late-kept-overrules-a-cancellation.md). Both dialogs now send the version that the page showed.

**Test.** "keeping a FOUND effect ... does not stop a cancellation" in `test/console/late.test.js`, for each dialog.
