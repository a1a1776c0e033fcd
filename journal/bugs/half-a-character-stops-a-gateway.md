# One long query with emoji made a gateway refuse every query until it was restarted

**Found by.** A developer or a second reader, while nearby bugs were being fixed. Which of them was not recorded.

**How it showed.** An analyst sent `SELECT 1` with a comment of 40,000 emoji. That query and every later one failed with "The audit log cannot be
written: Input length = 1. Try another gateway."

**Cause.** The request's text was cut between the two halves of a character. The log's `Writer` could not encode the half that was left, and kept
it in its buffer, so that each later line failed too.

**Fix.** `AuditLog` turns each line into bytes by itself, with `?` for such a half, and keeps nothing between lines.

**Test.** `AuditLogTest.halfOfACharacterSpoilsNeitherItsLineNorTheNext`.

**Cost.** None.
