package hypercube.gateway.internals;

import java.util.UUID;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.connect.service.SparkConnectService;
import org.apache.spark.sql.connect.service.SparkConnectService$;
import org.sparkproject.connect.grpc.BindableService;
import org.sparkproject.connect.grpc.Metadata;

/** Spark's Connect service without Spark's listener, which has neither TLS nor more than one token. */
public final class ConnectService {
    /** The active gateway's address. A standby puts it in each call that it forwards, and in that call's answer. */
    public static final Metadata.Key<String> FORWARDED_TO =
            Metadata.Key.of("hypercube-forwarded-to", Metadata.ASCII_STRING_MARSHALLER);

    private ConnectService() {}

    /** Starting the service opens that listener for a moment: on loopback, under a token that nobody has. */
    public static SparkConf hideListener(SparkConf conf) {
        return conf.set("spark.connect.grpc.binding.address", "127.0.0.1")
                .set("spark.connect.grpc.binding.port", "0")
                .set("spark.connect.authenticate.token", UUID.randomUUID().toString());
    }

    public static BindableService start(SparkContext spark) {
        BudgetedResultGetter.install(spark);
        StreamedJobs.install(spark);
        SparkConnectService.start(spark);
        SparkConnectService$.MODULE$.server().shutdownNow();
        return new SparkConnectService(false);
    }
}
