# A revoked user's sessions counted against a new user of that name

**Found by.** Two of the gateway's tests, which happened to give their users one name.

**How it showed.** An analyst who had 64 sessions was revoked and added again. The new token was refused its first session with `LIMIT_REACHED`, until the old
ones timed out. Whoever had stolen a token could thus lock its owner out even after it was replaced.

**Cause.** Sessions were counted by their user's name.

**Fix.** Those that are open when a token opens its first session are not counted against it.

**Test.** `test_a_revoked_users_sessions_do_not_count_against_the_next_of_that_name`, in `test_tokens.py`.

**Cost.** Each new token may add 64 sessions to those that are waiting to time out.
