package hypercube.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.tools.attach.VirtualMachine;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.apache.spark.SparkContext;

/** A Java agent that deadlocks a running gateway on two of the locks that its scheduling needs. */
public final class DeadlockAgent {
    private DeadlockAgent() {}

    static void loadInto(long pid, Path folder) throws Exception {
        var manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().putValue("Agent-Class", DeadlockAgent.class.getName());
        String entry = DeadlockAgent.class.getName().replace('.', '/') + ".class";
        Path jar = folder.resolve("agent.jar");
        try (var out = new JarOutputStream(Files.newOutputStream(jar), manifest);
                var code = DeadlockAgent.class.getResourceAsStream("/" + entry)) {
            out.putNextEntry(new JarEntry(entry));
            code.transferTo(out);
        }
        var gateway = VirtualMachine.attach(Long.toString(pid));
        try {
            gateway.loadAgent(jar.toString());
        } finally {
            gateway.detach();
        }
    }

    public static void agentmain(String arguments) {
        var spark = SparkContext.getOrCreate();
        Object one = spark.taskScheduler();
        Object other = spark.dagScheduler();
        var both = new CountDownLatch(2);
        new Thread(() -> takeBoth(one, other, both), "one-way").start();
        new Thread(() -> takeBoth(other, one, both), "other-way").start();
        Uninterruptibles.awaitUninterruptibly(both);
    }

    private static void takeBoth(Object first, Object second, CountDownLatch both) {
        synchronized (first) {
            both.countDown();
            Uninterruptibles.awaitUninterruptibly(both);
            synchronized (second) {
                throw new AssertionError("There was no deadlock");
            }
        }
    }
}
