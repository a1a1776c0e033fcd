package hypercube.cluster.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import org.apache.hadoop.conf.Configuration;

/** Collects the keys and values of a daemon's configuration. The last value set for a key wins. */
final class DaemonSettings {
    private final Map<String, String> values = new TreeMap<>();

    DaemonSettings set(String key, Object value) {
        values.put(key, value.toString());
        return this;
    }

    /** For a key that takes a bare number of milliseconds. */
    DaemonSettings millis(String key, Duration value) {
        return set(key, value.toMillis());
    }

    /** For a key that takes a number with its unit. */
    DaemonSettings time(String key, Duration value) {
        return set(key, value.toMillis() + "ms");
    }

    DaemonSettings setAll(Map<String, String> others) {
        values.putAll(others);
        return this;
    }

    List<String> asJvmOptions(String prefix) {
        return values.entrySet().stream()
                .map(entry -> "-D" + prefix + entry.getKey() + "=" + entry.getValue())
                .toList();
    }

    Configuration addTo(Configuration hadoop) {
        values.forEach(hadoop::set);
        return hadoop;
    }

    void writeProperties(Path file) throws IOException {
        var properties = new Properties();
        properties.putAll(values);
        try (var out = Files.newOutputStream(file)) {
            properties.store(out, "Generated from the cluster file at every start");
        }
    }

    void writeXml(Path file) throws IOException {
        try (var out = Files.newOutputStream(file)) {
            addTo(new Configuration(false)).writeXml(out);
        }
    }
}
