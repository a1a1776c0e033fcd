package hypercube.gateway.equivalence;

import java.util.List;
import java.util.stream.Stream;

/**
 * What a piece of SQL may use where it stands.
 *
 * @param wholes the columns and parameters of type BIGINT
 * @param amounts those of a DECIMAL type with three places
 * @param isStored in a stored view or function, or in a night, none of which sees the session's DataFrames
 * @param onlyGrows under SINCE, where an append must never take a row away
 */
record Scope(List<Twin> wholes, List<Twin> amounts, boolean isStored, boolean onlyGrows) {
    static final Scope SESSION = new Scope(List.of(), List.of(), false, false);

    /** Every relation has the columns k, n and x. */
    Scope withRow(String alias) {
        return with(List.of(Twin.same(alias + ".k"), Twin.same(alias + ".n")), Twin.same(alias + ".x"));
    }

    Scope with(List<Twin> moreWholes, Twin amount) {
        return new Scope(
                Stream.concat(wholes.stream(), moreWholes.stream()).toList(),
                Stream.concat(amounts.stream(), Stream.of(amount)).toList(),
                isStored,
                onlyGrows);
    }

    Scope withoutValues() {
        return new Scope(List.of(), List.of(), isStored, onlyGrows);
    }

    Scope stored() {
        return new Scope(List.of(), List.of(), true, onlyGrows);
    }

    Scope growing() {
        return new Scope(wholes, amounts, isStored, true);
    }
}
