package hypercube.spark;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.spark.Dependency;
import org.apache.spark.Partition;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.SQLContext;
import org.apache.spark.sql.sources.BaseRelation;
import org.apache.spark.sql.sources.RelationProvider;
import org.apache.spark.sql.sources.TableScan;
import org.apache.spark.sql.types.StructType;
import scala.collection.Iterator;
import scala.collection.immutable.Map;
import scala.jdk.javaapi.CollectionConverters;
import scala.reflect.ClassTag;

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
            return new Reading(context.sparkContext());
        }
    }

    private record Split(int index) implements Partition {}

    @SuppressWarnings("serial")
    private static final class Reading extends RDD<Row> {
        private static final int SPLITS = 16;
        private static final long ROWS = 200_000;

        Reading(SparkContext context) {
            super(
                    context,
                    CollectionConverters.asScala(List.<Dependency<?>>of()).toSeq(),
                    ClassTag.apply(Row.class));
        }

        @Override
        public Partition[] getPartitions() {
            return IntStream.range(0, SPLITS).mapToObj(Split::new).toArray(Partition[]::new);
        }

        @Override
        public Iterator<Row> compute(Partition split, TaskContext task) {
            return CollectionConverters.asScala(LongStream.iterate(split.index(), id -> id < ROWS, id -> id + SPLITS)
                    .mapToObj(id ->
                            RowFactory.create(id, ThreadLocalRandom.current().nextLong(ROWS)))
                    .iterator());
        }
    }
}
