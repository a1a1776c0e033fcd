# Expiry made old alerts new

**Found by.** An independent tester.

**How it showed.** After `expire_nights(keep => 3)`, a weekly hunt raised all its old alerts, and so did the oldest kept night when it was resumed.

**Cause.** Expiry kept two results only of the queries in recent nights, and `result_changes` took an expired predecessor for a first night.

**Fix.** Expiry asks `ResultSeries`, as readers do. It keeps what each recent night is compared with, and every query's two latest results. What expires is recorded in the next kept night's `_expired.json`, and a comparison that needs it fails.

**Test.** `ResultsTest.expiryMakesNoAlertNew` and `expiryKeepsWhatTheNextComparisonNeeds`, which used to expect a retired query's only night to go.

**Cost.** One more night stays, and a query that no longer runs keeps its last two nights whole until they are dropped. Nights that an earlier build has expired left no record.
