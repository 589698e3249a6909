package tideline.record.block;

/**
 * Who made each row of a block, and when. Both are decoded before any id or value, and are the best clues to them.
 * One thread at a time.
 */
final class Origins {
    private final int[] spanOfRow;
    private final long[] millisOfRow;

    /** For each span, one more than its last place in the column at hand. All zeros between calls. */
    private final int[] lastPlaces;

    Origins(int spanCount, int[] spanOfRow, long[] millisOfRow) {
        this.spanOfRow = spanOfRow;
        this.millisOfRow = millisOfRow;
        this.lastPlaces = new int[spanCount];
    }

    static Origins of(Tags tags, long[] millisOfRow) {
        return new Origins(tags.spans.size(), tags.spanOfRow, millisOfRow);
    }

    /** For the stamps themselves: every time counts as 0. */
    static Origins untimed(Tags tags) {
        return of(tags, new long[0]);
    }

    /** For the tags themselves: there also seems to be one writer. */
    static Origins unknown(int rowCount) {
        return new Origins(1, new int[rowCount], new long[0]);
    }

    long millis(int row) {
        return millisOfRow.length == 0 ? 0 : millisOfRow[row];
    }

    /** For each of these rows, the place among them of the same writer's previous one, or -1. */
    int[] previousOfWriter(int[] rows) {
        int[] previous = new int[rows.length];
        for (int place = 0; place < rows.length; place++) {
            int span = spanOfRow[rows[place]];
            previous[place] = lastPlaces[span] - 1;
            lastPlaces[span] = place + 1;
        }
        for (int row : rows) {
            lastPlaces[spanOfRow[row]] = 0;
        }
        return previous;
    }
}
