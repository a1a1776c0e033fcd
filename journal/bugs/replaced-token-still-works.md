# A replaced token still worked on a call that had been opened before

**Found by.** The audit of `167f65e`.

**How it showed.** A client opened a call, waited until `add_user` had replaced its token, sent its query, and was answered. An analyst at the
limit of 64 sessions also opened more by asking for an error's details in new ones.

**Cause.** `AuthInterceptor` checked the token only when a call's headers came. It took `FetchErrorDetails` for a request that opens no
session, but Spark opens one for it.

**Fix.** The token is checked again when the request comes, and when the client ends its side of the call, which is when Spark begins to
work. `FetchErrorDetails` counts against the limit as other requests do.

**Test.** `test_tokens.py`, with the stock client's stubs.

**A second reader** found three more. A query that had begun ran on after its token was replaced, and is now stopped as a revoked user's is. Of 128
requests that came together, 66 opened a session, so counting and opening are now one step. A session that was released under an open call was
opened again by Spark, as nobody's and past the limit, so it is now opened when Spark begins to work too. The tests are in `test_tokens.py` and `test_analyst.py`.

**Cost.** Two more hashes of the token for each call.
Replacing a token stops the user's queries, so an operator should not replace a scheduler's during a night.
