package org.apache.spark.deploy.master.hypercube

/**
 * A standby gateway's question to a [[SteadyMaster]]. The answer is true if that master leads, and knows the asker's
 * application but not the other.
 */
final case class HasDropped(application: String, asker: String)
