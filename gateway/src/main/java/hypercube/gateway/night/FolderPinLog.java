package hypercube.gateway.night;

import hypercube.spark.foreign.PinLog;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.function.Supplier;

/** Keeps each table's pin beside the night's results, where whoever resumes the night finds it. */
record FolderPinLog(NightFolder folder) implements PinLog {
    @Override
    public String first(String name, Supplier<String> proposal) {
        String file = "_pins/" + name + ".json";
        try {
            Optional<String> earlier = folder.read(file);
            if (earlier.isPresent()) {
                return earlier.get();
            }
            folder.writeIfAbsent(file, proposal.get());
            return folder.read(file).orElseThrow(() -> new FileNotFoundException(folder + "/" + file));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
