# One query read two versions of a Delta table

**Found by.** A tester of the clients.

**How it showed.** On a user's own Spark, with our extension named before Delta Lake's, a query that read a table in an inner and in an outer join saw two
versions of it while another thread wrote. A transaction also did not learn what a join had read, so two racing inserts both committed, and left duplicates.

**Cause.** Delta pins one version for the query in a pre-CBO rule, and those run in the order of the extensions. Ours had hidden the scans in a block by
then, and each input was later pinned by itself. A block in a subquery hid them in either order, since Spark optimises subqueries first.

**Fix.** `RunOtherExtensionsFirst` runs the later extensions' pre-CBO rules before blocks are recognised. If another extension has such a rule, the joins
in a subquery are left to Spark.

**Test.** `OtherExtensionsTest`, with a rule that stands in for Delta's.

**Cost.** Beside Delta Lake, joins in scalar, `IN` and `EXISTS` subqueries do not run in the cube. Nothing changes on a gateway.
