package hypercube.gateway.sql;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import hypercube.gateway.night.Provenance;
import hypercube.gateway.query.ServerContext;
import hypercube.gateway.result.KeptResult;
import hypercube.spark.foreign.ForeignTables;
import hypercube.spark.foreign.TableState;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Pattern;
import org.apache.spark.sql.catalyst.analysis.ResolvedInlineTable;
import org.apache.spark.sql.catalyst.catalog.SQLFunction;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.AttributeReference;
import org.apache.spark.sql.catalyst.expressions.CurrentUser;
import org.apache.spark.sql.catalyst.expressions.ExpressionWithRandomSeed;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.NamedLambdaVariable;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.catalyst.expressions.UserDefinedExpression;
import org.apache.spark.sql.catalyst.expressions.VariableReference;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationRef;
import org.apache.spark.sql.catalyst.plans.logical.CollectMetrics;
import org.apache.spark.sql.catalyst.plans.logical.LeafNode;
import org.apache.spark.sql.catalyst.plans.logical.LocalRelation;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.OneRowRelation;
import org.apache.spark.sql.catalyst.plans.logical.Range;
import org.apache.spark.sql.catalyst.plans.logical.Sample;
import org.apache.spark.sql.catalyst.plans.logical.UnionLoopRef;
import org.apache.spark.sql.catalyst.plans.logical.View;
import org.apache.spark.sql.catalyst.util.GenericArrayData;
import org.apache.spark.sql.catalyst.util.MapData;
import org.apache.spark.sql.classic.Dataset;
import org.apache.spark.sql.execution.ExternalRDD;
import org.apache.spark.sql.execution.LogicalRDD;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.unsafe.types.VariantVal;
import scala.Product;

/**
 * Hashes a query's analysed plan and the states that it reads, for its {@link Provenance}. Unlike a {@link PlanDigest} it
 * compares a query with itself in an earlier run of its night. So chance and the clock do not count, and the query's text, the
 * settings and the store's version are compared elsewhere.
 *
 * <p>An object of a kind that is not known here, such as an RDD or the code of a UDF, equals only itself. A table of a kind that
 * is not known here equals nothing.
 */
final class ProvenanceDigest extends PlanDigest {
    /** Spark puts this into the metadata of a column that is taken from a DataFrame, and so into the types of structs. */
    private static final Pattern DATASET_NUMBER = Pattern.compile("\"__dataset_id\":\\d++");

    /** The packages whose case classes are told apart by their fields. */
    private static final Pattern KNOWN_CODE = Pattern.compile("(org\\.apache\\.spark|scala|hypercube)\\.");

    /** Weak keys are compared by identity. */
    private static final LoadingCache<Object, String> IDENTITIES = CacheBuilder.newBuilder()
            .weakKeys()
            .build(CacheLoader.from(() -> UUID.randomUUID().toString()));

    private final String user;
    private boolean followsFromText = true;

    /** A DataFrame keeps its seeds. Those of a text are drawn anew in each analysis unless they are written, and the text counts. */
    private boolean isInDataFrame;

    private ProvenanceDigest(String user) {
        this.user = user;
    }

    static Provenance provenanceOf(Dataset<?> query) {
        var digest = new ProvenanceDigest(query.sparkSession().conf().get(ServerContext.CALLER, ""));
        LogicalPlan plan = ForeignTables.withStates(
                query.sparkSession(), query.queryExecution().analyzed());
        return digest.add(query.schema()) && digest.add(plan)
                ? new Provenance(digest.hash(), digest.followsFromText)
                : Provenance.UNKNOWN;
    }

    @Override
    boolean addText(String text) {
        return super.addText(DATASET_NUMBER.matcher(text).replaceAll(""));
    }

    @Override
    boolean addNode(Object part) {
        // Names within a plan can hold the numbers of one analysis. Those of the result and of the tables count.
        if (part instanceof AttributeReference column) {
            return addAll(List.of(column.exprId(), column.dataType()));
        } else if (part instanceof Alias alias) {
            return addAll(List.of(alias.exprId(), alias.child()));
        } else if (part instanceof NamedLambdaVariable variable) {
            return addAll(List.of(variable.exprId(), variable.dataType()));
        } else if (part instanceof LeafNode leaf) {
            return addLeaf((LogicalPlan) leaf);
        } else if (part instanceof View view) {
            return addView(view);
        } else if (part instanceof CollectMetrics observed) {
            // It changes no row, and has the number of its DataFrame.
            return add(observed.child());
        } else if (part instanceof SQLFunction function) {
            return addChangeable(List.of(function.exprText(), function.queryText()));
        } else if (part instanceof VariableReference variable) {
            return addChangeable(variable.varDef().currentValue());
        } else if (part instanceof CurrentUser) {
            return addChangeable(user);
        } else if (part instanceof UserDefinedExpression) {
            // A class of the same name may have other code in another process.
            return addIdentityOf(ProvenanceDigest.class) && addFieldsOf((Product) part);
        }
        return part instanceof Product node
                        && KNOWN_CODE.matcher(node.getClass().getName()).lookingAt()
                ? addFieldsOf(isInDataFrame ? node : withoutSeed(node))
                : addValue(part);
    }

    private boolean addLeaf(LogicalPlan leaf) {
        Optional<KeptResult> kept = KeptResult.scannedBy(leaf);
        if (kept.isPresent()) {
            return addChangeable(kept.get().run()) && addColumnsOf(leaf);
        } else if (leaf instanceof TableState table) {
            followsFromText &= table.isPinned();
            return add(table.id()) && addColumnsOf(table);
        } else if (leaf instanceof DataSourceV2Relation scan) {
            // The store's tables are read in the night's version, whichever one a DataFrame was built on.
            return scan.table().properties().containsKey(SNAPSHOT)
                    && addAll(List.of(scan.name(), scan.timeTravelSpec(), new TreeMap<>(scan.options()).toString()))
                    && addColumnsOf(scan);
        }
        boolean holdsItsRows = leaf instanceof LocalRelation
                || leaf instanceof ResolvedInlineTable
                || leaf instanceof OneRowRelation
                || leaf instanceof Range
                || leaf instanceof CTERelationRef
                || leaf instanceof UnionLoopRef
                || leaf instanceof LogicalRDD
                || leaf instanceof ExternalRDD;
        return holdsItsRows && addFieldsOf(leaf);
    }

    private boolean addColumnsOf(LogicalPlan table) {
        return add(table.output()) && asJava(table.output()).stream().allMatch(column -> add(column.name()));
    }

    private boolean addView(View view) {
        boolean wasInDataFrame = isInDataFrame;
        isInDataFrame |= view.isTempViewStoringAnalyzedPlan();
        boolean isWhole = addChangeable(view.desc().viewText()) && add(view.child());
        isInDataFrame = wasInDataFrame;
        return isWhole;
    }

    private static Product withoutSeed(Product node) {
        if (node instanceof ExpressionWithRandomSeed random && random.seedExpression() instanceof Literal) {
            return random.withNewSeed(0);
        }
        return node instanceof Sample sample
                ? new Sample(sample.lowerBound(), sample.upperBound(), sample.withReplacement(), 0, sample.child())
                : node;
    }

    private boolean addValue(Object part) {
        if (part instanceof Class<?> type) {
            return add(type.getName());
        } else if (part instanceof UnsafeRow row) {
            return add(row.getBytes());
        } else if (part instanceof GenericArrayData constant) {
            return addAll(Arrays.asList(constant.array()));
        } else if (part instanceof MapData constant) {
            return add(constant.keyArray()) && add(constant.valueArray());
        } else if (part instanceof VariantVal constant) {
            return add(constant.getValue()) && add(constant.getMetadata());
        } else if (part instanceof scala.collection.Iterable<?> elements) {
            return add(elements.toList());
        }
        return addIdentityOf(part);
    }

    private boolean addIdentityOf(Object part) {
        return addChangeable(IDENTITIES.getUnchecked(part));
    }

    private boolean addChangeable(Object part) {
        followsFromText = false;
        return part instanceof List<?> parts ? addAll(parts) : add(part);
    }
}
