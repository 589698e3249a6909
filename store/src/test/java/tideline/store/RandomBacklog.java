package tideline.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import tideline.clock.Clock;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;

/** Several writers' writes of every kind, in batches that are large enough to be packed. A few records are very busy. */
public final class RandomBacklog {
    private static final int BATCH_WRITES = 3_200;
    private static final List<String> COLLECTIONS = List.of("a", "a-b", "things");

    public final Lineage lineage = new Lineage();
    private final Random random;
    private final Tag[] last = new Tag[5];
    private long stamp = 1L << 50;
    private int lastWriter;

    public RandomBacklog(Random random) {
        this.random = random;
        for (int writer = 0; writer < last.length; writer++) {
            last[writer] = new Tag(random.nextLong(), 0);
            lineage.add(new Clock(last[writer].clock(), "writer-" + writer, List.of()));
        }
    }

    public List<Block> nextBatch() {
        return Blocks.encode(Stream.generate(this::next).limit(BATCH_WRITES).toList(), lineage);
    }

    /** It may have no writes. */
    public Key anyKey() {
        int number = random.nextInt(1 + random.nextInt(1 + random.nextInt(2_000)));
        String id = number % 7 == 0 ? "long-".repeat(number % 50) + number : "id" + number;
        return new Key(COLLECTIONS.get(random.nextInt(COLLECTIONS.size())), id);
    }

    private Write next() {
        int writer = random.nextInt(last.length);
        last[writer] = new Tag(last[writer].clock(), last[writer].tick() + 1);
        // Writers often share a stamp, and now and then one leaps hours ahead of the rest of its block.
        stamp += random.nextInt(3_000) == 0 ? 1L << 41 : writer == lastWriter ? 2 : 1;
        lastWriter = writer;
        long itsStamp = stamp & ~1L;
        Edit edit = random.nextBoolean() ? reading() : RandomEdits.next(random, _ -> null);
        boolean isKeep = edit.merge() == Merge.KEEP;
        return new Write(
                last[writer],
                itsStamp,
                edit.op(),
                edit.merge(),
                random.nextInt(20) == 0 ? edit.key() : anyKey(),
                edit.fields(),
                isKeep || random.nextInt(20) == 0 ? replaced() : List.of(),
                isKeep && random.nextInt(10) == 0,
                random.nextInt(4) == 0 ? "user-" + writer : null);
    }

    private Edit reading() {
        Field wear = Field.of("p", Integer.toString(random.nextInt(10_000)));
        List<Field> fields = random.nextInt(5) == 0 ? List.of(wear) : List.of(wear, Field.of("q", "true"));
        return new Edit(Op.PATCH, Merge.LATEST, RandomEdits.KEYS.getFirst(), fields, List.of());
    }

    private List<Replaced> replaced() {
        List<Replaced> replaced = new ArrayList<>();
        for (Tag tag : last) {
            if (tag.tick() > 2 && random.nextInt(6) == 0) {
                Tag earlier = new Tag(tag.clock(), random.nextLong(2, tag.tick()));
                replaced.add(
                        random.nextInt(4) == 0
                                ? new Replaced(earlier, List.of(), true)
                                : new Replaced(
                                        earlier, List.of("p", "f" + random.nextInt(300)), false, random.nextInt(2)));
            }
        }
        return replaced;
    }
}
