# Giving up an old manifest broke a live table's statements

**Found by** an independent tester, who read what the store assumes of Spark, Iceberg and Parquet.

**How it showed.** After `given up` replaced an expired manifest of `0206446c`, `DELETE`, `since` and `_version` failed on the table that it had loaded.

**Cause.** That build's files record only their load, whose version was looked up in the manifests.

**Fix.** A load that no manifest has belongs to the version that was given up. If several were, it cannot be told which, and the error says so and names the ways out.

**Test.** `LostManifestTest.aLoadKeepsTheNumberOfTheOneVersionThatWasGivenUp`.

**Cost.** None measured.
