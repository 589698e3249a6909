package tideline.record.origin;

import java.util.ArrayList;
import java.util.List;
import tideline.clock.Tag;
import tideline.record.Byline;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Origin;
import tideline.record.Replaced;
import tideline.record.Write;
import tideline.record.entry.Tombstone;

/**
 * What is to be written again, under another tag, of a write that damage has stranded.
 *
 * <p>A copy removes its original, and all that the original removed, whether or not anybody holds those writes. Such a
 * tombstone is not reclaimed until its value has come. So an original that arrives after all changes nothing at any replica,
 * and {@link EarlierCopies} can tell that it has been copied. Replicas that are out of touch may each make a copy, so a copy
 * also names its {@link Origin}.
 *
 * @param onlyRemoves whether it neither sets a value nor says that its record exists
 */
record WriteCopy(Write original, boolean onlyRemoves) {
    /** The bits of a clock's id that depend on its writer's name. */
    private static final long NAME_BITS = (1 << 24) - 1;

    /** With fewer ids to choose from, two clocks could take the same. */
    private static final long HIGHEST_TO_OUTRANK = Long.MAX_VALUE - (1L << 40);

    /**
     * Of two writes with one stamp the one with the higher clock wins, so a {@code latest} copy needs a higher clock than its
     * original's, which would otherwise hide it.
     *
     * @param unused is taken if it will do
     */
    static long clockAbove(List<Tag> originals, long unused) {
        long highest = originals.stream()
                .mapToLong(original -> original.clock() | NAME_BITS)
                .filter(clock -> clock < HIGHEST_TO_OUTRANK)
                .max()
                .orElse(Long.MIN_VALUE);
        return unused > highest ? unused : highest + 1 + Long.remainderUnsigned(unused, Long.MAX_VALUE - highest);
    }

    /** The fields that it gives a value, or else its claim that the record exists. */
    List<String> valued() {
        if (onlyRemoves || original.op() == Op.DELETE) {
            return List.of();
        }
        List<String> names = original.fields().stream()
                .filter(field -> field.json() != null)
                .map(Field::name)
                .toList();
        return names.isEmpty() ? List.of(Tombstone.CLAIM) : names;
    }

    /** Names the original's values, and with them the earlier ones of its clock, which it replaced without saying so. */
    List<Replaced> ownValues() {
        boolean isWhole = original.merge() == Merge.LATEST && original.op() == Op.PUT;
        return valued().isEmpty()
                ? List.of()
                : List.of(new Replaced(original.tag(), isWhole ? List.of() : valued(), isWhole));
    }

    /** If it only removes, its clock must have no earlier value in the record, since it takes back its own claim with those. */
    Write as(Tag tag, long stamp) {
        List<Replaced> replaces = new ArrayList<>(original.replaces());
        // A latest value that is removed still hides all that it outranks.
        if (original.merge() == Merge.KEEP
                || (stamp == original.stamp() && tag.clock() > original.tag().clock())) {
            replaces.addAll(ownValues());
        }
        if (onlyRemoves && original.op() != Op.DELETE) {
            replaces.add(new Replaced(tag, List.of(), true));
        }
        // That tombstone would not reach a claim with an origin.
        String byline = Byline.of(onlyRemoves ? null : original.origin(), original.author(), original.rank());
        return new Write(
                tag, stamp, original.op(), original.merge(), original.key(), original.fields(), replaces, byline);
    }

    /**
     * The original as its copy must be: it also removes any copies, by any replica, of the values that it removed.
     *
     * @param takesOrigin whether it has values, and the fleet can read origins
     */
    static Write asTwin(Write original, boolean takesOrigin) {
        List<Replaced> replaces = new ArrayList<>(original.replaces());
        for (Replaced entry : original.replaces()) {
            var copies = new Origin(entry.tag());
            // One that is itself a copy has removed its own original, and must not remove its twins.
            if ((entry.presence() || !entry.fields().isEmpty())
                    && !Origin.isLasting(entry.tag().clock())
                    && !entry.tag().equals(original.tag())
                    && !copies.equals(original.origin())) {
                replaces.add(new Replaced(copies.identity(), entry.fields(), entry.presence()));
            }
        }
        Write twin = original.withReplaces(replaces.stream().distinct().toList());
        return takesOrigin ? twin.withOrigin(new Origin(original.tag())) : twin;
    }

    WriteCopy alsoReplacing(List<Replaced> more) {
        List<Replaced> replaces = new ArrayList<>(original.replaces());
        replaces.addAll(more);
        return new WriteCopy(original.withReplaces(replaces), onlyRemoves);
    }
}
