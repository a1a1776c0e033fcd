# A query on standard input was altered if it was not UTF-8

**Found by.** A tester of the clients.

**How it showed.** A condition on 'Müller' in Latin-1 counted no row, with exit code 0. The same bytes in a file were refused.

**Cause.** `query -` replaced the bytes that it could not decode.

**Fix.** Standard input is read as a file is.

**Test.** `SqlArgumentTest`.

**Cost.** None.
