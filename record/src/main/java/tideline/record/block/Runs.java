package tideline.record.block;

import tideline.clock.MalformedException;

/**
 * For each writer's slot in an {@link IdColumn}, the id that would continue its run. These are copies, side by side,
 * since the ids themselves lie so far back in the text that fetching them took a fifth of a block's time.
 */
final class Runs {
    private final int suffix;
    private final int room;
    private final byte[] ids;

    /** 0 where there is no such id. */
    private final int[] lengths;

    Runs(int slots, int suffix, int longestId) {
        this.suffix = suffix;
        this.room = Math.ceilDiv(longestId, Slices.SLACK) * Slices.SLACK;
        this.ids = new byte[slots * room];
        this.lengths = new int[slots];
    }

    static boolean staysAscii(byte beforeAdding) {
        return beforeAdding >= 0 && beforeAdding < Byte.MAX_VALUE;
    }

    void startAfter(byte[] text, long id, int slot) {
        MalformedException.unless(Slices.length(id) > suffix && Slices.length(id) <= room, "an id follows none");
        Slices.copy(text, id, ids, slot * room);
        lengths[slot] = Slices.length(id);
        advance(slot);
    }

    void appendNext(int slot, TextReader out) {
        MalformedException.unless(lengths[slot] > 0, "an id follows none");
        out.append(ids, Slices.of(slot * room, lengths[slot]));
        advance(slot);
    }

    private void advance(int slot) {
        int start = slot * room;
        int last = start + lengths[slot] - 1 - suffix;
        for (; last > start && ids[last] == '9'; last--) {
            ids[last] = '0';
        }
        if (!staysAscii(ids[last]++)) {
            lengths[slot] = 0;
        }
    }
}
