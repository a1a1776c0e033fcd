package org.apache.hadoop.hdfs.qjournal.client;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSConfigKeys;
import org.apache.hadoop.hdfs.qjournal.protocolPB.QJournalProtocolPB;
import org.apache.hadoop.hdfs.qjournal.protocolPB.QJournalProtocolTranslatorPB;
import org.apache.hadoop.hdfs.server.common.Util;
import org.apache.hadoop.ipc.ProtobufRpcEngine2;
import org.apache.hadoop.ipc.RPC;
import org.apache.hadoop.security.SecurityUtil;

/**
 * Connects a {@link LeaderTerm} to HDFS's journals. It does not use the writer's own channels, where questions to a
 * silent journal would queue up in front of the edits. The class is in HDFS's package because there is no public way to
 * a writer's epoch.
 */
public final class JournalEpochs {
    private JournalEpochs() {}

    private record Connection(QJournalProtocolTranslatorPB proxy, String journalId, String service)
            implements LeaderTerm.Journal {
        @Override
        public long promisedEpoch() throws IOException {
            return proxy.getJournalState(journalId, service).getLastPromisedEpoch();
        }

        @Override
        public void close() {
            proxy.close();
        }
    }

    /** The term of a writer that has taken over. It waits for a majority as long as a write does. */
    public static LeaderTerm termOf(QuorumJournalManager writer, URI quorum, Configuration settings)
            throws IOException {
        var journalId = QuorumJournalManager.parseJournalId(quorum);
        var service = settings.get(DFSConfigKeys.DFS_NAMESERVICE_ID);
        var journals = new ArrayList<LeaderTerm.Journal>();
        for (var address : Util.getAddressesList(quorum, settings)) {
            journals.add(new Connection(connect(address, settings), journalId, service));
        }
        var patience = Duration.ofMillis(settings.getInt(
                DFSConfigKeys.DFS_QJOURNAL_WRITE_TXNS_TIMEOUT_KEY,
                DFSConfigKeys.DFS_QJOURNAL_WRITE_TXNS_TIMEOUT_DEFAULT));
        return LeaderTerm.begin(writer.getLoggerSetForTests().getEpoch(), journals, patience);
    }

    private static QJournalProtocolTranslatorPB connect(InetSocketAddress address, Configuration settings)
            throws IOException {
        var own = new Configuration(settings);
        var protocol = QJournalProtocolPB.class;
        RPC.setProtocolEngine(own, protocol, ProtobufRpcEngine2.class);
        return new QJournalProtocolTranslatorPB(SecurityUtil.doAsLoginUser(
                () -> RPC.getProxy(protocol, RPC.getProtocolVersion(protocol), address, own)));
    }
}
