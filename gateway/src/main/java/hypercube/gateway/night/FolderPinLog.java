package hypercube.gateway.night;

import hypercube.spark.foreign.PinLog;
import java.io.FileNotFoundException;
import java.util.Optional;
import org.apache.commons.lang3.function.Failable;

/** Keeps each table's pin beside the night's results, where whoever resumes the night finds it. */
record FolderPinLog(NightFolder folder) implements PinLog {
    @Override
    public Optional<String> find(String name) {
        return Failable.get(() -> folder.read(fileOf(name)));
    }

    @Override
    public String first(String name, String proposal) {
        return Failable.get(() -> {
            folder.writeIfAbsent(fileOf(name), proposal);
            return find(name).orElseThrow(() -> new FileNotFoundException(folder + "/" + fileOf(name)));
        });
    }

    private static String fileOf(String name) {
        return "_pins/" + name + ".json";
    }
}
