# X202: events name an old first key by its id

Status: open. No fix has been tried.

A model tester found it in a roll from 0.7.0. After a restore under new certificates, events that named `first-92854a07` say `key 92854a07`.

It has no test yet.
