package hypercube.gateway.warmup;

import com.sun.jna.Function;
import com.sun.jna.NativeLibrary;
import java.lang.management.ManagementFactory;
import java.util.function.BooleanSupplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;

/**
 * The memory behind this JVM's heap. Linux supplies a page when it is first written, and a virtual machine may have to ask
 * its host for it, which halves the speed of a first layout. {@code -XX:+AlwaysPreTouch} would hold up the JVM's start for
 * as long. See journal/decisions/warming-up.md.
 */
final class HeapPages {
    /** Faults pages in as a write would, and changes no byte. Linux has it since 5.14. */
    private static final int MADV_POPULATE_WRITE = 23;

    /** No thread of the process can map memory during a call. */
    private static final long BYTES_AT_ONCE = 4 << 20;

    /** A generation's line has its first address, and the end of what is committed. The young one comes first. */
    private static final Pattern GENERATION = Pattern.compile("total .*\\[0x(\\p{XDigit}+), 0x(\\p{XDigit}+)");

    private HeapPages() {}

    /**
     * Gives the heap its pages while the machine has room, beside whatever else runs. Returns their bytes, which are 0 if the
     * kernel cannot.
     */
    static long populate(BooleanSupplier hasRoom) throws JMException {
        Function madvise = NativeLibrary.getProcess().getFunction("madvise");
        long populated = 0;
        for (MatchResult generation : GENERATION.matcher(describe()).results().toList()) {
            long end = Long.parseLong(generation.group(2), 16);
            for (long at = Long.parseLong(generation.group(1), 16);
                    at < end && hasRoom.getAsBoolean();
                    at += BYTES_AT_ONCE) {
                long bytes = Math.min(BYTES_AT_ONCE, end - at);
                if (madvise.invokeInt(new Object[] {at, bytes, MADV_POPULATE_WRITE}) != 0) {
                    break;
                }
                populated += bytes;
            }
        }
        return populated;
    }

    private static String describe() throws JMException {
        return (String) ManagementFactory.getPlatformMBeanServer()
                .invoke(new ObjectName("com.sun.management:type=DiagnosticCommand"), "gcHeapInfo", null, null);
    }
}
