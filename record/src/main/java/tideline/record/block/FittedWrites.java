package tideline.record.block;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import tideline.clock.Stamps;
import tideline.clock.Tag;
import tideline.record.EntryTicks;
import tideline.record.Field;
import tideline.record.Replaced;
import tideline.record.Write;

/**
 * A commit's writes, of which each fits a block. A small edit may replace more than a block can list: a put over half
 * a million fields, say, whose writer also has a conflicting value that must stay. Such an edit is written several
 * times, each with a share of the list. Every copy replaces the one before, so together they do what it would have.
 *
 * @param tags for each of the writes given, that of its last copy
 */
public record FittedWrites(List<Write> writes, List<Tag> tags) {
    /** A name counts for this much more than in a block, so that a share stays well below {@link FieldNameLists#MAX_LISTED}. */
    private static final int MORE_NAME_BYTES = 24;

    /** A name is counted in characters, each of which may take three bytes. */
    private static final int SHARE_BYTES = Block.MAX_BYTES / 4;

    /** @param given have one clock and consecutive ticks. Those after a repeated one get later ticks and stamps. */
    public static FittedWrites of(List<Write> given) {
        List<Write> writes = new ArrayList<>(given.size());
        List<Tag> tags = new ArrayList<>(given.size());
        for (Write write : given) {
            List<Replaced> replaces = writes.size() == tags.size()
                    ? write.replaces()
                    : renumbered(write.replaces(), given.getFirst().tag(), tags);
            int firstCopy = writes.size();
            List<List<Replaced>> shares = sharesOf(replaces);
            if (firstCopy > 0) {
                writes.set(firstCopy - 1, EntryTicks.before(writes.getLast(), shares.size()));
            }
            for (List<Replaced> share : shares) {
                Tag tag = new Tag(write.tag().clock(), given.getFirst().tag().tick() + writes.size());
                long stamp = Stamps.plus(write.stamp(), writes.size() - tags.size());
                var copy = new Write(
                        tag,
                        stamp,
                        write.op(),
                        write.merge(),
                        write.key(),
                        write.fields(),
                        share,
                        write.isSparing(),
                        write.author());
                writes.add(writes.size() == firstCopy ? copy : copy.asRepeat());
            }
            tags.add(writes.getLast().tag());
        }
        return new FittedWrites(writes, tags);
    }

    private static List<Replaced> renumbered(List<Replaced> replaces, Tag first, List<Tag> tags) {
        return replaces.stream().map(entry -> entry.renumbered(first, tags)).toList();
    }

    /** There is always one, which is all of them if they fit. */
    public static List<List<Field>> sharesOfFields(List<Field> fields) {
        return cut(
                fields,
                field -> MORE_NAME_BYTES
                        + DecodedBlock.FIELD_BYTES
                        + field.name().length()
                        + (field.json() instanceof byte[] json ? json.length : 0));
    }

    /** An entry is never cut. It names the fields of one write, so it is no longer than one body. */
    public static List<List<Replaced>> sharesOf(List<Replaced> replaces) {
        return cut(
                replaces,
                entry -> ReplacedLists.rawBytes(entry)
                        + (long) MORE_NAME_BYTES * entry.fields().size());
    }

    private static <T> List<List<T>> cut(List<T> all, ToLongFunction<T> bytesOf) {
        List<List<T>> shares = new ArrayList<>(1);
        int from = 0;
        long bytes = 0;
        for (int i = 0; i < all.size(); i++) {
            long entryBytes = bytesOf.applyAsLong(all.get(i));
            if (bytes + entryBytes > SHARE_BYTES && i > from) {
                shares.add(all.subList(from, i));
                from = i;
                bytes = 0;
            }
            bytes += entryBytes;
        }
        shares.add(from == 0 ? all : all.subList(from, all.size()));
        return shares;
    }
}
