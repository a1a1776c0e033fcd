package org.apache.hadoop.io.compress;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import org.brotli.dec.BrotliInputStream;

/**
 * Lets Parquet read Brotli pages, with Google's decoder. Parquet looks for a class of exactly this name, which neither
 * it nor Hadoop provides.
 */
public final class BrotliCodec implements CompressionCodec {
    @Override
    public CompressionInputStream createInputStream(InputStream compressed) throws IOException {
        return new CompressionInputStream(new BrotliInputStream(compressed)) {
            @Override
            public int read(byte[] bytes, int offset, int length) throws IOException {
                return in.read(bytes, offset, length);
            }

            @Override
            public int read() throws IOException {
                return in.read();
            }

            @Override
            public void resetState() {
                throw new UnsupportedOperationException("A Brotli stream is read once.");
            }
        };
    }

    @Override
    public CompressionInputStream createInputStream(InputStream compressed, Decompressor unused) throws IOException {
        return createInputStream(compressed);
    }

    /** Each stream has its own decoder, so there is none for Hadoop to pool. */
    @Override
    public Class<? extends Decompressor> getDecompressorType() {
        return null;
    }

    @Override
    public Decompressor createDecompressor() {
        return null;
    }

    @Override
    public String getDefaultExtension() {
        return ".br";
    }

    @Override
    public CompressionOutputStream createOutputStream(OutputStream out) {
        throw readOnly();
    }

    @Override
    public CompressionOutputStream createOutputStream(OutputStream out, Compressor compressor) {
        throw readOnly();
    }

    @Override
    public Class<? extends Compressor> getCompressorType() {
        throw readOnly();
    }

    @Override
    public Compressor createCompressor() {
        throw readOnly();
    }

    private static UnsupportedOperationException readOnly() {
        return new UnsupportedOperationException("Brotli can be read but not written. Choose snappy or zstd.");
    }
}
