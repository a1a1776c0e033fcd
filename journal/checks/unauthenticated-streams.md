# Does Spark serve added files to a peer that has not logged in?

A reader suspected that a secure cluster's driver serves its added jars, files and classes to anybody. Spark's TLS proves only the server, and in Spark 4.1.3 the login guards calls but not requests for streams.

It is no bug in this build. Spark 4.1.4 refuses such a request on every connection that has not logged in, and the cluster's transport is that version's.
`PeerEndpointTest.aDriverServesItsFilesOnlyToAPeerThatHasLoggedIn` shows it with `spark.authenticate` and without TLS, and fails if `spark-network-common` 4.1.3 comes first on its class path.

Nothing was changed, so there is no cost. A site's own Spark 4.1.3 has the flaw, and so has any cluster that was built on that version.
