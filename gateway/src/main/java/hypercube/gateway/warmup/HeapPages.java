package hypercube.gateway.warmup;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Method;
import java.util.function.BooleanSupplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;
import org.apache.commons.lang3.reflect.FieldUtils;

/**
 * The memory behind this JVM's heap. Linux supplies a page when it is first written, and a virtual machine may have to ask
 * its host for it, which halves the speed of a first layout. {@code -XX:+AlwaysPreTouch} would hold up the JVM's start for
 * as long. {@code madvise} holds a lock that the process needs for each new thread and for its compilers' memory. See
 * journal/decisions/the-first-result.md.
 */
final class HeapPages {
    private static final long BYTES_BETWEEN_LOOKS = 4 << 20;

    /** A generation's line has its first address, and the end of what is committed. The young one comes first. */
    private static final Pattern GENERATION = Pattern.compile("total .*\\[0x(\\p{XDigit}+), 0x(\\p{XDigit}+)");

    private HeapPages() {}

    /**
     * Gives the heap its pages while the machine has room, beside whatever else runs. It adds 0 to a word of each atomically,
     * which changes no byte and loses no other thread's write. Returns their bytes, which are 0 unless the heap is fixed.
     */
    static long populate(BooleanSupplier hasRoom) throws JMException, ReflectiveOperationException {
        if (!isFixed()) {
            return 0;
        }
        Class<?> unsafe = Class.forName("sun.misc.Unsafe");
        Object memory = FieldUtils.readStaticField(unsafe, "theUnsafe", true);
        Method add = unsafe.getMethod("getAndAddInt", Object.class, long.class, int.class);
        int pageBytes = (int) unsafe.getMethod("pageSize").invoke(memory);
        long populated = 0;
        for (MatchResult generation : GENERATION.matcher(describe()).results().toList()) {
            long end = Long.parseLong(generation.group(2), 16);
            for (long at = Long.parseLong(generation.group(1), 16); at < end && hasRoom.getAsBoolean(); ) {
                for (long stop = Math.min(end, at + BYTES_BETWEEN_LOOKS); at < stop; at += pageBytes) {
                    add.invoke(memory, null, at, 0);
                    populated += pageBytes;
                }
            }
        }
        return populated;
    }

    /** Whether no part of the heap is ever given back, as in a cluster's executors. Writing to such a part would end the JVM. */
    private static boolean isFixed() {
        return option("UseParallelGC").equals("true") && option("MinHeapSize").equals(option("MaxHeapSize"));
    }

    private static String option(String name) {
        return ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption(name)
                .getValue();
    }

    private static String describe() throws JMException {
        return (String) ManagementFactory.getPlatformMBeanServer()
                .invoke(new ObjectName("com.sun.management:type=DiagnosticCommand"), "gcHeapInfo", null, null);
    }
}
