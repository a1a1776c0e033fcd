package hypercube.cluster.hdfs;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import javax.crypto.SecretKey;
import javax.net.ssl.SSLContext;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.net.EncryptedPeer;
import org.apache.hadoop.hdfs.net.Peer;
import org.apache.hadoop.hdfs.protocol.DatanodeID;
import org.apache.hadoop.hdfs.protocol.datatransfer.IOStreamPair;
import org.apache.hadoop.hdfs.protocol.datatransfer.sasl.DataEncryptionKeyFactory;
import org.apache.hadoop.hdfs.protocol.datatransfer.sasl.SaslDataTransferClient;
import org.apache.hadoop.hdfs.security.token.block.BlockTokenIdentifier;
import org.apache.hadoop.security.token.Token;

/** Begins each connection to a DataNode's data port with TLS, where HDFS would begin it with SASL. */
public final class TlsTransferClient extends SaslDataTransferClient {
    private final SSLContext tls;

    TlsTransferClient(Configuration settings) {
        super(settings, null, null);
        tls = HdfsCredentials.tls(settings);
    }

    /** Does nothing unless the settings are those of a secure cluster's own HDFS. */
    public static void installIn(DFSClient client, Configuration settings) {
        if (HdfsCredentials.areInUse(settings)) {
            try {
                FieldUtils.writeField(client, "saslClient", new TlsTransferClient(settings), true);
            } catch (IllegalAccessException impossible) {
                throw new IllegalStateException("HDFS's classes are in no module", impossible);
            }
        }
    }

    @Override
    public Peer peerSend(
            Peer peer, DataEncryptionKeyFactory keys, Token<BlockTokenIdentifier> token, DatanodeID datanode)
            throws IOException {
        return new EncryptedPeer(
                peer, TlsStreams.connect(tls, peer.getInputStream(), peer.getOutputStream(), datanode));
    }

    @Override
    public IOStreamPair socketSend(
            Socket socket,
            OutputStream out,
            InputStream in,
            DataEncryptionKeyFactory keys,
            Token<BlockTokenIdentifier> token,
            DatanodeID datanode,
            SecretKey unused)
            throws IOException {
        return TlsStreams.connect(tls, in, out, datanode);
    }

    @Override
    public IOStreamPair newSocketSend(
            Socket socket,
            OutputStream out,
            InputStream in,
            DataEncryptionKeyFactory keys,
            Token<BlockTokenIdentifier> token,
            DatanodeID datanode)
            throws IOException {
        return TlsStreams.connect(tls, in, out, datanode);
    }
}
