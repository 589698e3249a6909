package tideline.record.block;

import java.util.Arrays;
import tideline.clock.ByteWriter;

/**
 * A {@link Template} as a writer holds it: slices of some value that fits it, and the holes between them. Comparing
 * these is quicker than spelling templates out, since a word cannot be loaded soon after its bytes were stored.
 */
final class Cut {
    private final byte[] text;

    /** The text before each hole, and then that after the last. */
    private final long[] pieces;

    /** For each hole, how many marks it has above a byte that holds the mark. */
    private final int[] holes;

    private int holeCount;

    Cut(byte[] text, int mostHoles) {
        this(text, new long[mostHoles + 1], new int[mostHoles], 0);
    }

    private Cut(byte[] text, long[] pieces, int[] holes, int holeCount) {
        this.text = text;
        this.pieces = pieces;
        this.holes = holes;
        this.holeCount = holeCount;
    }

    void clear() {
        holeCount = 0;
    }

    void addHole(long before, byte mark, int markCount) {
        pieces[holeCount] = before;
        holes[holeCount++] = markCount << Byte.SIZE | (mark & 0xff);
    }

    void finish(long tail) {
        pieces[holeCount] = tail;
    }

    int holeCount() {
        return holeCount;
    }

    byte mark(int hole) {
        return (byte) holes[hole];
    }

    Cut copy() {
        return new Cut(text, Arrays.copyOf(pieces, holeCount + 1), Arrays.copyOf(holes, holeCount), holeCount);
    }

    boolean matches(Cut other) {
        boolean same = holeCount == other.holeCount;
        for (int hole = 0; same && hole < holeCount; hole++) {
            same = holes[hole] == other.holes[hole] && Slices.equal(text, pieces[hole], other.pieces[hole]);
        }
        return same && Slices.equal(text, pieces[holeCount], other.pieces[holeCount]);
    }

    long hash() {
        long hash = Dictionary.hash(0, text, pieces[holeCount]);
        for (int hole = 0; hole < holeCount; hole++) {
            hash = Dictionary.hash(hash + ((long) holes[hole] << Integer.SIZE), text, pieces[hole]);
        }
        return hash;
    }

    /** Whether the value is not text, and has a byte that a reader would take for a hole. */
    boolean hasFalseMark() {
        for (int piece = 0; piece <= holeCount; piece++) {
            if (Template.nextMark(text, Slices.offset(pieces[piece]), Slices.end(pieces[piece])) < Slices.end(pieces[piece])) {
                return true;
            }
        }
        return false;
    }

    void writeTo(TextWriter writer) {
        ByteWriter template = new ByteWriter();
        for (int piece = 0; piece <= holeCount; piece++) {
            template.raw(text, Slices.offset(pieces[piece]), Slices.length(pieces[piece]));
            for (int left = piece < holeCount ? holes[piece] >> Byte.SIZE : 0; left > 0; left--) {
                template.oneByte(mark(piece));
            }
        }
        writer.literal(template.buffer(), Slices.of(0, template.size()));
    }
}
