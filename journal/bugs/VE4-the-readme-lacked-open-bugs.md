# VE4: the README lacked open bugs

Status: open until the README's list has been compared with this folder.

The project's journal admitted this, and a model that read it listed it. The README of 0.7.0 lacked eight open bugs, and four of those that it had were without a test.

Each open bug needs a line there, and an entry in `test/known`.
