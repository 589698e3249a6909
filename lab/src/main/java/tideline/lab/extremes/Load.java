package tideline.lab.extremes;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * One writer's edits to records of its own. Each round edits every record once, in order, and a last round may delete
 * or shrink them all. The edits are numbered, and follow from these few figures, so the right answer after any number
 * of them is known without keeping a copy.
 *
 * @param name its collection, or the start of each collection's name if every record has one to itself
 * @param fields how many each edit sets
 * @param compressible whether values are one letter repeated, so that small blocks and files stand for huge records
 */
record Load(
        String name,
        int records,
        int rounds,
        int fields,
        int valueBytes,
        Rewrite rewrite,
        Ending ending,
        boolean collectionEach,
        boolean compressible,
        String merge,
        int batchLines) {

    enum Rewrite {
        PUT,
        PATCH_SAME_FIELDS,
        PATCH_NEW_FIELDS
    }

    enum Ending {
        NONE,
        DELETE,
        PUT_SMALL
    }

    private enum Dimension {
        VALUE_BYTES,
        FIELDS,
        RECORDS,
        ROUNDS
    }

    private static final int MAX_BODY_BYTES = 1_040_000;
    private static final int FIELD_OVERHEAD_BYTES = 20;
    private static final int MAX_COLLECTIONS = 5_000;

    /** What an edit is reckoned to cost besides its fields, so that loads of tiny ones take about as long as others. */
    private static final int EDIT_COST_BYTES = 250;

    /** Shares out a volume among the dimensions. Each in turn, in random order, takes the least, the most, or between. */
    static Load draw(String name, long volumeBytes, RandomGenerator random) {
        List<Dimension> order = new ArrayList<>(List.of(Dimension.values()));
        Collections.shuffle(order, random);
        int valueBytes = 1;
        int fields = 1;
        int records = 1;
        int rounds = 1;
        for (Dimension dimension : order) {
            long editBytes = Math.min(MAX_BODY_BYTES, volumeBytes / records / rounds);
            long edits = volumeBytes / (EDIT_COST_BYTES + (long) fields * (valueBytes + FIELD_OVERHEAD_BYTES));
            switch (dimension) {
                case VALUE_BYTES -> valueBytes = extreme(editBytes / fields - FIELD_OVERHEAD_BYTES, random);
                case FIELDS -> fields = extreme(editBytes / (valueBytes + FIELD_OVERHEAD_BYTES), random);
                case RECORDS -> records = extreme(edits / rounds, random);
                case ROUNDS -> rounds = extreme(edits / records, random);
            }
        }
        long spare = volumeBytes
                / records
                / rounds
                / (EDIT_COST_BYTES + (long) fields * (valueBytes + FIELD_OVERHEAD_BYTES));
        boolean moreRecords = random.nextBoolean();
        records *= moreRecords ? (int) Math.max(1, spare) : 1;
        rounds *= moreRecords ? 1 : (int) Math.max(1, spare);
        return new Load(
                name,
                records,
                rounds,
                fields,
                valueBytes,
                Rewrite.values()[random.nextInt(Rewrite.values().length)],
                Ending.values()[random.nextInt(Ending.values().length)],
                records <= MAX_COLLECTIONS && random.nextInt(3) == 0,
                random.nextInt(3) == 0,
                random.nextBoolean() ? "keep" : "latest",
                Math.max(extreme(10_000, random), Math.min(10_000, records * rounds / 200)));
    }

    /** The number of edits, those of the ending included. */
    long edits() {
        return (long) records * (ending == Ending.NONE ? rounds : rounds + 1);
    }

    long editNumber(int record, int round) {
        return (long) round * records + record;
    }

    boolean isEnding(int round) {
        return round == rounds;
    }

    /** The first round whose fields a record still has after this one. */
    int oldestRoundShown(int round) {
        return rewrite == Rewrite.PATCH_NEW_FIELDS ? 0 : round;
    }

    String op(int round) {
        if (isEnding(round)) {
            return ending == Ending.DELETE ? "delete" : "put";
        }
        return rewrite == Rewrite.PUT || round == 0 ? "put" : "patch";
    }

    String collection(int record) {
        return collectionEach ? name + "-" + id(record) : name;
    }

    /** In the same order as the numbers. */
    static String id(int record) {
        return Integer.toString(1_000_000_000 + record);
    }

    static int recordOf(String id) {
        return Integer.parseInt(id) - 1_000_000_000;
    }

    String fieldName(int round, int field) {
        return "f" + (rewrite == Rewrite.PATCH_NEW_FIELDS ? (long) round * fields + field : field);
    }

    private static int extreme(long most, RandomGenerator random) {
        return (int) Math.max(
                1,
                switch (random.nextInt(4)) {
                    case 0 -> 1;
                    case 1 -> (long) Math.pow((double) Math.max(1, most), random.nextDouble());
                    default -> most;
                });
    }
}
