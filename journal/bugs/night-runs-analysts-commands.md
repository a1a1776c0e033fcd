# An analyst's file in a night ran with the rights of the operator who started the night

**Found by.** The audit of `167f65e`.

**How it showed.** `SELECT TRANSFORM ... USING` in `ann/command.sql` ran. A link from `ann/link.sql` to `operator.token` put the token into
`night.json` and `night.html`, as part of a syntax error.

**Cause.** The gateway guarded SQL by the session's user, who was the operator. The command followed every link below the night's folder.

**Fix.** A secure gateway puts a night's queries through `StatementGuard` and `AnalysedPlanGuard`, whoever sends them. It knows them by
`explain_batch`, `check` with `expect`, and `run` with `analyst`. `BatchFolder` follows the links of the night's folder and its first-level
folders, and any other only to a `.sql` file inside them. It opens that file one name at a time, so a link that is put in after the check
is not followed either. A file that is refused fails alone, also under `--explain`.

**Test.** `test_a_nights_query_has_an_analysts_rights_whoever_sends_it` with the stock client, `BatchQueryTest`, and
`NightExplainTest.aBadQueryIsNamedAndTheOthersArePlanned`.

**A second reader** found that one analyst could stop the whole night with a folder that cannot be read, or with a file of 3 GiB. Each now fails alone.
`BatchQueryTest` has both, but skips the first for a user who can read every folder.

**Cost.** On a secure cluster, a night's file can use only the SQL that an analyst can. On any cluster, a deeper link to a folder, or to a file
outside the night, is now a failed query.
A night's file may have 16 MiB at most.
