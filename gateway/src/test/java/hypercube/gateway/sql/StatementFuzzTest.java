package hypercube.gateway.sql;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.fuzzing.FuzzCampaign;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.GatewaySetting;
import hypercube.gateway.access.FunctionGuard;
import hypercube.gateway.access.User;
import hypercube.gateway.access.UserRegistry;
import hypercube.gateway.access.UserRole;
import hypercube.gateway.query.AvailableExecutors;
import hypercube.gateway.query.ServerContext;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.spark.SparkConf;
import org.apache.spark.sql.classic.SparkSession;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Whatever text arrives, our parser, guard, procedures and {@code rings} answer or refuse it with a reason. The gateway
 * under test admits no query, so everything runs up to where Spark's jobs would begin.
 */
public class StatementFuzzTest {
    private static final User ANN = new User("ann", UserRole.ANALYST, 1, 1);
    private static final Pattern OURS = Pattern.compile("(?is)\\s*(CALL|EXPLAIN\\s+ANALYZE)\\s.*|SELECT.*rings\\(.*");
    private static final Pattern FOR_OPERATORS = Pattern.compile("(?s)CALL (upload|load|expire|\\w+_user)\\(.*");
    private static final Pattern WAITS = Pattern.compile("(?is).*status.*[1-9].*");

    private static SparkSession session;

    @Test
    @Tag("slow")
    void fuzzingFindsNoCrash(@TempDir Path folder) throws Exception {
        Path corpus = Files.createDirectory(folder.resolve("corpus"));
        for (String seed : Files.readAllLines(Path.of("src/test/resources/statements.sql"))) {
            Files.writeString(Files.createTempFile(corpus, "seed", ""), seed);
        }
        new FuzzCampaign(getClass(), corpus, 5000, 3072)
                .run(
                        "--target_args=" + folder,
                        "--custom_hook_includes=hypercube.**",
                        "--disabled_hooks=com.code_intelligence.jazzer.sanitizers.RegexRoadblocks",
                        "-max_len=200");
    }

    public static void fuzzerInitialize(String[] folder) throws IOException {
        var conf = new SparkConf()
                .setMaster("local[1]")
                .set("spark.ui.enabled", "false")
                .set("spark.log.level", "OFF")
                .set("spark.sql.runSQLOnFiles", "false")
                .set("spark.sql.parser.manageParserCaches", "true")
                .set(GatewaySetting.STORE.key(), folder[0] + "/store")
                .set(GatewaySetting.QUERIES.key(), "0")
                .set(GatewaySetting.QUEUE_WAIT.key(), "0s");
        new FunctionGuard(what -> new CodedException(ErrorCode.FORBIDDEN, what)).install();
        session = SparkSession.builder().config(DriverSettings.addTo(conf)).create();
        var users = new UserRegistry(ServerContext.folder(conf, "users"), "unused");
        users.add(ANN);
        ServerContext.open(session.sparkContext(), new AvailableExecutors.Local(1), Optional.of(users));
        session.conf().set(ServerContext.CALLER, "admin");
        session.sql("CREATE TEMPORARY VIEW edges AS SELECT id AS src, id AS dst FROM range(3)");
    }

    public static void fuzzerTestOneInput(byte[] bytes) throws Throwable {
        String sql = new String(bytes, StandardCharsets.UTF_8);
        boolean operator = FOR_OPERATORS.matcher(sql).matches() && !sql.contains(ANN.name());
        session.conf().set(ServerContext.CALLER, operator ? "admin" : ANN.name());
        try {
            if (OURS.matcher(sql).matches() && !WAITS.matcher(sql).matches()) {
                session.sql(sql);
            } else {
                session.sessionState().sqlParser().parsePlan(sql);
            }
        } catch (Exception thrown) {
            if (CodedFailure.of(thrown).code() == ErrorCode.FAILED && beganWithUs(thrown)) {
                throw thrown;
            }
        }
    }

    private static boolean beganWithUs(Throwable thrown) {
        return Stream.of(ExceptionUtils.getRootCause(thrown).getStackTrace())
                .map(StackTraceElement::getClassName)
                .filter(name -> name.startsWith("hypercube.") || name.startsWith("org.apache.spark."))
                .findFirst()
                .orElse("")
                .startsWith("hypercube.");
    }
}
