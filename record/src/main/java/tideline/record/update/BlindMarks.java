package tideline.record.update;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.update.PartName.Kind;

/**
 * What a blind write would have done to counters and sets, had its writer been able to read its record. Whoever admits the
 * write works that out, from a record that may have later writes too.
 */
public final class BlindMarks {
    /** A record has only each source's last total, and the log has the earlier ones. */
    public interface TotalsLog {
        TotalsLog NONE = (_, _, _, _) -> Optional.empty();

        /** The first value of a part that a clock has written after a tag and up to a tick. Empty if that cannot be read. */
        Optional<byte[]> firstAfter(Tag after, long lastTick, Key key, String partName);
    }

    private final Write blind;
    private final Map<String, FieldParts> held;
    private final LongUnaryOperator lastSeenTick;
    private final TotalsLog log;

    /** The fields that it sets or removes. */
    private final List<FieldParts> replaced;

    /**
     * @param held as for a {@link RecordUpdater}
     * @param lastSeenTick for each clock, the last of its ticks that the writer had shown
     */
    public BlindMarks(Write blind, Map<String, FieldParts> held, LongUnaryOperator lastSeenTick, TotalsLog log) {
        this.blind = blind;
        this.held = held;
        this.lastSeenTick = lastSeenTick;
        this.log = log;
        Set<String> named = blind.fields().stream().map(Field::name).collect(Collectors.toSet());
        replaced = held.values().stream()
                .filter(field -> blind.op() != Op.PATCH || named.contains(field.field))
                .toList();
    }

    /** The names of the parts in which the write removes all that it had seen. */
    public List<String> removed() {
        return replaced.stream()
                .flatMap(field -> field.cancellable().stream())
                .map(PartName::text)
                .toList();
    }

    /**
     * Only those that the record lacks, since a write may be gone through many times.
     *
     * @param repeats whether the record's lasting marks are about to be removed or hidden, and so must be given again
     */
    public List<Field> marks(boolean repeats) {
        List<Field> marks = new ArrayList<>();
        for (FieldParts field : replaced) {
            marks.addAll(
                    Cancellation.marksFor(field, repeats, "", (name, total) -> seenOf(field, name, total, marks::add)));
        }
        Map<String, List<PlainArray>> arrays = new HashMap<>();
        for (Field field : blind.fields()) {
            if (field.json() == null
                    && PartName.parse(field.name()) instanceof PartName element
                    && held.get(element.field()) instanceof FieldParts set) {
                PlainArray.markPulled(element, arrays.computeIfAbsent(set.field, _ -> seenArraysOf(set)))
                        .filter(mark -> !set.has(mark))
                        .ifPresent(marks::add);
            }
        }
        return marks;
    }

    private List<PlainArray> seenArraysOf(FieldParts set) {
        return PlainArray.allAmong(set.plain.stream().filter(this::isSeen));
    }

    private boolean isSeen(FieldValue value) {
        return value.head().tick() <= lastSeenTick.applyAsLong(value.head().clock());
    }

    /** If the source has gone on since and no log says from where, it cancels nothing, and readers are shown both sums. */
    private List<RunningTotal> seenOf(FieldParts field, PartName name, FieldValue value, Consumer<Field> doubts) {
        List<RunningTotal> totals = RunningTotal.parse(value.json());
        if (isSeen(value) || totals.isEmpty() || !name.source().matches("[0-9a-f]{16}")) {
            return totals;
        }
        RunningTotal total = totals.getFirst();
        long source = HexFormat.fromHexDigitsToLong(name.source());
        var lastSeen = new Tag(source, lastSeenTick.applyAsLong(source));
        boolean isCopy = value.head().clock() != source;
        RunningTotal most = isCopy ? total : total.previous();
        var doubt = new PartName(
                name.field(),
                Kind.DOUBT,
                "%s/%x.%x"
                        .formatted(
                                name.source(), blind.tag().clock(), blind.tag().tick()));
        if (Math.max(1, total.earliestTick()) > lastSeen.tick()
                || most.count() == 0
                || field.parts.containsKey(doubt)) {
            return List.of();
        }
        List<RunningTotal> seen =
                log
                        .firstAfter(
                                lastSeen, isCopy ? Long.MAX_VALUE : value.head().tick(), blind.key(), name.text())
                        .stream()
                        .flatMap(json -> RunningTotal.parse(json).stream())
                        .map(RunningTotal::previous)
                        .toList();
        doubts.accept(doubt.holding(RunningTotal.toJson(seen.isEmpty() ? List.of(most) : List.of())));
        return seen;
    }
}
