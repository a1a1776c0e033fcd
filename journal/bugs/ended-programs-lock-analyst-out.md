# Programs that had ended locked their analyst out for an hour

**Found by.** An independent tester of the clients.

**How it showed.** The 65th run of the manual's pandas example got `LIMIT_REACHED ... Stop one`, which nothing could do. The command line then said that no gateway answers.

**Cause.** SQLAlchemy's pool, dbt and most PySpark programs end without releasing their session. The gateway counted it until Spark's time-out of an hour.

**Fix.** At the limit, the gateway ends the analyst's longest silent session that has no connection and no running operation (`DesertedSessions`). The command line passes `LIMIT_REACHED` on.

**Test.** `test_tokens.py`, `test_the_sessions_of_ended_programs_make_room_for_new_ones`.

**Cost.** At the limit, a live client whose connection is down at that moment can lose its session. It then gets Spark's `SESSION_CLOSED`.
