package hypercube.gateway.result;

import com.google.common.base.Suppliers;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.GatewayFiles;
import hypercube.gateway.GatewaySetting;
import hypercube.store.disk.LocationParser;
import java.io.File;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.commons.lang3.function.Failable;
import org.apache.hadoop.fs.FileUtil;
import org.apache.hadoop.fs.FsStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.security.AccessControlException;
import org.apache.spark.SparkConf;

/** The room in the store that analysts may not use, so that it is there for loads. All sizes are those of one copy. */
public final class StoreReserve {
    private static final long LEAST_BYTES = 1L << 30;
    private static final int PARTS = 5;
    private static final int PARTS_OF_THE_RESERVE = 10;
    private static final long LOOK_MILLIS = 250;

    /** A DataNode reports these bytes as free, but puts no block there. */
    private static final String UNUSED_BY_A_DATANODE =
            "dfs.datanode.round-robin-volume-choosing-policy.additional-available-space";

    private record Shortage(long freeBytes, long reserveBytes) {
        void refuse() {
            throw new CodedException(
                    ErrorCode.DISK_FULL,
                    "The store has room for %,d MiB, and the last %,d MiB are kept for loads, so analysts cannot write now. Ask an operator to remove old results or to expire old versions."
                            .formatted(freeBytes >> 20, reserveBytes >> 20));
        }

        boolean stopsDeletes() {
            return reserveBytes - freeBytes > reserveBytes / PARTS_OF_THE_RESERVE;
        }
    }

    private final Optional<Long> chosenBytes;
    private final Supplier<Optional<Shortage>> shortage;

    public StoreReserve(SparkConf conf) {
        var setting = GatewaySetting.STORE_RESERVE;
        chosenBytes = setting.find(conf).map(any -> conf.getSizeAsBytes(setting.key()));
        shortage = Suppliers.memoizeWithExpiration(
                () -> Failable.get(() -> shortageAt(LocationParser.store(GatewaySetting.STORE.text(conf)))),
                LOOK_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    /** Throws if nothing but the reserve is free. It may wait for the store. */
    public void requireRoom() {
        shortage.get().ifPresent(Shortage::refuse);
    }

    /** A DELETE writes files anew while earlier versions keep the old ones, so it may begin only in the reserve's first part. */
    public void requireRoomToDelete() {
        shortage.get().filter(Shortage::stopsDeletes).ifPresent(Shortage::refuse);
    }

    /** A write needs two machines, so the room on the emptiest counts only as far as the others match it. */
    static long roomFor(int copies, List<Long> freeBytes) {
        var free = freeBytes.stream().mapToLong(Long::longValue).summaryStatistics();
        return copies == 1 ? free.getSum() : Math.min(free.getSum() / copies, free.getSum() - free.getMax());
    }

    private Optional<Shortage> shortageAt(Path store) throws IOException {
        if (GatewayFiles.of(store) instanceof DistributedFileSystem hdfs) {
            return shortageIn(hdfs, hdfs.getDefaultReplication(store));
        }
        GatewayFiles.of(store).mkdirs(store);
        var folder = new File(store.toUri().getPath());
        long free = folder.getUsableSpace();
        // Adding up the files is slow, and decides nothing while that part of the whole disk is free.
        return shortageOf(free, () -> free > folder.getTotalSpace() / PARTS ? 0 : FileUtil.getDU(folder));
    }

    private Optional<Shortage> shortageIn(DistributedFileSystem hdfs, int copies) throws IOException {
        List<DatanodeInfo> machines;
        try {
            machines = Stream.of(hdfs.getDataNodeStats(DatanodeReportType.LIVE))
                    .filter(machine -> machine.isInService() && machine.getCapacity() > 0)
                    .toList();
        } catch (AccessControlException | RemoteException onlyForSuperusers) {
            FsStatus all = hdfs.getStatus();
            return shortageOf(all.getRemaining() / copies, () -> all.getUsed() / copies);
        }
        if (machines.isEmpty()) {
            return Optional.empty(); // The write itself reports that.
        }
        int made = Math.min(copies, machines.size());
        long unusedBytes = hdfs.getConf().getLong(UNUSED_BY_A_DATANODE, 1L << 30);
        List<Long> free = machines.stream()
                .map(machine -> Math.max(0, machine.getRemaining() - unusedBytes))
                .toList();
        return shortageOf(
                roomFor(made, free),
                () -> machines.stream().mapToLong(DatanodeInfo::getDfsUsed).sum() / made);
    }

    private Optional<Shortage> shortageOf(long freeBytes, LongSupplier storedBytes) {
        long reserve =
                chosenBytes.orElseGet(() -> Math.max(LEAST_BYTES, (freeBytes + storedBytes.getAsLong()) / PARTS));
        return freeBytes >= reserve ? Optional.empty() : Optional.of(new Shortage(freeBytes, reserve));
    }
}
