package org.apache.hadoop.hdfs.server.namenode;

import static org.apache.hadoop.hdfs.InProcessHdfs.ANY_PORT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.disk.StoreDisk;
import hypercube.store.input.FileListing;
import hypercube.testing.ReservedPorts;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import org.apache.commons.io.FileUtils;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.InProcessHdfs;
import org.apache.hadoop.hdfs.qjournal.client.QuorumJournalManager;
import org.apache.hadoop.hdfs.qjournal.server.JournalNode;
import org.apache.hadoop.util.ExitUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** For each test, three journals and two NameNodes run in this process. The client begins at the first, which leads. */
abstract class NameNodePair {
    static final Duration PATIENCE = Duration.ofSeconds(60);

    @TempDir
    Path folder;

    final List<JournalNode> journals = new ArrayList<>();
    private final List<Integer> ports = new ArrayList<>();
    NameNode first;
    NameNode second;
    DFSClient client;

    @BeforeEach
    void start() throws Exception {
        InProcessHdfs.prepare();
        ExitUtil.disableSystemExit();
        ExitUtil.resetFirstExitException();
        while (ports.size() < 4) {
            ports.add(ReservedPorts.take());
        }
        startJournals();
        NameNode.format(settings("first"));
        FileUtils.copyDirectory(
                folder.resolve("first").toFile(), folder.resolve("second").toFile());
        first = startNameNode(settings("first"));
        second = startNameNode(settings("second"));
        first.transitionToActive();
        client = new DFSClient(URI.create("hdfs://pair"), settings("first"));
        client.mkdirs("/old", null, true);
    }

    NameNode startNameNode(Configuration settings) throws IOException {
        return new ConfirmingNameNode(settings);
    }

    /** Gives a standby on the same disk. */
    NameNode restart(NameNode namenode, Configuration settings) throws Exception {
        stopAndFreePorts(namenode);
        return startNameNode(settings);
    }

    /** A closed port listens on until the thread that waits at it has woken, which {@code join} does not wait for. */
    static void stopAndFreePorts(NameNode namenode) throws Exception {
        var addresses = List.of(namenode.getNameNodeAddress(), namenode.getHttpAddress());
        namenode.stop();
        namenode.join();
        InProcessHdfs.await("its ports", PATIENCE, () -> addresses.stream().allMatch(NameNodePair::isFree));
    }

    private static boolean isFree(InetSocketAddress address) {
        try (var socket = new Socket()) {
            socket.setReuseAddress(true);
            socket.bind(address);
            return true;
        } catch (IOException taken) {
            return false;
        }
    }

    void deposeTheFirstAndMake(String path) throws IOException {
        second.transitionToActive();
        try (var other = new DFSClient(second.getNameNodeAddress(), settings("second"))) {
            other.mkdirs(path, null, true);
        }
        assertTrue(first.isActiveState(), "it does not know that it is deposed");
    }

    /** Neither a store nor a load gets a listing there, and both name the setting that would allow it. */
    static void assertRefusedUntilDeclared(String hdfs, Configuration settings, String reason) {
        StoreDisk disk = StoreDisk.at(hdfs + "/", settings);
        String setting = "hypercube.hdfs.fenced." + URI.create(hdfs).getHost() + "=true";
        var ofLoad = assertThrows(CodedException.class, () -> FileListing.of(hdfs + "/old/*", settings));
        assertEquals(ErrorCode.STORAGE_UNAVAILABLE, ofLoad.code());
        for (Exception refusal : List.of(
                ofLoad,
                assertThrows(IOException.class, () -> disk.catchUp("old")),
                assertThrows(IOException.class, () -> disk.list("old")))) {
            assertTrue(
                    refusal.getMessage().contains(reason)
                            && refusal.getMessage().contains(setting),
                    refusal::toString);
        }
    }

    static void stallWrites(FSEditLog log, CompletableFuture<Void> until) throws IllegalAccessException {
        for (var writer : log.getJournalSet().getJournalManagers()) {
            if (writer instanceof QuorumJournalManager) {
                var channels = FieldUtils.readField(FieldUtils.readField(writer, "loggers", true), "loggers", true);
                for (var channel : (List<?>) channels) {
                    ((Executor) FieldUtils.readField(channel, "singleThreadExecutor", true)).execute(until::join);
                }
            }
        }
    }

    static <T> Future<T> inBackground(Callable<T> work) {
        var task = new FutureTask<>(work);
        new Thread(task).start();
        return task;
    }

    void startJournals() throws IOException {
        for (int i = 0; i < 3; i++) {
            startJournal("journal" + i);
        }
    }

    private void startJournal(String name) throws IOException {
        var settings = new HdfsConfiguration();
        settings.set("dfs.journalnode.edits.dir", folder.resolve(name).toString());
        settings.set("dfs.journalnode.rpc-address", ANY_PORT);
        settings.set("dfs.journalnode.http-address", ANY_PORT);
        settings.set("dfs.journalnode.http-bind-host", "127.0.0.1");
        settings.setBoolean("dfs.journalnode.enable.sync", false);
        var journal = new JournalNode();
        journal.setConf(settings);
        journal.start();
        journals.add(journal);
    }

    Configuration settings(String namenode) {
        var quorum = journals.stream()
                .map(journal -> "127.0.0.1:" + journal.getBoundIpcAddress().getPort())
                .collect(Collectors.joining(";"));
        var settings = new HdfsConfiguration();
        settings.set("fs.defaultFS", "hdfs://pair");
        settings.set("dfs.nameservices", "pair");
        settings.set("dfs.ha.namenodes.pair", "first,second");
        settings.set("dfs.ha.namenode.id", namenode);
        var free = ports.iterator();
        for (var name : List.of("first", "second")) {
            settings.set("dfs.namenode.rpc-address.pair." + name, "127.0.0.1:" + free.next());
            settings.set("dfs.namenode.http-address.pair." + name, "127.0.0.1:" + free.next());
        }
        settings.set("dfs.namenode.shared.edits.dir", "qjournal://" + quorum + "/pair");
        settings.set("dfs.namenode.name.dir", folder.resolve(namenode).toUri().toString());
        settings.set(
                "dfs.client.failover.proxy.provider.pair",
                "org.apache.hadoop.hdfs.server.namenode.ha.ConfiguredFailoverProxyProvider");
        return settings;
    }

    @AfterEach
    void stop() throws Exception {
        client.close();
        for (var namenode : List.of(first, second)) {
            // A deposed one could not finish its segment of the log.
            namenode.getNamesystem().getEditLog().abortCurrentLogSegment();
            namenode.stop();
        }
        journals.forEach(journal -> journal.stop(0));
        // A deposed one exits on a thread of its own, and the next test must not take that exit for its own.
        for (var thread : Thread.getAllStackTraces().keySet()) {
            if (thread.getName().startsWith(ConfirmingNameNode.class.getName())) {
                thread.join();
            }
        }
    }
}
