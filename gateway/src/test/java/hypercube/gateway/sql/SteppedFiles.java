package hypercube.gateway.sql;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import org.apache.commons.lang3.function.FailableRunnable;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.util.Progressable;
import org.apache.spark.sql.catalyst.catalog.ExternalCatalogEvent;
import org.apache.spark.sql.catalyst.catalog.ExternalCatalogEventListener;

/** File systems that call a test before each change that the test's own thread makes. */
final class SteppedFiles {
    static final ThreadLocal<FailableRunnable<IOException>> BEFORE_STEP = new ThreadLocal<>();

    private SteppedFiles() {}

    private static void step() throws IOException {
        if (BEFORE_STEP.get() != null) {
            BEFORE_STEP.get().run();
        }
    }

    /** Makes each change of a catalog a step too. Spark passes on only those failures of a listener that are errors. */
    static final class CatalogGate implements ExternalCatalogEventListener {
        @Override
        public void onEvent(ExternalCatalogEvent event) {
            try {
                if (event.getClass().getName().endsWith("PreEvent")) {
                    step();
                }
            } catch (IOException crash) {
                throw new LinkageError("The catalog is out of reach", crash);
            }
        }
    }

    static class Local extends RawLocalFileSystem {
        @Override
        public URI getUri() {
            return URI.create("local:///");
        }

        @Override
        public FSDataOutputStream create(
                Path file, boolean overwrite, int buffer, short copies, long blockBytes, Progressable progress)
                throws IOException {
            step();
            return super.create(file, overwrite, buffer, copies, blockBytes, progress);
        }

        @Override
        public boolean rename(Path from, Path to) throws IOException {
            step();
            return super.rename(from, to);
        }

        @Override
        public boolean delete(Path target, boolean recursive) throws IOException {
            step();
            return super.delete(target, recursive);
        }

        /** It would start a process for each file. */
        @Override
        public void setPermission(Path path, FsPermission permission) {}
    }

    /** Like an object store, it renames by copying and then deleting, one file at a time. */
    static final class Copying extends Local {
        @Override
        public URI getUri() {
            return URI.create("copying:///");
        }

        @Override
        public boolean rename(Path from, Path to) throws IOException {
            if (getFileStatus(from).isDirectory()) {
                for (var entry : listStatus(from)) {
                    rename(entry.getPath(), new Path(to, entry.getPath().getName()));
                }
            } else {
                step();
                byte[] bytes = Files.readAllBytes(pathToFile(from).toPath());
                Files.createDirectories(pathToFile(to.getParent()).toPath());
                Files.write(pathToFile(to).toPath(), bytes);
            }
            delete(from, true);
            return true;
        }
    }

    static final class Hdfs extends DistributedFileSystem {
        @Override
        @SuppressWarnings("deprecation")
        public void rename(Path from, Path to, Options.Rename... options) throws IOException {
            step();
            super.rename(from, to, options);
        }

        @Override
        @SuppressWarnings("deprecation")
        public boolean rename(Path from, Path to) throws IOException {
            step();
            return super.rename(from, to);
        }

        @Override
        public boolean delete(Path target, boolean recursive) throws IOException {
            step();
            return super.delete(target, recursive);
        }
    }
}
