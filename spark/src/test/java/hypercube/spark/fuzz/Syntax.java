package hypercube.spark.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A piece of SQL as a tree, which can be written in either dialect and made smaller. Each {@code $} of a template
 * stands for the next of the parts.
 */
record Syntax(Kind kind, String sparkTemplate, String duckDbTemplate, List<Syntax> parts) {
    enum Kind {
        /** It has at least a table's columns, so any other relation may take its place. */
        RELATION,
        /** A relation that Spark reads through a temporary view, and DuckDB in place. Its one part is the view's query. */
        VIEW,
        /** The query has as well-defined an answer without it. */
        OPTIONAL,
        REQUIRED
    }

    static final Syntax NOTHING = of("");

    /** @param parts trees, or anything else as its text */
    static Syntax of(String template, Object... parts) {
        return inDialects(template, template, parts);
    }

    static Syntax inDialects(String spark, String duckDb, Object... parts) {
        var trees = Stream.of(parts).map(part -> part instanceof Syntax tree ? tree : of(part.toString()));
        return new Syntax(Kind.REQUIRED, spark, duckDb, trees.toList());
    }

    static Syntax optional(String template, Object... parts) {
        return of(template, parts).as(Kind.OPTIONAL);
    }

    static Syntax table(String name) {
        return of(name).as(Kind.RELATION);
    }

    static Syntax subquery(String template, Object... parts) {
        return of("(" + template + ")", parts).as(Kind.RELATION);
    }

    static Syntax view(String template, Object... parts) {
        return of("($)", of(template, parts)).as(Kind.VIEW);
    }

    static Syntax concat(List<Syntax> parts) {
        return of(String.join("", Collections.nCopies(parts.size(), "$")), parts.toArray());
    }

    String spark() {
        if (kind != Kind.VIEW) return write(sparkTemplate, Syntax::spark);
        return "view_"
                + UUID.nameUUIDFromBytes(parts.get(0).spark().getBytes(UTF_8))
                        .toString()
                        .replace("-", "");
    }

    /** The queries of the views that Spark's text needs, by name. Each comes after those that it reads. */
    Map<String, String> views() {
        var views = new LinkedHashMap<String, String>();
        parts.forEach(part -> views.putAll(part.views()));
        if (kind == Kind.VIEW) views.put(spark(), parts.get(0).spark());
        return views;
    }

    String duckDb() {
        return write(duckDbTemplate, Syntax::duckDb);
    }

    /** The same tree with each piece of its text changed. */
    Syntax rewritten(UnaryOperator<String> change) {
        var changed = parts.stream().map(part -> part.rewritten(change));
        return new Syntax(kind, change.apply(sparkTemplate), change.apply(duckDbTemplate), changed.toList());
    }

    /** The trees that differ from this by one omission, the largest omissions first. Some of them are not valid SQL. */
    Stream<Syntax> smaller() {
        var here = switch (kind) {
            case RELATION, VIEW -> parts.stream().flatMap(Syntax::relations);
            case OPTIONAL -> Stream.of(NOTHING);
            case REQUIRED -> Stream.<Syntax>empty();
        };
        var below = IntStream.range(0, parts.size())
                .boxed()
                .flatMap(index -> parts.get(index).smaller().map(part -> with(index, part)));
        return Stream.concat(here, below);
    }

    /** The relations in this tree, the innermost first. */
    private Stream<Syntax> relations() {
        var below = parts.stream().flatMap(Syntax::relations);
        return kind == Kind.RELATION || kind == Kind.VIEW ? Stream.concat(below, Stream.of(this)) : below;
    }

    private Syntax as(Kind kind) {
        return new Syntax(kind, sparkTemplate, duckDbTemplate, parts);
    }

    private Syntax with(int index, Syntax part) {
        var changed = new ArrayList<>(parts);
        changed.set(index, part);
        return new Syntax(kind, sparkTemplate, duckDbTemplate, changed);
    }

    private String write(String template, Function<Syntax, String> dialect) {
        var pieces = template.split("\\$", -1);
        var text = new StringBuilder(pieces[0]);
        for (int i = 0; i < parts.size(); i++) {
            text.append(dialect.apply(parts.get(i))).append(pieces[i + 1]);
        }
        return text.toString();
    }
}
