package tideline.record.origin;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.ToLongFunction;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Op;
import tideline.record.entry.EntryScanner;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordVersion;
import tideline.record.entry.StoredRecord;
import tideline.record.merge.RecordState;

/**
 * The outline of a {@code keep} edit that was made while its replica lacked writes which it had held before some damage.
 * Its write could not list their values, so this says enough to remove them once they are back: see {@link OwedRemovals}.
 *
 * @param found for some clocks, how far the record's entries reached as the edit found them. The fewer, the more doubt
 */
public record BlindEdit(Op op, Key key, List<Touch> fields, List<Tag> resolves, List<Tag> found) {
    private static final long ABOVE_ALL = Long.MAX_VALUE;
    private static final int MOST_FOUND = 16;

    /**
     * @param isSet or else it is removed
     * @param shownStamp only a value above this can have been shown in place of the one that the edit found. 0 if it found none
     */
    public record Touch(String name, boolean isSet, long shownStamp) {}

    /** @param held as the edit's write finds it */
    public static BlindEdit of(Edit edit, StoredRecord held, FormerWrites former) {
        // A large record is not read a second time.
        if (!(held instanceof RecordState state) || edit.fields().isEmpty()) {
            return inDoubt(edit, former);
        }
        Map<EntrySlice, Long> shownStamps = shownStamps(state, former);
        return of(edit, former, name -> shownStamps.getOrDefault(EntrySlice.of(name), 0L), foundIn(state, former));
    }

    /** For an edit of which it is not known what values it found. */
    public static BlindEdit inDoubt(Edit edit, FormerWrites former) {
        return of(edit, former, _ -> ABOVE_ALL, List.of());
    }

    public static BlindEdit readFrom(ByteReader in) {
        return new BlindEdit(
                switch (in.oneByte()) {
                    case 0 -> Op.PUT;
                    case 1 -> Op.PATCH;
                    default -> Op.DELETE;
                },
                new Key(in.string(), in.string()),
                in.list(_ -> new Touch(in.string(), in.bool(), in.varLong())),
                in.list(Tag::readFrom),
                in.list(Tag::readFrom));
    }

    public void writeTo(ByteWriter out) {
        out.oneByte(
                switch (op) {
                    case PUT -> 0;
                    case PATCH -> 1;
                    case DELETE -> 2;
                });
        out.string(key.collection()).string(key.id());
        out.list(
                fields,
                (field, _) -> out.string(field.name()).bool(field.isSet()).varLong(field.shownStamp()));
        out.list(resolves, Tag::writeTo);
        out.list(found, Tag::writeTo);
    }

    private static BlindEdit of(Edit edit, FormerWrites former, ToLongFunction<String> shownStamps, List<Tag> found) {
        List<Touch> fields = edit.fields().stream()
                .map(field -> new Touch(field.name(), field.json() != null, shownStamps.applyAsLong(field.name())))
                .toList();
        List<Tag> resolves = edit.resolves().stream().filter(former::include).toList();
        return new BlindEdit(edit.op(), edit.key(), fields, resolves, found);
    }

    /** A value that the replica has written since would have outranked all the former ones, whatever its stamp is now. */
    private static Map<EntrySlice, Long> shownStamps(RecordState held, FormerWrites former) {
        Map<EntrySlice, Long> stamps = new HashMap<>();
        for (RecordVersion version : held.survivors()) {
            long stamp = former.isOwnAndLater(version.tag()) ? ABOVE_ALL : version.stamp();
            OwedRemovals.namesWithValues(version).forEach(name -> stamps.merge(name, stamp, Math::max));
        }
        return stamps;
    }

    private static List<Tag> foundIn(RecordState held, FormerWrites former) {
        Map<Long, Tag> lasts = new LinkedHashMap<>();
        for (var entry = new EntryScanner(held.bytes(), 0, held.bytes().length); entry.next(); ) {
            if ((lasts.size() < MOST_FOUND || lasts.containsKey(entry.clock)) && former.includeSomeOf(entry.clock)) {
                lasts.merge(entry.clock, new Tag(entry.clock, entry.tick), BinaryOperator.maxBy(Tag::compareTo));
            }
        }
        return List.copyOf(lasts.values());
    }
}
