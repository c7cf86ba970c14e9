# YA6: one message meets a Vercel limit, and the step finishes

Status: fixed. Found by a model tester.

A limit of three mails is met by one message of three calls. The step finishes without the fourth mail.

**Cause.** XK9's fix took a condition that the last message met by itself for the model's own choice.

**Fix.** One call of that message must meet it alone.

**Tests.** "a run that a limit stops does not finish the step, whatever it requires", in `vercel.test.ts`.
