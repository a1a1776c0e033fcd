package hypercube.cli.terminal;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.sql.Row;
import scala.jdk.javaapi.CollectionConverters;

/** One value of a result, as JSON and as text. Dates, times and intervals arrive as text already. */
final class ValueFormatter {
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

    private ValueFormatter() {}

    static List<JsonNode> allOf(Row row) {
        return IntStream.range(0, row.size())
                .mapToObj(row::get)
                .map(ValueFormatter::of)
                .toList();
    }

    static String text(JsonNode cell) {
        if (cell.isBigDecimal()) {
            return cell.decimalValue().toPlainString();
        }
        return cell.isNull() ? "NULL" : cell.isValueNode() ? cell.asText() : cell.toString();
    }

    private static JsonNode of(Object value) {
        if (value == null) {
            return NODES.nullNode();
        } else if (value instanceof Boolean truth) {
            return NODES.booleanNode(truth);
        } else if (value instanceof BigDecimal decimal) {
            return DecimalNode.valueOf(decimal);
        } else if (value instanceof Double || value instanceof Float) {
            return NODES.numberNode(Double.parseDouble(value.toString()));
        } else if (value instanceof Number whole) {
            return NODES.numberNode(whole.longValue());
        } else if (value instanceof byte[] bytes) {
            return NODES.textNode(HexFormat.of().formatHex(bytes));
        } else if (value instanceof scala.collection.Map<?, ?> map) {
            var object = NODES.objectNode();
            CollectionConverters.asJava(map).forEach((key, entry) -> object.set(text(of(key)), of(entry)));
            return object;
        } else if (value instanceof scala.collection.Seq<?> elements) {
            var array = NODES.arrayNode();
            CollectionConverters.asJava(elements).forEach(element -> array.add(of(element)));
            return array;
        } else if (value instanceof Row struct) {
            var object = NODES.objectNode();
            var names = struct.schema().fieldNames();
            IntStream.range(0, names.length).forEach(field -> object.set(names[field], of(struct.get(field))));
            return object;
        }
        return NODES.textNode(value.toString());
    }
}
