package hypercube.gateway.sql;

import static hypercube.gateway.access.UserRole.ANALYST;
import static hypercube.gateway.access.UserRole.OPERATOR;
import static hypercube.gateway.sql.Procedure.optional;
import static hypercube.gateway.sql.Procedure.required;
import static org.apache.spark.sql.types.DataTypes.BinaryType;
import static org.apache.spark.sql.types.DataTypes.BooleanType;
import static org.apache.spark.sql.types.DataTypes.IntegerType;
import static org.apache.spark.sql.types.DataTypes.LongType;
import static org.apache.spark.sql.types.DataTypes.StringType;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.GatewayFiles;
import hypercube.gateway.result.ResultPublisher;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.ParentNotDirectoryException;
import org.apache.hadoop.fs.Path;

/** The procedures that carry files between a client's machine and the cluster, or among the caller's results. */
final class FileProcedures {
    private static final int MAX_NOTE_BYTES = 64 << 20;

    static final List<Procedure> ALL = List.of(
            new Procedure(
                    "fetch",
                    "Gives the next bytes of a large result that `run` has kept for the client.",
                    ANALYST,
                    List.of(required("id", StringType), required("part", IntegerType), optional("offset", LongType)),
                    FileProcedures::fetch),
            new Procedure(
                    "release",
                    "Removes a result that has been fetched, or an operator's folder of uploads.",
                    ANALYST,
                    List.of(required("id", StringType)),
                    FileProcedures::release),
            new Procedure(
                    "copy_result",
                    "Publishes one of the caller's results again in another folder, with the report given.",
                    ANALYST,
                    List.of(
                            required("original", StringType),
                            required("parts", IntegerType),
                            required("out", StringType),
                            required("report", StringType)),
                    FileProcedures::copyResult),
            new Procedure(
                    "upload",
                    "Adds bytes to a file that is to be loaded.",
                    OPERATOR,
                    List.of(required("name", StringType), required("offset", LongType), required("bytes", BinaryType)),
                    withNamedFile(FileProcedures::upload)),
            new Procedure(
                    "save",
                    "Replaces a small text file among the caller's results, atomically. With if_absent, one that exists is kept.",
                    ANALYST,
                    List.of(
                            required("url", StringType),
                            required("text", StringType),
                            optional("if_absent", BooleanType)),
                    withNamedFile(FileProcedures::save)),
            new Procedure(
                    "recall",
                    "Gives a small text file among the caller's results, or NULL if there is none.",
                    ANALYST,
                    List.of(required("url", StringType)),
                    withNamedFile(FileProcedures::recall)));

    private FileProcedures() {}

    /** A name that the file system cannot take, or that is a folder's, is the caller's mistake. */
    private static Procedure.Body withNamedFile(Procedure.Body body) {
        return call -> {
            try {
                return body.answer(call);
            } catch (FileNotFoundException
                    | FileAlreadyExistsException
                    | ParentNotDirectoryException
                    | FileSystemException
                    | IllegalArgumentException e) {
                // HDFS throws a write's failure again on closing, and Java refuses to have it suppress itself.
                if (e instanceof IllegalArgumentException && e.getCause() instanceof IOException failedWrite) {
                    throw failedWrite;
                }
                throw new CodedException(ErrorCode.BAD_OPTION, "That file cannot be used: " + e.getMessage(), e);
            }
        };
    }

    private static ProcedureResult fetch(ProcedureCall call) throws IOException {
        var transferArea = call.serverContext().transferArea();
        return ProcedureResult.row("bytes BINARY", (Object) transferArea.fetch(
                call.user().name(), call.text("id"), call.need("part", Integer.class), offset(call)));
    }

    private static ProcedureResult release(ProcedureCall call) throws IOException {
        call.serverContext().transferArea().release(call.user().name(), call.text("id"));
        if (call.user().mayDoAnything()) {
            call.serverContext().transferArea().releaseUpload(call.text("id"));
        }
        return ProcedureResult.row("id STRING", call.text("id"));
    }

    private static ProcedureResult copyResult(ProcedureCall call) throws IOException {
        Path original = call.place("original");
        Path out = call.place("out");
        Runnable requireRoom = () -> call.serverContext().requireRoomFor(call.user());
        requireRoom.run();
        call.serverContext().audit().starting(call.user().name(), "copy_result");
        try (var publisher = new ResultPublisher(out, call.grant().lastRename())) {
            publisher.publishCopy(
                    original, (int) call.number("parts", 0, 0, Integer.MAX_VALUE), call.text("report"), requireRoom);
        }
        call.serverContext()
                .audit()
                .did(call.user().name(), "copy_result", Map.of("original", original.toString(), "out", out.toString()));
        return ProcedureResult.row("url STRING", out.toString());
    }

    private static ProcedureResult upload(ProcedureCall call) throws IOException {
        Path file = call.serverContext()
                .transferArea()
                .upload(call.text("name"), offset(call), call.need("bytes", byte[].class));
        return ProcedureResult.row("url STRING", file.toString());
    }

    private static ProcedureResult save(ProcedureCall call) throws IOException {
        Path file = call.place("url");
        call.serverContext().requireRoomFor(call.user());
        if (call.flag("if_absent")) {
            GatewayFiles.createIfAbsent(file, call.text("text"));
        } else {
            GatewayFiles.replace(file, call.text("text"));
        }
        return ProcedureResult.row("url STRING", file.toString());
    }

    private static ProcedureResult recall(ProcedureCall call) throws IOException {
        String text;
        try {
            text = new String(GatewayFiles.read(call.place("url"), 0, MAX_NOTE_BYTES), StandardCharsets.UTF_8);
        } catch (FileNotFoundException e) {
            text = null;
        }
        return ProcedureResult.row("text STRING", text);
    }

    private static long offset(ProcedureCall call) {
        return call.number("offset", 0, 0, Long.MAX_VALUE);
    }
}
