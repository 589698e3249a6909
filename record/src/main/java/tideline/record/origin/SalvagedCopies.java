package tideline.record.origin;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import tideline.clock.CausalContext;
import tideline.clock.Stamps;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Salvaged;
import tideline.record.Write;

/** Makes writes of edits that are {@link Salvaged}. It reads no record. */
public final class SalvagedCopies {
    /**
     * A clock's claims that a record exists must have rising stamps. And a copy that only removes takes back its own claim,
     * which would take all the earlier values of its clock too.
     */
    private static final Comparator<Edit> ORDER = Comparator.comparing(
            SalvagedCopies::originalOf,
            Comparator.comparing((Salvaged original) -> !original.onlyRemoves()).thenComparingLong(Salvaged::stamp));

    /** With fewer ids to choose from, two imports could take the same. */
    private static final long LEAST_CHOICE = 1L << 40;

    private SalvagedCopies() {}

    /**
     * An edit whose original is held gets no write.
     *
     * @param edits of which no two name the same field of a record, since a clock has one value there
     * @param clock one that has no other writes, and will get none
     * @param highestStamp of all that is held
     */
    public static List<Write> of(List<Edit> edits, long clock, CausalContext held, long highestStamp) {
        List<Write> writes = new ArrayList<>();
        for (Edit edit : edits.stream().sorted(ORDER).toList()) {
            Salvaged original = originalOf(edit);
            if (held.covers(original.tag())) {
                continue;
            }
            var tag = new Tag(clock, writes.size() + 1);
            List<Replaced> replaces = heldPartOf(replacedBy(edit), held);
            if (original.onlyRemoves() && edit.op() != Op.DELETE) {
                replaces.add(new Replaced(tag, List.of(), true));
            }
            // Peers refuse a stamp that leaps into the reserve.
            long stamp = Stamps.isReserved(original.stamp())
                    ? Math.min(original.stamp(), Stamps.next(highestStamp, Long.MAX_VALUE))
                    : original.stamp();
            writes.add(new Write(
                    tag, stamp, edit.op(), edit.merge(), edit.key(), edit.fields(), replaces, false, edit.author()));
        }
        return writes;
    }

    /** Leaves out the values of originals that have copies. An edit that only removes does no harm twice, and stays. */
    public static List<Edit> without(List<Edit> edits, Predicate<Tag> hasCopy) {
        return edits.stream()
                .filter(edit -> originalOf(edit).onlyRemoves()
                        || !hasCopy.test(originalOf(edit).tag()))
                .toList();
    }

    /** Makes the edit replace the reissued copies of all that its original replaced. */
    public static Edit alsoReplacingCopies(Edit edit, List<CopiedRun> runs) {
        Salvaged original = originalOf(edit);
        List<Replaced> replaces = new ArrayList<>(original.replaces());
        for (Replaced entry : replacedBy(edit)) {
            runs.stream()
                    .filter(run -> run.first().clock() == entry.tag().clock())
                    .forEach(run -> run.copiesOf(entry).ifPresent(replaces::add));
        }
        var widened = new Salvaged(
                original.tag(),
                original.stamp(),
                replaces,
                original.after(),
                original.onlyRemoves(),
                original.isSparing());
        return new Edit(edit.op(), edit.merge(), edit.key(), edit.fields(), widened).withAuthor(edit.author());
    }

    /**
     * A clock for the copies. Of two writes with one stamp the one with the higher clock wins. So should an original arrive, its
     * copy is still the value that is shown, and that a later write replaces. A {@code latest} copy hides it for good.
     *
     * @param unused is taken if it will do
     */
    public static long clockFor(List<Edit> edits, long unused) {
        long highest = edits.stream()
                .mapToLong(edit -> originalOf(edit).tag().clock())
                .filter(clock -> clock < Long.MAX_VALUE - LEAST_CHOICE)
                .max()
                .orElse(Long.MIN_VALUE);
        return unused > highest ? unused : highest + 1 + Long.remainderUnsigned(unused, Long.MAX_VALUE - highest);
    }

    /** What the original named, and also the original itself, with the earlier values of its clock that it replaced unasked. */
    public static List<Replaced> replacedBy(Edit edit) {
        Salvaged original = originalOf(edit);
        List<Replaced> replaces = new ArrayList<>(original.replaces());
        if (edit.merge() == Merge.KEEP && !edit.fields().isEmpty()) {
            replaces.add(Replaced.valuesOf(
                    original.tag(),
                    original.isSparing(),
                    edit.fields().stream().map(Field::name).toList()));
        }
        return replaces;
    }

    /** A tombstone that came before its value could be reclaimed at some replicas and not at others by the time that came. */
    public static List<Replaced> heldPartOf(List<Replaced> replaces, CausalContext held) {
        List<Replaced> part = new ArrayList<>();
        for (Replaced entry : replaces) {
            long tick = Math.min(entry.tag().tick(), held.tickOf(entry.tag().clock()));
            if (tick > entry.afterTick()) {
                part.add(entry.withTag(new Tag(entry.tag().clock(), tick)));
            }
        }
        return part;
    }

    private static Salvaged originalOf(Edit edit) {
        return Objects.requireNonNull(edit.salvaged());
    }
}
