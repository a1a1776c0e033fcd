package hypercube.spark.fuzz;

/**
 * Draws queries over names that ignore case, some of which also look at a name's spelling. DuckDB's own collations are
 * not trusted: it gets plain text, and {@code lower} wherever names are compared.
 */
final class CollationGrammar {
    private static final String COLLATE = " COLLATE UTF8_LCASE";

    /** Stands before the parentheses around a name that is compared. A template has {@code @} for it. */
    private static final String COMPARED = "/* compared */";

    private final Dice dice;

    CollationGrammar(Dice dice) {
        this.dice = dice;
    }

    static String forDuckDb(String sql) {
        return sql.replace(COLLATE, "").replace(COMPARED, "lower");
    }

    /** Any of a group's spellings may stand for it, so a group's name is shown only in lower case. */
    String query() {
        String template = dice.pick(
                "SELECT * FROM (SELECT *, #total OVER (PARTITION BY @(name)) FROM x) x WHERE #spelling",
                "SELECT * FROM (SELECT *, rank() OVER (PARTITION BY @(name) ORDER BY n NULLS LAST) AS r FROM x) x WHERE r = 1 AND #spelling",
                "SELECT *, #total OVER (ORDER BY @(name) NULLS FIRST) FROM x",
                "SELECT lower(k), total FROM (SELECT @(name) AS k, #total AS total FROM x GROUP BY 1)",
                "SELECT n, count(DISTINCT @(name)), count(DISTINCT ascii(name)) FROM x GROUP BY n",
                "SELECT lower(k) FROM (SELECT DISTINCT @(name) AS k FROM (SELECT DISTINCT name, ascii(name) FROM x))",
                "SELECT lower(k) FROM (SELECT @(name) AS k FROM x #set SELECT @(name) FROM y)",
                "SELECT * FROM x #join JOIN y ON #link AND #spelling",
                "SELECT * FROM x #join JOIN y ON #link WHERE #spelling",
                "SELECT * FROM x JOIN y ON #link JOIN x z ON @(z.name) = @(y.name) WHERE #spelling",
                "SELECT * FROM x WHERE @(name) = @('A') AND #spelling",
                "SELECT * FROM x WHERE #not EXISTS (SELECT 1 FROM y WHERE #link AND ascii(y.name) <> ascii(x.name))",
                "SELECT *, @(name) #not IN (SELECT @(name) FROM y) FROM x WHERE #spelling",
                "SELECT *, (SELECT #total FROM y WHERE #link) FROM x",
                "SELECT *, (SELECT #total FROM y WHERE ascii(y.name) < ascii(x.name)) FROM x");
        String query = template.replace("#total", dice.pick("count(*)", "sum(n)", "max(n)"))
                .replace("#spelling", "ascii(x.name) " + dice.pick("= 97", "<> 65", "< 97", ">= 97"))
                .replace("#link", "@(x.name) %s @(y.name)".formatted(dice.pick("=", "=", "<", "IS NOT DISTINCT FROM")))
                .replace("#set", dice.pick("UNION", "INTERSECT", "EXCEPT") + dice.pick("", " ALL"))
                .replace("#join", dice.pick("INNER", "INNER", "LEFT", "FULL"))
                .replace("#not", dice.pick("", "NOT"))
                .replace("@", COMPARED);
        return "WITH x AS (%s), y AS (%s) %s".formatted(names(), names(), query);
    }

    private String names() {
        return "SELECT substring('aAbB', %s + 1, 1)%s AS name, %s AS n FROM %s"
                .formatted(
                        dice.pick("a", "b", "a % 2"), COLLATE, dice.pick("a", "b"), dice.pick(NullLogicGrammar.TABLES));
    }
}
