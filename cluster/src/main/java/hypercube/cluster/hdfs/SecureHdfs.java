package hypercube.cluster.hdfs;

import hypercube.store.disk.VerifiedHdfs;
import java.io.IOException;
import java.net.URI;
import org.apache.hadoop.conf.Configuration;

/** For {@code fs.hdfs.impl}. It uses the cluster's keys with the cluster's own HDFS, and calls any other as usual. */
public final class SecureHdfs extends VerifiedHdfs {
    @Override
    public void initialize(URI uri, Configuration settings) throws IOException {
        Configuration own = HdfsCredentials.chosenFor(uri, settings);
        super.initialize(uri, own);
        TlsTransferClient.installIn(getClient(), own);
    }
}
