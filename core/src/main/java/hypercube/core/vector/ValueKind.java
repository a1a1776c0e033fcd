package hypercube.core.vector;

/** How a column's words stand for its values, which decides how they are hashed and compared. */
public enum ValueKind {
    /** The word is the value, and has its equality and order. A boolean is 0 or 1, and a decimal is unscaled. */
    EXACT,

    /** The bits of a double. The two zeros are equal, and NaN equals itself and is above every number. */
    FLOATING,

    /** Bytes in the heap, in the order of their unsigned values. A column that has only nulls may lack its heap. */
    BYTES,

    /**
     * An unscaled decimal that may not fit a word. In a batch whose column has no heap, the words are the values.
     * Otherwise each lies in the heap, as {@link java.math.BigInteger#toByteArray} gives it.
     */
    WIDE_DECIMAL,

    /** Bytes in the heap that only the host understands. They can be carried along, but be no key. */
    OPAQUE
}
