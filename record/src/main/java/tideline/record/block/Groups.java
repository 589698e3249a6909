package tideline.record.block;

/** Sorts places into numbered groups. */
final class Groups {
    private Groups() {}

    /** For each group, the places in {@code groupAt} that name it, in ascending order. */
    static int[][] of(int[] groupAt, int groupCount) {
        if (groupCount == 1) {
            return new int[][] {all(groupAt.length)};
        }
        int[] sizes = new int[groupCount];
        for (int group : groupAt) {
            sizes[group]++;
        }
        int[][] members = new int[groupCount][];
        for (int group = 0; group < groupCount; group++) {
            members[group] = new int[sizes[group]];
        }
        for (int place = groupAt.length - 1; place >= 0; place--) {
            members[groupAt[place]][--sizes[groupAt[place]]] = place;
        }
        return members;
    }

    static int[] all(int count) {
        int[] places = new int[count];
        for (int place = 0; place < count; place++) {
            places[place] = place;
        }
        return places;
    }

    /** As {@link #pick} for the places of one group, but with no copy if that is all of them. */
    static int[] select(int[] values, int[] group) {
        return group.length == values.length ? values : pick(values, group);
    }

    static int[] pick(int[] values, int[] places) {
        int[] picked = new int[places.length];
        for (int i = 0; i < places.length; i++) {
            picked[i] = values[places[i]];
        }
        return picked;
    }

    static long[] pick(long[] values, int[] places) {
        long[] picked = new long[places.length];
        for (int i = 0; i < places.length; i++) {
            picked[i] = values[places[i]];
        }
        return picked;
    }
}
