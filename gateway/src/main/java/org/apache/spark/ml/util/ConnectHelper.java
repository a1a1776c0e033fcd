package org.apache.spark.ml.util;

import org.apache.spark.sql.SparkSession;

/**
 * Stands in for the one class of Spark's machine learning that Connect needs in order to close a session. The real one
 * comes with many libraries, and with only some of them on the class path ordinary queries fail.
 */
public final class ConnectHelper {
    public ConnectHelper(SparkSession session) {}
}
