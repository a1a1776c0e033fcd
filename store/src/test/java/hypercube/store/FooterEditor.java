package hypercube.store;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;

/** Changes the footer of a Parquet file, and leaves its pages as they are. */
final class FooterEditor {
    private FooterEditor() {}

    static void editFooter(Path file, Consumer<FileMetaData> edit) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        int start = bytes.length - 8 - BytesUtils.readIntLittleEndian(bytes, bytes.length - 8);
        var footer = Util.readFileMetaData(new ByteArrayInputStream(bytes, start, bytes.length - start));
        edit.accept(footer);
        var edited = new ByteArrayOutputStream();
        edited.write(bytes, 0, start);
        Util.writeFileMetaData(footer, edited);
        BytesUtils.writeIntLittleEndian(edited, edited.size() - start);
        edited.write(bytes, bytes.length - 4, 4);
        Files.write(file, edited.toByteArray());
    }
}
