/**
 * Runs a batch of queries, which users call a night, inside the driver: {@link hypercube.spark.night.BatchCoordinator}.
 * It knows no gateway and no store. Its host supplies a {@link hypercube.spark.night.BatchEngine} that plans and runs one
 * query, and a {@link hypercube.spark.night.BatchFolder} that holds the results and the log.
 */
package hypercube.spark.night;
