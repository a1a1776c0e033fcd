package hypercube.gateway.result;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.commons.lang3.StringUtils;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Cast;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.util.ArrayData;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.DatetimeType;
import org.apache.spark.sql.types.FractionalType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import scala.Option;

/**
 * The first rings or paths of a result, as the text that a page draws. A result can be drawn if it has the array
 * {@code accounts} and the array of structs {@code hops}, as those of {@code rings} and {@code paths} do.
 */
public final class RingNetwork {
    /** The field of a result's report. */
    public static final String FIELD = "network";

    public static final int USUAL_ROWS = 20;

    private static final int MOST_HOPS = 32;
    private static final int MOST_FIELDS = 24;
    private static final int MOST_CHARACTERS = 80;

    private final StructType schema;
    private final String timeZone;
    private final int accounts;
    private final int hops;

    private RingNetwork(StructType schema, String timeZone) {
        this.schema = schema;
        this.timeZone = timeZone;
        this.accounts = indexOf(schema, field -> isArray(field, "accounts"));
        this.hops = indexOf(schema, field -> isArray(field, "hops") && elementOf(field) instanceof StructType);
    }

    /** Empty if the query's result cannot be drawn. */
    public static Optional<RingNetwork> of(Dataset<?> query) {
        String timeZone = query.sparkSession().conf().get("spark.sql.session.timeZone");
        return Optional.of(new RingNetwork(query.schema(), timeZone))
                .filter(network -> network.accounts >= 0 && network.hops >= 0);
    }

    /** @param rows how many the whole result has */
    public ObjectNode describe(List<InternalRow> first, long rows) {
        List<Integer> shown = IntStream.range(0, hop().size())
                .filter(field -> field < MOST_FIELDS || field == amount() || field == time())
                .boxed()
                .toList();
        ObjectNode network = JsonNodeFactory.instance.objectNode().put("rows", rows);
        network.put("amount", shown.indexOf(amount())).put("time", shown.indexOf(time()));
        ArrayNode names = network.putArray("fields");
        shown.forEach(field -> names.add(hop().apply(field).name()));
        ArrayNode routes = network.putArray("routes");
        first.stream().filter(this::isRoute).forEach(row -> describe(row, shown, routes.addObject()));
        return network;
    }

    /** A ring has a hop for each account, and a path has one less. */
    private boolean isRoute(InternalRow row) {
        if (row.isNullAt(accounts) || row.isNullAt(hops)) {
            return false;
        }
        int count = row.getArray(hops).numElements();
        int more = row.getArray(accounts).numElements() - count;
        return count >= 1 && count <= MOST_HOPS && (more == 0 || more == 1);
    }

    private void describe(InternalRow row, List<Integer> shown, ObjectNode route) {
        ArrayNode names = route.putArray("accounts");
        DataType account = elementOf(schema.apply(accounts));
        // A name is never cut short, since two accounts might then be drawn as one.
        for (Object name : row.getArray(accounts).toObjectArray(account)) {
            names.add(text(name, account));
        }
        ArrayNode steps = route.putArray("hops");
        ArrayData all = row.getArray(hops);
        for (int step = 0; step < all.numElements(); step++) {
            InternalRow fields = all.isNullAt(step) ? null : all.getStruct(step, hop().size());
            ArrayNode values = steps.addArray();
            for (int field : shown) {
                DataType type = hop().apply(field).dataType();
                Object value = fields == null ? null : fields.get(field, type);
                values.add(StringUtils.abbreviate(text(value, type), MOST_CHARACTERS));
            }
        }
    }

    private String text(Object value, DataType type) {
        return value == null
                ? "NULL"
                : String.valueOf(
                        new Cast(new Literal(value, type), DataTypes.StringType, Option.apply(timeZone)).eval(null));
    }

    private StructType hop() {
        return (StructType) elementOf(schema.apply(hops));
    }

    private int amount() {
        return fieldFor("amount", FractionalType.class);
    }

    private int time() {
        return fieldFor("time", DatetimeType.class);
    }

    /** The field that the search was given for this role, or else the one of the role's name, or the first of its type. */
    private int fieldFor(String role, Class<?> type) {
        var roles = schema.apply(hops).metadata();
        String name = roles.contains(role) ? roles.getString(role) : role;
        int named = indexOf(hop(), field -> field.name().equalsIgnoreCase(name));
        return named >= 0 ? named : indexOf(hop(), field -> type.isInstance(field.dataType()));
    }

    private static boolean isArray(StructField field, String name) {
        return field.name().equalsIgnoreCase(name) && field.dataType() instanceof ArrayType;
    }

    private static DataType elementOf(StructField array) {
        return ((ArrayType) array.dataType()).elementType();
    }

    private static int indexOf(StructType struct, Predicate<StructField> isWanted) {
        return IntStream.range(0, struct.size())
                .filter(field -> isWanted.test(struct.apply(field)))
                .findFirst()
                .orElse(-1);
    }
}
