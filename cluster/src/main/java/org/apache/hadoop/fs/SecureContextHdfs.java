package org.apache.hadoop.fs;

import hypercube.cluster.hdfs.HdfsCredentials;
import hypercube.cluster.hdfs.SecureHdfs;
import hypercube.cluster.hdfs.TlsTransferClient;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import org.apache.hadoop.conf.Configuration;

/**
 * {@link SecureHdfs} for users of {@link FileContext}, such as Spark's streaming checkpoints. The class is in Hadoop's
 * package because the constructor that it needs is not public.
 */
public final class SecureContextHdfs extends Hdfs {
    SecureContextHdfs(URI uri, Configuration settings) throws IOException, URISyntaxException {
        super(uri, HdfsCredentials.chosenFor(uri, settings));
        TlsTransferClient.installIn(dfs, HdfsCredentials.chosenFor(uri, settings));
    }
}
