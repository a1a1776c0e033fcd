# Padding kept a request out of the audit log

**Found by.** A developer or a second reader, while nearby bugs were being fixed. Which of them was not recorded.

**How it showed.** An analyst defined a view behind a comment of 65,536 characters, and queried it. The log had the comment and `FROM padded`.

**Cause.** A request was cut after 65,536 characters, and ran all the same. The line for a query's start, on the other hand, had no bound at all,
and nor had an error's message.

**Fix.** No text in a line is longer than that, and a long request or query goes on in further lines. An analyst's request that cannot be
logged whole is refused: one of more than 2^25 characters, or a long one after 2^30 characters of them within the hour. An operator is never
refused, since a night must not fail for the length of its analysts' files, and those are always logged whole.

Dropping comments and spaces would not do, since a string or a list of values pads as well. Refusing all that needs more than one line would
refuse a long `IN` list, which is an ordinary query.

**Test.** `test_padding_hides_no_definition` and `test_a_request_that_is_too_long_to_log_is_refused`, in `test_audit.py`, and `AuditLogTest`.

**Cost.** The log has a new status, `continued`, and a reader must join such lines to the one before. Long requests take their full room in it.
