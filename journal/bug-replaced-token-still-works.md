# A replaced token still worked on a call that had been opened before

**How it showed.** A client opened a call, waited until `add_user` had replaced its token, sent its query, and was answered. An analyst at the
limit of 64 sessions also opened more by asking for an error's details in new ones.

**Cause.** `AuthInterceptor` checked the token only when a call's headers came. It took `FetchErrorDetails` for a request that opens no
session, but Spark opens one for it.

**Fix.** The token is checked again when the request comes, and when the client ends its side of the call, which is when Spark begins to
work. `FetchErrorDetails` counts against the limit as other requests do.

**Test.** `test_tokens.py`, with the stock client's stubs.

**Cost.** Two more hashes of the token for each call.
