# F214: books example stops at a nul

Status: fixed.

An independent tester (a model) found it in b9761348. One task's name stopped `books.py` for good.

**Cause.** PostgreSQL's text holds no NUL. **Fix.** It is stored as U+2400.

**Test.** `test_the_tables_stay_exact_through_kills_and_a_restore`.
