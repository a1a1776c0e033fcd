# A request went on if its token was replaced before its query began

**Found by.** A developer who tried to get round the gateway's guards.

**How it showed.** A script waited while its user's token was replaced, and then read a table, or added a user. A query in a long analysis did the same.

**Cause.** A query was stopped if the gateway had learnt of its user's token after the query began, and a plain query begins only after
its analysis. A procedure that is no query looked only at the user's name.

**Fix.** A request's threads know the hash of the token that it came with (`RequestToken`). That must still be the user's when a
procedure is called, when a query is admitted, and for as long as it runs. No times are compared.

**Test.** `test_a_replaced_token_starts_nothing_in_a_request_that_is_under_way`, in `test_tokens.py`.

**Cost.** One more hash for each request.
