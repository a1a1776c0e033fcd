package hypercube.gateway.heartbeat;

import com.github.luben.zstd.util.Native;
import org.xerial.snappy.Snappy;

/**
 * The compression libraries that unpack themselves into the temporary folder when they are first used. If the disk is
 * full at that moment, they fail for the rest of the process's life, and do not say why.
 */
final class NativeCodecs {
    /** Far more disk space than the libraries take. */
    static final long ROOM_BYTES = 16 << 20;

    private NativeCodecs() {}

    /** To be called before a process takes any work. */
    static void load() {
        Snappy.getNativeLibraryVersion();
        Native.load();
    }
}
