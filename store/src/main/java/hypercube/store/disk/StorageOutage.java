package hypercube.store.disk;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.hadoop.hdfs.BlockMissingException;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.ipc.RetriableException;
import org.apache.hadoop.ipc.StandbyException;

/** Tells whether HDFS has failed because too few of its nodes answer, and not because of the file that was asked for. */
public final class StorageOutage {
    /** What a NameNode answers while it cannot serve. It gives a plain IOException if it finds no DataNode for a block. */
    private static final Set<String> PASSING_REFUSALS = Set.of(
            StandbyException.class.getName(),
            RetriableException.class.getName(),
            IOException.class.getName(),
            "org.apache.hadoop.hdfs.server.namenode.SafeModeException",
            "org.apache.hadoop.hdfs.server.namenode.NotReplicatedYetException");

    /** The calls to a NameNode and the pipeline to the DataNodes. Their failures have no type of their own. */
    private static final Set<String> CONNECTIONS =
            Set.of("org.apache.hadoop.ipc.Client", "org.apache.hadoop.hdfs.DataStreamer");

    private StorageOutage() {}

    public static boolean hasCaused(Throwable failure) {
        List<Throwable> causes = ExceptionUtils.getThrowableList(failure);
        return causes.stream()
                .filter(RemoteException.class::isInstance)
                .findFirst()
                .map(refusal -> PASSING_REFUSALS.contains(((RemoteException) refusal).getClassName()))
                .orElseGet(() -> causes.stream().anyMatch(StorageOutage::isUnanswered));
    }

    private static boolean isUnanswered(Throwable cause) {
        return cause instanceof BlockMissingException
                || cause instanceof IOException
                        && Stream.of(cause.getStackTrace())
                                .anyMatch(frame -> CONNECTIONS.contains(frame.getClassName()));
    }
}
