package hypercube.store.table;

/**
 * A stored function, in the words of the statement that made it. The components' names are part of the stored format.
 *
 * @param parameters their names, types and defaults; empty if there are none
 * @param returns a type, or a table's columns; empty if the body decides
 * @param body a query if the function gives a table, and otherwise an expression
 * @param comment empty if there is none
 */
public record FunctionDefinition(String parameters, boolean givesTable, String returns, String body, String comment) {}
