package tideline.log.outbox;

/** A place in the journal as one number that rises: a segment's number, from 1, and then 32 bits of offset. */
final class Position {
    private Position() {}

    static long of(long segment, long offset) {
        return segment << Integer.SIZE | offset;
    }

    static long segment(long position) {
        return position >>> Integer.SIZE;
    }

    static int offset(long position) {
        return (int) position;
    }
}
