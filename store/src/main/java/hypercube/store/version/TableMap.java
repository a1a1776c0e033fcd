package hypercube.store.version;

import com.google.common.collect.Iterators;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import scala.collection.immutable.TreeMap;
import scala.jdk.javaapi.CollectionConverters;
import scala.math.Ordering$;

/** A version's snapshots, in the order of their names. A changed copy shares all but its changes with the original. */
final class TableMap extends AbstractMap<String, Snapshot> {
    static final TableMap EMPTY =
            new TableMap(new TreeMap<>(Ordering$.MODULE$.comparatorToOrdering(Comparator.<String>naturalOrder())));

    private final TreeMap<String, Snapshot> tables;

    private TableMap(TreeMap<String, Snapshot> tables) {
        this.tables = tables;
    }

    static TableMap of(Map<String, Snapshot> tables) {
        return tables instanceof TableMap same ? same : EMPTY.with(tables, Set.of());
    }

    /** Just the given tables, in a map that shares what it can with this one. */
    TableMap changedTo(Map<String, Snapshot> all) {
        return with(
                all, keySet().stream().filter(name -> !all.containsKey(name)).toList());
    }

    TableMap with(Map<String, Snapshot> changed, Collection<String> dropped) {
        TreeMap<String, Snapshot> next = tables;
        for (String name : dropped) {
            next = next.removed(name);
        }
        for (var table : changed.entrySet()) {
            if (!table.getValue().equals(get(table.getKey()))) {
                next = next.updated(table.getKey(), table.getValue());
            }
        }
        return new TableMap(next);
    }

    @Override
    public Snapshot get(Object name) {
        return name instanceof String text ? tables.getOrElse(text, () -> null) : null;
    }

    @Override
    public boolean containsKey(Object name) {
        return get(name) != null;
    }

    @Override
    public Set<Entry<String, Snapshot>> entrySet() {
        return new AbstractSet<>() {
            @Override
            public Iterator<Entry<String, Snapshot>> iterator() {
                return Iterators.transform(
                        CollectionConverters.asJava(tables.iterator()), table -> Map.entry(table._1(), table._2()));
            }

            @Override
            public int size() {
                return tables.size();
            }
        };
    }
}
