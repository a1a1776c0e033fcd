package hypercube.cli.client;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.function.IOSupplier;

/** A query kept in a file. */
public final class SqlFile {
    private static final String BYTE_ORDER_MARK = "^\uFEFF";

    private SqlFile() {}

    public static String read(Path file) {
        return read(file, () -> Files.readAllBytes(file));
    }

    public static String read(Path file, IOSupplier<byte[]> content) {
        try {
            var text = StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(content.get()));
            return text.toString().replaceFirst(BYTE_ORDER_MARK, "");
        } catch (CharacterCodingException notText) {
            throw new CodedException(ErrorCode.CORRUPT_FILE, file + " is not text in UTF-8.");
        } catch (IOException unreadable) {
            throw new CodedException(ErrorCode.FILE_NOT_FOUND, "There is no readable file " + file + ".");
        }
    }
}
