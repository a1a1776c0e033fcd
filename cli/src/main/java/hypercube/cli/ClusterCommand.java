package hypercube.cli;

import hypercube.cluster.ClusterAdmin;
import hypercube.cluster.SecurityKeyGenerator;
import hypercube.cluster.config.HdfsSettings;
import hypercube.cluster.local.LocalCluster;
import hypercube.cluster.local.LocalClusterOptions;
import hypercube.cluster.report.ClusterStatus;
import hypercube.cluster.spec.ClusterFile;
import hypercube.cluster.spec.ClusterUsageException;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.hadoop.fs.FsShell;
import org.apache.hadoop.util.ToolRunner;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@CommandLine.Command(
        name = "cluster",
        description = "Run a whole cluster on this computer, or look after a real one.",
        mixinStandardHelpOptions = true,
        subcommands = {
            ClusterCommand.Up.class,
            ClusterCommand.Show.class,
            ClusterCommand.Down.class,
            ClusterCommand.Stop.class,
            ClusterCommand.Start.class,
            ClusterCommand.MakeKeys.class,
            ClusterCommand.Format.class,
            ClusterCommand.AcceptLoss.class,
            ClusterCommand.FileShell.class
        })
final class ClusterCommand {
    private ClusterCommand() {}

    private static LocalCluster local(Path home) {
        return LocalCluster.at(home)
                .orElseThrow(() ->
                        ClusterUsageException.of("there is no cluster in %s; `hypercube cluster up` makes one", home));
    }

    private static void show(ClusterStatus status, Console console) {
        console.result(status.fields(), status.text());
    }

    @CommandLine.Command(name = "up", description = "Start the cluster in --home, or whatever of it is down.")
    static final class Up extends Subcommand {
        @Option(names = "--machines", paramLabel = "N", description = "At least 3 (default: as before, or 4).")
        Optional<Integer> machines = Optional.empty();

        @Option(
                names = "--racks",
                paramLabel = "N",
                description = "Deal the machines to so many racks, named a, b, c...")
        Optional<Integer> racks = Optional.empty();

        @Option(
                names = "--cores",
                paramLabel = "C",
                description = "Of each executor (default: an equal share, at least 2).")
        Optional<String> cores = Optional.empty();

        @Option(names = "--memory", paramLabel = "SIZE", description = "Each executor's heap, such as 2g.")
        Optional<String> memory = Optional.empty();

        @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Any other line of the cluster file.")
        Map<String, String> settings = new HashMap<>();

        @Override
        void run(Console console) throws Exception {
            cores.ifPresent(value -> settings.put("worker.cores", value));
            memory.ifPresent(value -> settings.put("worker.memory", value));
            show(LocalCluster.up(home, new LocalClusterOptions(machines, racks, settings), console::note), console);
        }
    }

    @CommandLine.Command(name = "status", description = "Show who is up and who leads.")
    static final class Show extends Subcommand {
        @Option(names = "--config", paramLabel = "FILE", description = "A real cluster's file, instead of --home.")
        Path config;

        @Option(names = "--wait", description = "First wait until queries can run and all copies are restored.")
        boolean wait;

        @Override
        void run(Console console) throws Exception {
            if (connect != null) {
                throw ClusterUsageException.of(
                        "a real cluster's status comes from its nodes; give --config, not --connect");
            }
            if (config == null && !wait && LocalCluster.at(home).isEmpty()) {
                console.result(Map.of("ready", false, "processes", List.of()), "There is no cluster in " + home + ".");
                failUnless(false);
            } else {
                var status = config == null && !wait ? local(home).status() : askNodes(console);
                show(status, console);
                failUnless(status.ready());
            }
        }

        private ClusterStatus askNodes(Console console) throws InterruptedException {
            var cluster = new ClusterAdmin(config == null ? local(home).spec() : ClusterFile.read(config));
            return wait ? cluster.await(console::note).requireWhole() : cluster.status();
        }

        /** A program that polls with --json reads the field "ready". */
        private void failUnless(boolean isReady) {
            if (!isReady && !json) {
                throw new CodedException(ErrorCode.CLUSTER_NOT_READY, "the cluster cannot run queries");
            }
        }
    }

    @CommandLine.Command(name = "down", description = "Stop every process of the cluster in --home. The data stays.")
    static final class Down extends Subcommand {
        @Override
        void run(Console console) throws Exception {
            var cluster = LocalCluster.at(home);
            if (cluster.isPresent()) {
                cluster.get().down();
            }
            console.result(Map.of("ready", false, "processes", List.of()), "Nothing is running in " + home + ".");
        }
    }

    @CommandLine.Command(name = "stop", description = "Kill one machine of the cluster in --home, as a crash would.")
    static final class Stop extends Subcommand {
        @Parameters(paramLabel = "MACHINE")
        String machine;

        @Override
        void run(Console console) throws Exception {
            var cluster = local(home);
            cluster.stop(cluster.spec().machine(machine));
            console.receipt(Map.of("stopped", machine), machine + " is down.");
        }
    }

    @CommandLine.Command(name = "start", description = "Start one machine of the cluster in --home, without waiting.")
    static final class Start extends Subcommand {
        @Parameters(paramLabel = "MACHINE")
        String machine;

        @Override
        void run(Console console) throws Exception {
            var cluster = local(home);
            cluster.start(cluster.spec().machine(machine));
            console.receipt(Map.of("started", machine), machine + " is starting.");
        }
    }

    @CommandLine.Command(
            name = "accept-loss",
            description = "Start without a lost coordinator, and give up any load that only it recorded.")
    static final class AcceptLoss extends Subcommand {
        @Option(names = "--config", paramLabel = "FILE", description = "A real cluster's file, instead of --home.")
        Path config;

        @Override
        void run(Console console) throws Exception {
            if (connect != null) {
                throw ClusterUsageException.of("this command goes to a cluster's nodes; give --config, not --connect");
            }
            List<String> lost =
                    new ClusterAdmin(config == null ? local(home).spec() : ClusterFile.read(config)).acceptLoss();
            if (lost.isEmpty()) {
                throw ClusterUsageException.of(
                        "no majority of the coordinators has its data, with a NameNode's image, and waits for one that none of them reaches, and nothing was changed; see `hypercube cluster status`");
            }
            console.receipt(
                    Map.of("lost", lost),
                    "The cluster is starting without %s, which will set its log aside if it returns."
                            .formatted(String.join(" and ", lost)));
        }
    }

    @CommandLine.Command(name = "fs", description = "Run Hadoop's shell on the cluster's files, as in `fs -- -ls /`.")
    static final class FileShell extends Subcommand {
        @Option(names = "--config", paramLabel = "FILE", description = "A real cluster's file, instead of --home.")
        Path config;

        @Parameters(
                paramLabel = "WORD",
                arity = "1..*",
                description = "After --, the shell's command. -help lists them.")
        String[] words;

        @Override
        void run(Console console) throws Exception {
            if (connect != null || json) {
                throw ClusterUsageException.of(
                        "this command goes to a cluster's HDFS and prints what Hadoop's shell prints; give neither --connect nor --json");
            }
            var settings = HdfsSettings.ofTool(config == null ? local(home).spec() : ClusterFile.read(config));
            int code = ToolRunner.run(settings, new FsShell(), words);
            if (code < 0) {
                throw ClusterUsageException.of(
                        "Hadoop's shell does not take these words; `fs -- -help` lists its commands");
            }
            if (code > 0) {
                throw new CodedException(ErrorCode.FAILED, "Hadoop's shell ended with " + code);
            }
        }
    }

    @CommandLine.Command(name = "keys", description = "Make a real cluster's secret, certificate and first token.")
    static final class MakeKeys extends Subcommand {
        @Option(names = "--config", required = true, paramLabel = "FILE", description = "The cluster file.")
        Path config;

        @Override
        void run(Console console) throws Exception {
            var folder = SecurityKeyGenerator.make(ClusterFile.read(config)).folder();
            console.receipt(Map.of("secrets", folder.toString()), "The keys are in " + folder + ".");
        }
    }

    @CommandLine.Command(name = "format", description = "Once only: make a real cluster's file system on empty disks.")
    static final class Format extends Subcommand {
        @Option(names = "--config", required = true, paramLabel = "FILE", description = "The cluster file.")
        Path config;

        @Override
        void run(Console console) throws Exception {
            var cluster = new ClusterAdmin(ClusterFile.read(config));
            if (!cluster.format()) {
                throw ClusterUsageException.of("this cluster has a file system already, and nothing was changed");
            }
            show(cluster.await(console::note), console);
        }
    }
}
