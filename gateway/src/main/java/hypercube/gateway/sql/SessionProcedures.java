package hypercube.gateway.sql;

import static hypercube.gateway.access.UserRole.ANALYST;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.apache.spark.sql.catalyst.util.QuotingUtils.quoteIdentifier;
import static scala.jdk.javaapi.CollectionConverters.asJava;

import com.google.common.hash.Hashing;
import hypercube.gateway.access.SessionSettingsGuard;
import hypercube.gateway.internals.SparkInternals;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.analysis.NoSuchNamespaceException;
import org.apache.spark.sql.catalyst.catalog.CatalogTable;
import org.apache.spark.sql.catalyst.catalog.SessionCatalog;
import org.apache.spark.sql.catalyst.catalog.TemporaryViewRelation;
import org.apache.spark.sql.catalyst.catalog.VariableDefinition;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.ExpressionInfo;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.SpecializedGetters;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.util.ArrayData;
import org.apache.spark.sql.catalyst.util.MapData;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import org.apache.spark.sql.execution.datasources.PartitioningAwareFileIndex;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.types.TimestampType;
import org.apache.spark.types.variant.Variant;
import org.apache.spark.unsafe.types.UTF8String;
import org.apache.spark.unsafe.types.VariantVal;

/**
 * Tells a client what its session holds, so that it can make the same at another gateway. Repeating the statements
 * would not do: {@code CALL pin()} or a variable that is set from a query would come out differently.
 */
final class SessionProcedures {
    static final List<Procedure> ALL = List.of(new Procedure(
            "session_state",
            "Lists the session's settings, variables, views and functions, for a client that may have to make them again.",
            ANALYST,
            List.of(),
            SessionProcedures::state));

    private SessionProcedures() {}

    private static ProcedureResult state(ProcedureCall call) {
        SparkSession session = call.session();
        SessionCatalog catalog = session.sessionState().catalog();
        return ProcedureResult.rows(
                "item STRING, digest STRING, restore ARRAY<STRING>, remove STRING",
                Stream.of(
                                settings(call),
                                Stream.of(namespace(session)),
                                variables(session),
                                views(catalog),
                                functions(catalog),
                                call.user().mayDoAnything() ? sharedViews(catalog) : Stream.<Row>empty())
                        .flatMap(items -> items)
                        .toList());
    }

    /** Only those that differ from the gateway's own, and that the caller may set. */
    private static Stream<Row> settings(ProcedureCall call) {
        return new TreeMap<>(asJava(call.session().conf().getAll()))
                .entrySet().stream()
                        .filter(setting -> !setting.getValue()
                                .equals(call.serverContext().conf().get(setting.getKey(), null)))
                        .filter(setting -> call.user().mayDoAnything()
                                || SessionSettingsGuard.maySet(setting.getKey(), setting.getValue()))
                        .map(setting -> value(
                                "setting " + setting.getKey(),
                                List.of("SET %s=%s"
                                        .formatted(
                                                quoteIdentifier(setting.getKey()),
                                                quoteIdentifier(setting.getValue()))),
                                "RESET " + quoteIdentifier(setting.getKey())));
    }

    private static Row namespace(SparkSession session) {
        var catalogs = session.sessionState().catalogManager();
        String name = Stream.concat(Stream.of(catalogs.currentCatalog().name()), Stream.of(catalogs.currentNamespace()))
                .map(part -> quoteIdentifier(part))
                .collect(joining("."));
        return value("namespace", List.of("USE " + name), null);
    }

    private static Stream<Row> variables(SparkSession session) {
        return SparkInternals.variables(session).stream().map(SessionProcedures::variable);
    }

    private static Row variable(VariableDefinition variable) {
        String name = quoteIdentifier(variable.identifier().name());
        DataType type = withoutComments(variable.currentValue().dataType());
        return value(
                "variable " + variable.identifier().name(),
                List.of(
                        "DECLARE OR REPLACE VARIABLE %s %s DEFAULT %s"
                                .formatted(name, type.sql(), variable.defaultValueSQL()),
                        "SET VARIABLE %s = %s"
                                .formatted(
                                        name, constant(variable.currentValue().value(), type))),
                "DROP TEMPORARY VARIABLE " + name);
    }

    /** A field's comment may come from another's file, and Spark does not escape its backslashes when it writes SQL. */
    private static DataType withoutComments(DataType type) {
        if (type instanceof ArrayType array) {
            return new ArrayType(withoutComments(array.elementType()), array.containsNull());
        } else if (type instanceof MapType map) {
            return new MapType(
                    withoutComments(map.keyType()), withoutComments(map.valueType()), map.valueContainsNull());
        } else if (type instanceof StructType struct) {
            return new StructType(Stream.of(struct.fields())
                    .map(field -> DataTypes.createStructField(
                            field.name(), withoutComments(field.dataType()), field.nullable()))
                    .toArray(StructField[]::new));
        }
        return type;
    }

    private static Stream<Row> views(SessionCatalog catalog) {
        return asJava(catalog.getTempViewNames()).stream()
                .map(name -> definition(
                        "view " + name,
                        textOf(catalog.getRawTempView(name).get()),
                        "DROP VIEW " + quoteIdentifier(name)));
    }

    /** These belong to the gateway, so no statement restores them, and another session may drop one at any moment. */
    private static Stream<Row> sharedViews(SessionCatalog catalog) {
        var texts = new TreeMap<String, String>();
        var global = catalog.globalTempViewManager();
        for (String name : asJava(global.listViewNames("*"))) {
            global.get(name).foreach(view -> texts.put(catalog.globalTempDatabase() + "." + name, textOf(view)));
        }
        var permanent = catalog.externalCatalog();
        for (String database : asJava(permanent.listDatabases())) {
            try {
                for (CatalogTable view : asJava(permanent.getTablesByName(database, permanent.listTables(database)))) {
                    texts.put(
                            database + "." + view.identifier().table(),
                            view.schema().toDDL()
                                    + view.viewText()
                                    + view.storage().locationUri());
                }
            } catch (Exception failed) {
                if (!(failed instanceof NoSuchNamespaceException)) {
                    throw failed;
                }
            }
        }
        return texts.entrySet().stream()
                .map(view ->
                        RowFactory.create("shared view " + view.getKey(), digest(view.getValue()), List.of(), null));
    }

    private static String textOf(TemporaryViewRelation stored) {
        CatalogTable view = stored.tableMeta();
        String source = stored.plan().isDefined()
                ? sourceOf(stored.plan().get())
                : view.viewText().toString();
        return view.schema().toDDL() + source + new TreeMap<>(asJava(view.properties()));
    }

    /**
     * What a view without a text reads: its files, and how. Any other plan is known by its columns' identities, which no
     * second plan shares, so such a view is never taken to have come out the same.
     */
    private static String sourceOf(LogicalPlan plan) {
        if (plan instanceof LogicalRelation scan
                && scan.relation() instanceof HadoopFsRelation files
                && files.location() instanceof PartitioningAwareFileIndex listing) {
            return files.fileFormat().getClass().getName()
                    + new TreeMap<>(asJava(files.options()))
                    + asJava(listing.allFiles()).stream()
                            .map(file -> file.getPath() + " " + file.getLen() + " " + file.getModificationTime())
                            .sorted()
                            .toList();
        }
        return asJava(plan.output()).stream().map(Attribute::exprId).toList().toString();
    }

    private static Stream<Row> functions(SessionCatalog catalog) {
        return asJava(catalog.listTemporaryFunctions()).stream().map(name -> {
            ExpressionInfo function = catalog.lookupFunctionInfo(name);
            String text = function.getClassName()
                    + String.valueOf(function.getUsage()).replaceFirst("createTime\":\"\\d+", "");
            return definition(
                    "function " + name.funcName(), text, "DROP TEMPORARY FUNCTION " + quoteIdentifier(name.funcName()));
        });
    }

    /** An item that these statements give exactly, whenever they are run. */
    private static Row value(String item, List<String> restore, String remove) {
        return RowFactory.create(item, digest(restore.toString()), restore, remove);
    }

    /** An item that only its own statement can make again. The digest shows whether it has come out the same. */
    private static Row definition(String item, String text, String remove) {
        return RowFactory.create(item, digest(text), null, remove);
    }

    private static String digest(String text) {
        return Hashing.sha256().hashString(text, UTF_8).toString().substring(0, 16);
    }

    /** SQL for a value. Spark's own would depend on the session's time zone, escapes and substitution of variables. */
    private static String constant(Object value, DataType type) {
        String sql;
        if (value == null) {
            sql = "NULL";
        } else if (value instanceof UTF8String text) {
            sql = "X'" + HexFormat.of().formatHex(text.getBytes()) + "'";
        } else if (value instanceof VariantVal variant) {
            sql = variant(new Variant(variant.getValue(), variant.getMetadata()));
        } else if (type instanceof TimestampType) {
            sql = "timestamp_micros(" + value + ")";
        } else if (type instanceof ArrayType array) {
            var elements = (ArrayData) value;
            sql = call("array", elements.numElements(), i -> element(elements, i, array.elementType()));
        } else if (type instanceof MapType map) {
            var entries = (MapData) value;
            sql = call(
                    "map",
                    entries.numElements(),
                    i -> element(entries.keyArray(), i, map.keyType()) + ", "
                            + element(entries.valueArray(), i, map.valueType()));
        } else if (type instanceof StructType struct) {
            sql = call(
                    "struct",
                    struct.size(),
                    i -> element((InternalRow) value, i, struct.apply(i).dataType()));
        } else {
            sql = new Literal(value, type).sql();
        }
        return "CAST(%s AS %s)".formatted(sql, type.sql());
    }

    /** JSON has no dates and only one kind of number, so it serves only for the parts that it keeps exactly. */
    private static String variant(Variant value) {
        if (survivesJson(value)) {
            return "parse_json(%s)".formatted(text(value.toJson(ZoneOffset.UTC)));
        }
        String typed = switch (value.getType()) {
            case OBJECT ->
                "to_variant_object(%s)".formatted(call("map", value.objectSize(), i -> {
                    var field = value.getFieldAtIndex(i);
                    return text(field.key) + ", " + variant(field.value);
                }));
            case ARRAY -> call("array", value.arraySize(), i -> variant(value.getElementAtIndex(i)));
            case DECIMAL -> value.getDecimalWithOriginalScale().toPlainString() + "BD";
            case DOUBLE -> constant(value.getDouble(), DataTypes.DoubleType);
            case FLOAT -> constant(value.getFloat(), DataTypes.FloatType);
            case DATE -> constant((int) value.getLong(), DataTypes.DateType);
            case TIMESTAMP -> constant(value.getLong(), DataTypes.TimestampType);
            case TIMESTAMP_NTZ -> constant(value.getLong(), DataTypes.TimestampNTZType);
            case BINARY -> constant(value.getBinary(), DataTypes.BinaryType);
            default -> "raise_error('No SQL gives a VARIANT that holds a %s.')".formatted(value.getType());
        };
        return "CAST(%s AS VARIANT)".formatted(typed);
    }

    private static boolean survivesJson(Variant value) {
        return switch (value.getType()) {
            case NULL, BOOLEAN, LONG, STRING -> true;
            case DECIMAL ->
                value.getDecimalWithOriginalScale().scale() > 0
                        && value.getDecimalWithOriginalScale().equals(value.getDecimal());
            case OBJECT ->
                IntStream.range(0, value.objectSize()).allMatch(i -> survivesJson(value.getFieldAtIndex(i).value));
            case ARRAY -> IntStream.range(0, value.arraySize()).allMatch(i -> survivesJson(value.getElementAtIndex(i)));
            default -> false;
        };
    }

    private static String text(String value) {
        return constant(UTF8String.fromString(value), DataTypes.StringType);
    }

    private static String element(SpecializedGetters container, int index, DataType type) {
        return constant(container.isNullAt(index) ? null : container.get(index, type), type);
    }

    private static String call(String function, int arguments, IntFunction<String> argument) {
        return IntStream.range(0, arguments).mapToObj(argument).collect(joining(", ", function + "(", ")"));
    }
}
