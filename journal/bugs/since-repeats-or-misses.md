# `since` repeated old rings after a reload, and missed those that an update made

**Found by.** A review of the limits in our documents.

**How it showed.** After `load accounts=...`, every old ring with an account came again, with a warning. After `UPDATE accounts SET risk = 90`, a hunt for `risk > 80` reported nothing for that account's old transfers, on that night or any other.

**Cause.** A tuple was new only if one of its rows had a later `_version`. A reload gives every row one, and an update gives none.

**Fix.** [Such tables are compared with version V](../decisions/since.md#updates-and-reloads). A snapshot records the last version that assigned to each column, so a query that tests no such column runs as before. It also records the version that replaced the table.

**Test.** `SinceChangedTablesTest`, and the histories with updates in `SinceFuzzTest`. The latter also found that a projection which changes nothing passed for a second use of the step below it, so that a night's stage read itself.

**Cost.** Two whole queries beside the usual branches, one of them over the older snapshot, which the layout may lack. That was not timed. If V has expired the query fails, where it used to repeat or miss alerts.

## What a new tester found

| Find | Cause | Fix |
|---|---|---|
| **An appended transfer was missed** once a `DELETE` had taken the last row of V, or after a reload | We had guessed a replacement from the rows' versions, and compared all of that table's rows. A deleted tuple then cancelled the appended one | The snapshot names the version that replaced it, and later rows are new |
| **A reloaded table's new row was missed** if its selected values were those of an old one, and an update repeated the alerts that show an updated column | Tuples were compared by their selected values | `RowDigests` has them carry their rows' digests |
| A test of an updated column in a `HAVING`, or above a `DISTINCT`, `UNION` or sort, was not seen | Only the steps that make the tuples were searched | The tested columns are handed down from the top |
| `since` inside `--since` was refused after an update | The outer one met the table as of V | It takes the inner one's tuples as new |
| A column that is selected twice gave an internal error, also before this fix | Spark could not resolve the union of the branches | They have each column once |
