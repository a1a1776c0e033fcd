package hypercube.gateway.sql;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import hypercube.gateway.result.KeptResult;
import hypercube.spark.fixes.ImplicitCast;
import hypercube.spark.foreign.ForeignTables;
import hypercube.spark.logical.SinceMarks;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.apache.spark.sql.catalyst.expressions.AesEncrypt;
import org.apache.spark.sql.catalyst.expressions.Cast;
import org.apache.spark.sql.catalyst.expressions.CommonExpressionId;
import org.apache.spark.sql.catalyst.expressions.ExprId;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.expressions.RuntimeReplaceable;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationDef;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationRef;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Sample;
import org.apache.spark.sql.catalyst.plans.logical.SubqueryAlias;
import org.apache.spark.sql.catalyst.plans.logical.UnionLoop;
import org.apache.spark.sql.catalyst.plans.logical.UnionLoopRef;
import org.apache.spark.sql.catalyst.trees.TreePattern;
import org.apache.spark.sql.catalyst.util.DateTimeUtils;
import org.apache.spark.sql.classic.Dataset;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DatetimeType;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.types.Metadata;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.TimestampType;
import org.apache.spark.unsafe.types.CalendarInterval;
import org.apache.spark.unsafe.types.UTF8String;
import scala.Enumeration;
import scala.Product;

/**
 * A hash that two queries have in common only if the result of one is a correct result of the other, on any gateway.
 *
 * <p>It covers every field of the analysed plan, the snapshots that it reads, and the session's SQL settings. So spacing,
 * comments and the aliases of tables make no difference, and the names of columns do. Spark's canonical form would not do:
 * it drops names, and reorders sums and conjunctions, whose order decides rounding and errors.
 *
 * <p>A query has no digest if it depends on chance, the clock or the user, or if its plan holds an object of a kind that
 * is not known here, such as a listing of files.
 */
sealed class PlanDigest permits ProvenanceDigest {
    static final String SNAPSHOT = "hypercube.snapshot";
    private static final Pattern TIME_OF_DAY = Pattern.compile("[\\s\\p{Cntrl}]*+(T|\\d++:)");

    private final Hasher hasher = Hashing.sha256().newHasher();

    /** Each analysis numbers columns, CTEs and common expressions anew, so they are hashed in order of appearance. */
    private final Map<Object, Integer> ordinals = new HashMap<>();

    static Optional<String> of(Dataset<?> query) {
        var digest = new PlanDigest();
        var settings = new TreeMap<>(asJava(query.sparkSession().conf().getAll()));
        settings.keySet().removeIf(key -> !key.startsWith("spark.sql."));
        boolean whole = digest.add(settings.toString())
                && digest.add(query.schema())
                && digest.add(ForeignTables.withSnapshots(
                        query.sparkSession(), query.queryExecution().analyzed()));
        return whole ? Optional.of(digest.hash()) : Optional.empty();
    }

    String hash() {
        return hasher.hash().toString();
    }

    /** False if the part leaves the query without a digest. */
    boolean add(Object part) {
        if (part instanceof SubqueryAlias alias) {
            return add(alias.child());
        }
        addText(
                part instanceof scala.collection.Seq || part == null
                        ? ""
                        : part.getClass().getName());
        if (part == null || isPlainValue(part)) {
            return addText(String.valueOf(part));
        } else if (part instanceof UTF8String text) {
            return add(text.getBytes());
        } else if (part instanceof byte[] bytes) {
            return addText(HexFormat.of().formatHex(bytes));
        } else if (part instanceof DataType type) {
            return addText(type.json());
        } else if (part instanceof ExprId || part instanceof CommonExpressionId) {
            return addOrdinalOf(part);
        } else if (part instanceof scala.collection.Seq<?> elements) {
            return addAll(asJava(elements));
        } else if (part instanceof GenericInternalRow row) {
            return addAll(Arrays.asList(row.values()));
        }
        return addNode(part);
    }

    /** For all but plain values and lists. */
    boolean addNode(Object part) {
        if (part instanceof DataSourceV2Relation scan) {
            String snapshot = scan.table().properties().get(SNAPSHOT);
            return snapshot != null && SinceMarks.areAllOptionsOf(scan) && add(snapshot) && add(scan.output());
        }
        Optional<KeptResult> kept = KeptResult.scannedBy(part);
        if (kept.isPresent()) {
            return add(kept.get().run()) && add(((LogicalPlan) part).output());
        }
        return part instanceof Product node && !varies(node) && addFieldsOf(node);
    }

    boolean addFieldsOf(Product node) {
        for (int field = 0; field < node.productArity(); field++) {
            Object value = node.productElement(field);
            boolean numbersACte = value instanceof Long
                    && (node instanceof CTERelationDef
                            || node instanceof CTERelationRef
                            || node instanceof UnionLoop
                            || node instanceof UnionLoopRef);
            if (!(numbersACte ? addOrdinalOf(value) : add(value))) {
                return false;
            }
        }
        // A written cast may round where an implicit one may not, and only a tag tells them apart.
        if (node instanceof Cast cast && ImplicitCast.unapply(cast).isEmpty()) {
            addText("written");
        }
        // Spark keeps a column's identity outside of its fields.
        return !(node instanceof NamedExpression column) || add(column.exprId());
    }

    boolean addAll(Collection<?> parts) {
        return add(parts.size()) && parts.stream().allMatch(this::add);
    }

    private boolean addOrdinalOf(Object identifier) {
        return add(ordinals.computeIfAbsent(identifier, first -> ordinals.size()));
    }

    boolean addText(String text) {
        hasher.putInt(text.length()).putUnencodedChars(text);
        return true;
    }

    /** Whether its text tells it from every other value of its class. */
    private static boolean isPlainValue(Object part) {
        return part instanceof String
                || part instanceof Number
                || part instanceof Boolean
                || part instanceof Character
                || part instanceof Decimal
                || part instanceof CalendarInterval
                || part instanceof Metadata
                || part instanceof Enum
                || part instanceof Enumeration.Value;
    }

    private static boolean varies(Product node) {
        return node instanceof Sample
                || node instanceof AesEncrypt
                || node instanceof Cast cast && mayReadTheClock(cast)
                || node instanceof RuntimeReplaceable function
                        && function.replacement().exists(part -> part instanceof Cast cast && mayReadTheClock(cast))
                || node instanceof Expression expression
                        && (!expression.deterministic() || expression.containsPattern(TreePattern.CURRENT_LIKE()));
    }

    /**
     * Spark casts the constants 'now', 'today' and their like to the time at which the query runs, in to_date too. A time of day
     * gets the date on which it runs.
     */
    private static boolean mayReadTheClock(Cast cast) {
        Expression text = cast.child();
        // A function such as nvl becomes foldable only once the optimiser has replaced it.
        boolean constant = text.foldable() || text.references().isEmpty() && text.exists(Literal.class::isInstance);
        if (!(cast.dataType() instanceof DatetimeType && text.dataType() instanceof StringType && constant)) {
            return false;
        }
        return !(text instanceof Literal)
                || cast.dataType() instanceof TimestampType
                        && TIME_OF_DAY.matcher(text.toString()).lookingAt()
                || DateTimeUtils.convertSpecialDate(text.toString(), ZoneOffset.UTC)
                        .isDefined();
    }
}
