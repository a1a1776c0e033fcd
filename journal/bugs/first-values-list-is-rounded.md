# A session's first `VALUES` list was rounded

**How it showed.** On a site's own Spark, `SELECT min(x) FROM VALUES 1.4, 2::DECIMAL(38) AS v(x)` gave 1 as a session's first statement, and 1.4 as any later one.

**Cause.** Spark's parser computes a `VALUES` list unless a setting says otherwise. Our settings were added by a rule of the analyser, which first runs after that.

**Fix.** `SettingsFirstParser` adds them before it hands the text on. It wraps the session's parser only where the Spark was started without them, so gateways have none.
Setting them on the context when the extension is applied would miss `withExtensions`, which comes before there is a context. A dynamic proxy would wrap the parser's checked exceptions.
We had feared that Iceberg needs its parser outermost, but it looks through wrappers.

**Test.** `TextAndDecimalsTest.norIsTheListInASessionsFirstStatement`.
