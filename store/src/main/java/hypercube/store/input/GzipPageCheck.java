package hypercube.store.input;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.zip.GZIPInputStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.Path;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.hadoop.util.HadoopInputFile;

/**
 * Holds the gzip pages of a Parquet file against gzip's own checksum, unless they have one of Parquet's. Parquet's reader
 * stops once it has a page's bytes, and so misses the checksum if damage has made the page longer.
 */
final class GzipPageCheck {
    private GzipPageCheck() {}

    static boolean isGzip(ColumnChunkMetaData chunk) {
        return chunk.getCodec() == CompressionCodecName.GZIP;
    }

    static void run(Path file, Configuration hadoop) {
        try (ParquetFileReader reader = ParquetFileReader.open(HadoopInputFile.fromPath(file, hadoop));
                FSDataInputStream in = file.getFileSystem(hadoop).open(file)) {
            for (BlockMetaData rowGroup : reader.getRowGroups()) {
                for (ColumnChunkMetaData chunk : rowGroup.getColumns()) {
                    if (isGzip(chunk)) {
                        in.seek(chunk.getStartingPos());
                        checkPages(new BufferedInputStream(in), chunk.getValueCount());
                    }
                }
            }
        } catch (IOException | RuntimeException failure) {
            throw ReadErrorClassifier.file(file, failure);
        }
    }

    private static void checkPages(InputStream in, long values) throws IOException {
        for (long left = values; left > 0; ) {
            PageHeader page = Util.readPageHeader(in);
            int plainBytes = 0;
            if (page.isSetData_page_header()) {
                left -= page.getData_page_header().getNum_values();
            } else if (page.isSetData_page_header_v2()) {
                DataPageHeaderV2 data = page.getData_page_header_v2();
                left -= data.getNum_values();
                plainBytes = data.isIs_compressed()
                        ? data.getRepetition_levels_byte_length() + data.getDefinition_levels_byte_length()
                        : page.getCompressed_page_size();
            }
            in.skipNBytes(plainBytes);
            byte[] compressed = in.readNBytes(page.getCompressed_page_size() - plainBytes);
            if (compressed.length > 0 && !page.isSetCrc()) {
                try (var gzip = new GZIPInputStream(new ByteArrayInputStream(compressed), 1 << 16)) {
                    gzip.transferTo(OutputStream.nullOutputStream());
                }
            }
        }
    }
}
