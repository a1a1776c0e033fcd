package hypercube.cluster.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.cluster.config.JvmCommand;
import hypercube.cluster.report.RunningProcess;
import hypercube.cluster.spec.DaemonRole;
import hypercube.cluster.spec.MachineFolders;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MachineProcessesTest {
    /** A shell stands for the gateway. */
    @Test
    void aDaemonsCommandIsNotListedAsASecondDaemonAndIsKilledWithIt(@TempDir Path root) throws Exception {
        var launch = new ProcessBuilder("sh", "-c", "sh -c 'echo $$; read never'; exit");
        launch.environment().put(JvmCommand.MACHINE_VARIABLE, root.toString());
        launch.environment().put(JvmCommand.ROLE_VARIABLE, DaemonRole.GATEWAY.toString());
        var machine = new MachineProcesses(new MachineFolders(root, root));
        Process gateway = launch.start();
        var command = ProcessHandle.of(Long.parseLong(gateway.inputReader().readLine()))
                .orElseThrow();
        try {
            assertEquals(
                    List.of(gateway.pid()),
                    machine.list().stream().map(RunningProcess::pid).toList());
        } finally {
            machine.kill(role -> true);
        }
        assertTrue(command.info().command().isEmpty(), "The command has outlived its daemon");
    }

    @Test
    void aStrangerWithADeadDaemonsIdIsNotWaitedFor() throws Exception {
        Process daemon = new ProcessBuilder("true").start();
        daemon.waitFor();
        var stranger = ProcessHandle.current();
        var dead = (ProcessHandle) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ProcessHandle.class},
                (handle, method, arguments) ->
                        method.invoke(method.getName().equals("pid") ? stranger : daemon.toHandle(), arguments));

        assertTrue(MachineProcesses.holdsAnything(stranger));
        assertFalse(MachineProcesses.holdsAnything(dead));
    }
}
