package hypercube.store;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;

/** Changes the parts of a Parquet file that have no checksum, and leaves its values as they are. */
final class FooterEditor {
    private FooterEditor() {}

    /** Changes the header of the file's first page, which must be in its only column chunk. */
    static void editPageHeader(Path file, Consumer<PageHeader> edit) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        var in = new ByteArrayInputStream(bytes);
        var edited = new ByteArrayOutputStream();
        edited.write(in.readNBytes(4));
        PageHeader header = Util.readPageHeader(in);
        edit.accept(header);
        Util.writePageHeader(header, edited);
        in.transferTo(edited);
        Files.write(file, edited.toByteArray());
        editFooter(file, footer -> {
            var chunk = footer.getRow_groups().get(0).getColumns().get(0).getMeta_data();
            chunk.setTotal_compressed_size(chunk.getTotal_compressed_size() + edited.size() - bytes.length);
        });
    }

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
