package hypercube.gateway.night;

import hypercube.gateway.result.ParquetResult;
import hypercube.spark.night.BatchFolder;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.fs.Path;

/** A batch's folder, as the gateway publishes to it. */
interface ResultFolder extends BatchFolder {
    /** @param runId that of the run whose result this is to be */
    ResultDraft draft(String name, String runId) throws IOException;

    /** A result in the making. Closing it removes whatever has not been handed to {@link #publish}. */
    interface ResultDraft extends AutoCloseable {
        /** Where the tasks write. */
        Path scratch();

        /** The result's URL, if it has one. */
        Optional<String> url();

        CompletableFuture<?> publish(ParquetResult result, String report) throws IOException, InterruptedException;

        @Override
        void close();
    }
}
