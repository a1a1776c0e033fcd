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
import org.apache.parquet.HadoopReadOptions;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.values.rle.RunLengthBitPackingHybridDecoder;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.hadoop.util.HadoopInputFile;
import org.apache.spark.sql.execution.datasources.PartitionedFile;

/**
 * Holds the headers of a column chunk's pages against the pages, since a page's checksum leaves out its header.
 *
 * <p>It also holds a gzip page against gzip's own checksum, unless it has one of Parquet's. Parquet's reader stops once it
 * has a page's bytes, and so misses that checksum if damage has made the page longer.
 */
record ParquetPageCheck(ColumnDescriptor column, ColumnChunkMetaData chunk, InputStream in) {
    /** Checks the row groups that Spark reads for this part of a file. */
    static void run(PartitionedFile part, Configuration hadoop) {
        Path file = part.toPath();
        try (var reader = open(part, hadoop);
                FSDataInputStream in = file.getFileSystem(hadoop).open(file)) {
            var schema = reader.getFileMetaData().getSchema();
            for (BlockMetaData rowGroup : reader.getRowGroups()) {
                for (ColumnChunkMetaData chunk : rowGroup.getColumns()) {
                    if (!chunk.isEncrypted() && chunk.getValueCount() > 0) {
                        in.seek(chunk.getStartingPos());
                        var column = schema.getColumnDescription(chunk.getPath().toArray());
                        new ParquetPageCheck(column, chunk, new BufferedInputStream(in)).checkPages(part.fileSize());
                    }
                }
            }
        } catch (IOException | RuntimeException failure) {
            throw ReadErrorClassifier.file(file, failure);
        }
    }

    static ParquetFileReader open(PartitionedFile part, Configuration hadoop) throws IOException {
        Path file = part.toPath();
        var options = HadoopReadOptions.builder(hadoop, file).withRange(part.start(), part.start() + part.length());
        return ParquetFileReader.open(HadoopInputFile.fromPath(file, hadoop), options.build());
    }

    private void checkPages(long fileBytes) throws IOException {
        require(chunk.getTotalSize() <= fileBytes, "size");
        for (long left = chunk.getValueCount(); left > 0; ) {
            PageHeader page = Util.readPageHeader(in);
            require(page.getCompressed_page_size() <= fileBytes, "size");
            int plainBytes = 0;
            if (page.isSetData_page_header()) {
                left -= page.getData_page_header().getNum_values();
            } else if (page.isSetData_page_header_v2()) {
                DataPageHeaderV2 data = page.getData_page_header_v2();
                left -= data.getNum_values();
                require(left >= 0, "count of values");
                int levelBytes = checkLevels(data, page.getCompressed_page_size());
                plainBytes = data.isIs_compressed() ? levelBytes : page.getCompressed_page_size();
                in.skipNBytes(plainBytes - levelBytes);
            } else if (page.isSetDictionary_page_header()) {
                long bits = (long) Byte.SIZE * page.getUncompressed_page_size();
                require(page.getDictionary_page_header().getNum_values() <= bits, "count of values");
            }
            checkCompressed(page, plainBytes);
        }
    }

    /**
     * Reads the levels, and returns how many bytes they have. Some writers store levels that the column does not need, and
     * some leave NULLs uncounted, or count those of a nested column in a way of their own.
     */
    private int checkLevels(DataPageHeaderV2 data, int pageBytes) throws IOException {
        int repetitionBytes = data.getRepetition_levels_byte_length();
        int definitionBytes = data.getDefinition_levels_byte_length();
        require((long) repetitionBytes + definitionBytes <= pageBytes, "length of its levels");
        countLevelsBelow(column.getMaxRepetitionLevel(), repetitionBytes, data.getNum_values());
        int nulls = countLevelsBelow(column.getMaxDefinitionLevel(), definitionBytes, data.getNum_values());
        require(
                column.getPath().length > 1 || data.getNum_nulls() <= 0 || data.getNum_nulls() == nulls,
                "count of NULLs");
        return repetitionBytes + definitionBytes;
    }

    private int countLevelsBelow(int highest, int bytes, int values) throws IOException {
        if (highest == 0 && bytes == 0) {
            return 0;
        }
        var encoded = new ByteArrayInputStream(in.readNBytes(bytes));
        var levels = new RunLengthBitPackingHybridDecoder(BytesUtils.getWidthFromMaxInt(highest), encoded);
        int below = 0;
        for (int at = 0; at < values; at++) {
            below += levels.readInt() < highest ? 1 : 0;
        }
        require(values == 0 || encoded.available() == 0, "length of its levels");
        return below;
    }

    /** Reads on to the page's end. */
    private void checkCompressed(PageHeader page, int plainBytes) throws IOException {
        int bytes = page.getCompressed_page_size() - plainBytes;
        if (bytes > 0 && chunk.getCodec() == CompressionCodecName.GZIP && !page.isSetCrc()) {
            try (var gzip = new GZIPInputStream(new ByteArrayInputStream(in.readNBytes(bytes)), 1 << 16)) {
                gzip.transferTo(OutputStream.nullOutputStream());
            }
            return;
        }
        if (bytes > 0 && chunk.getCodec() == CompressionCodecName.SNAPPY) {
            // Snappy's data begins with the size that it had before.
            in.mark(Long.BYTES);
            require(BytesUtils.readUnsignedVarInt(in) == page.getUncompressed_page_size() - plainBytes, "size");
            in.reset();
        }
        in.skipNBytes(bytes);
    }

    private void require(boolean fits, String what) throws IOException {
        if (!fits) {
            throw new IOException("a page of the column %s has a wrong %s. Copy or write the file again."
                    .formatted(column.getPath()[0], what));
        }
    }
}
