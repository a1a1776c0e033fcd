package hypercube.core.vector.expression;

import java.util.ArrayList;
import java.util.Optional;
import java.util.stream.IntStream;

/** Pieces of bytes that a string must have in order, the first at its start and the last at its end. */
public final class TextPattern {
    /** In a piece, this stands for any one byte. */
    private static final int ANY_BYTE = 256;

    private final int[][] pieces;

    private TextPattern(int[]... pieces) {
        this.pieces = pieces;
    }

    public static TextPattern prefix(byte[] bytes) {
        return new TextPattern(piece(bytes), new int[0]);
    }

    public static TextPattern suffix(byte[] bytes) {
        return new TextPattern(new int[0], piece(bytes));
    }

    public static TextPattern infix(byte[] bytes) {
        return new TextPattern(new int[0], piece(bytes), new int[0]);
    }

    /** SQL's LIKE, for strings that are all ASCII. Empty if the pattern escapes something that needs no escape. */
    public static Optional<TextPattern> like(byte[] pattern, byte escape) {
        var pieces = new ArrayList<int[]>();
        IntStream.Builder piece = IntStream.builder();
        for (int at = 0; at < pattern.length; at++) {
            if (pattern[at] == escape) {
                at++;
                if (at == pattern.length || pattern[at] != '_' && pattern[at] != '%' && pattern[at] != escape) {
                    return Optional.empty();
                }
                piece.add(pattern[at]);
            } else if (pattern[at] == '%') {
                pieces.add(piece.build().toArray());
                piece = IntStream.builder();
            } else {
                piece.add(pattern[at] == '_' ? ANY_BYTE : pattern[at]);
            }
        }
        pieces.add(piece.build().toArray());
        return Optional.of(new TextPattern(pieces.toArray(int[][]::new)));
    }

    boolean matches(byte[] heap, int from, int to) {
        int[] first = pieces[0];
        if (pieces.length == 1) {
            return to - from == first.length && liesAt(first, heap, from);
        }
        int[] last = pieces[pieces.length - 1];
        int at = from + first.length;
        int end = to - last.length;
        if (at > end || !liesAt(first, heap, from) || !liesAt(last, heap, end)) {
            return false;
        }
        for (int next = 1; next < pieces.length - 1 && at <= end; next++) {
            int[] piece = pieces[next];
            while (piece.length <= end - at && !liesAt(piece, heap, at)) {
                at++;
            }
            at += piece.length;
        }
        return at <= end;
    }

    private static boolean liesAt(int[] piece, byte[] heap, int offset) {
        for (int i = 0; i < piece.length; i++) {
            if (piece[i] != heap[offset + i] && piece[i] != ANY_BYTE) {
                return false;
            }
        }
        return true;
    }

    private static int[] piece(byte[] bytes) {
        return IntStream.range(0, bytes.length).map(at -> bytes[at]).toArray();
    }
}
