package hypercube.spark;

import java.util.concurrent.ThreadLocalRandom;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.SQLContext;
import org.apache.spark.sql.sources.BaseRelation;
import org.apache.spark.sql.sources.RelationProvider;
import org.apache.spark.sql.sources.TableScan;
import org.apache.spark.sql.types.StructType;
import scala.collection.immutable.Map;

/** A data source that changes between two readings, as a database may: each of 200,000 ids has another partner. */
public final class LiveTable implements RelationProvider {
    @Override
    public BaseRelation createRelation(SQLContext context, Map<String, String> options) {
        return new Partners(context);
    }

    private static final class Partners extends BaseRelation implements TableScan {
        private final SQLContext context;

        Partners(SQLContext context) {
            this.context = context;
        }

        @Override
        public SQLContext sqlContext() {
            return context;
        }

        @Override
        public StructType schema() {
            return StructType.fromDDL("id BIGINT, partner BIGINT");
        }

        @Override
        public RDD<Row> buildScan() {
            return context.range(0, 200_000, 1, 16)
                    .javaRDD()
                    .map(row -> RowFactory.create(
                            row.getLong(0), ThreadLocalRandom.current().nextLong(200_000)))
                    .rdd();
        }
    }
}
