package tideline.record.update;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Limit;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.update.PartName.Kind;

/** One field as its origin makes one write after another. Each method gives the parts that a write must carry. */
public final class FieldUpdater {
    /** What an element counts for beside its JSON, since each takes an entry. */
    private static final int ELEMENT_BYTES = 16;

    private static final String EMPTY_SET = "";

    private enum Type {
        ABSENT,
        NUMBER,
        ARRAY,
        OTHER
    }

    /**
     * @param array the plain value, if it is one
     * @param hasRivals whether other plain values may come to be shown
     */
    private record Shown(Type type, byte @Nullable [] array, boolean hasRivals, long elementBytes) {}

    private final String field;
    private final FieldParts parts;
    private final boolean isBlind;
    private final UndoLog undo;
    private Shown shown;

    /** Of the last array that was searched. */
    private Set<SetElement> members = Set.of();

    private byte @Nullable [] searched;

    /**
     * @param plain the field's own value, as it is shown
     * @param isBlind whether the field may have values and parts that cannot be read here
     */
    public FieldUpdater(
            String field,
            FieldParts parts,
            byte @Nullable [] plain,
            boolean hasConflicts,
            boolean isBlind,
            UndoLog undo) {
        this.field = field;
        this.parts = parts;
        this.isBlind = isBlind;
        this.undo = undo;
        Type type = plain != null
                ? typeOf(plain)
                : parts.sources.values().stream().anyMatch(source -> source.amount() != null)
                        ? Type.NUMBER
                        : parts.elements.isEmpty() ? Type.ABSENT : Type.ARRAY;
        long elementBytes = parts.elements.entrySet().stream()
                .mapToLong(element -> weightOf(element.getKey(), element.getValue()))
                .sum();
        shown = new Shown(type, type == Type.ARRAY ? plain : null, hasConflicts, elementBytes);
    }

    /** @param series higher than any that this source has used in the field */
    public void increment(String source, long amount, long series, long nowMillis, Consumer<Field> out) {
        SourceTotals own = parts.source(source);
        RunningTotal before = own.amount() == null
                ? RunningTotal.startOf(series, nowMillis, amount)
                : Collections.max(own.standing());
        write(source, before.plus(amount, nowMillis), out);
    }

    /** A total that comes late or twice is written as the one that is known, and so changes nothing. */
    public void takeTotal(String source, RunningTotal total, Consumer<Field> out) {
        write(source, parts.source(source).furthest(total), out);
    }

    public void add(String element, Consumer<Field> out) {
        become(Type.ARRAY, "an array");
        setElement(element, true, out);
        Limit.SET_BYTES.require(shown.elementBytes);
    }

    /** Only an element that a plain array may have needs a lasting note. Any other leaves a tombstone, which is reclaimed. */
    public void pull(String element, Consumer<Field> out) {
        if (shown.type != Type.ABSENT || isBlind) {
            become(Type.ARRAY, "an array");
            if (!parts.elements.containsKey(EMPTY_SET)) {
                setElement(EMPTY_SET, false, out);
            }
        }
        setElement(element, (isBlind || shown.hasRivals || isInArray(element)) ? false : null, out);
    }

    /**
     * For a write that sets or removes the field.
     *
     * @param plain its new value, if it has one
     */
    public void replace(byte @Nullable [] plain, Op op, Merge merge, Consumer<Field> out) {
        // Any other write removes or hides the parts without naming them.
        Consumer<Field> removals = op == Op.PATCH && merge == Merge.KEEP ? out : _ -> {};
        for (String source : List.copyOf(parts.sources.keySet())) {
            SourceTotals before = parts.source(source);
            SourceTotals after = before.allCancelled();
            if (before.hasTotals()) {
                removals.accept(name(Kind.TOTAL, source).removal());
            }
            // A put or a delete does away with the earlier marks too, and so must repeat them.
            writeMarks(source, op == Op.PATCH ? before : SourceTotals.NONE, after, out);
            undo.put(parts.sources, source, after);
        }
        parts.hiddenElements.stream()
                .filter(element -> !parts.elements.containsKey(element))
                .forEach(element -> removals.accept(name(Kind.ELEMENT, element).removal()));
        parts.hiddenElements.clear();
        List.copyOf(parts.elements.keySet()).forEach(element -> setElement(element, null, removals));
        Type type = plain == null ? Type.ABSENT : typeOf(plain);
        show(new Shown(type, type == Type.ARRAY ? plain : null, shown.hasRivals && plain != null, 0));
    }

    private void write(String source, RunningTotal total, Consumer<Field> out) {
        become(Type.NUMBER, "a number");
        if (!parts.sources.containsKey(source)) {
            Limit.COUNTER_SOURCES.require(parts.sources.size() + 1L);
        }
        SourceTotals before = parts.source(source);
        SourceTotals after = before.replacedBy(total);
        out.accept(name(Kind.TOTAL, source).holding(RunningTotal.toJson(List.of(total))));
        writeMarks(source, before, after, out);
        undo.put(parts.sources, source, after);
    }

    private void writeMarks(String source, SourceTotals before, SourceTotals after, Consumer<Field> out) {
        if (!after.cancelled().equals(before.cancelled())) {
            out.accept(name(Kind.CANCELLED, source).holding(RunningTotal.toJson(after.cancelled())));
        }
        if (before.branches().isEmpty()) {
            after.branches()
                    .forEach((id, totals) -> out.accept(name(Kind.BRANCH, id).holding(RunningTotal.toJson(totals))));
        }
    }

    /** @param isAdded null to leave no value */
    private void setElement(String element, @Nullable Boolean isAdded, Consumer<Field> out) {
        long bytes = shown.elementBytes + weightOf(element, isAdded) - weightOf(element, parts.elements.get(element));
        show(new Shown(shown.type, shown.array, shown.hasRivals, bytes));
        undo.put(parts.elements, element, isAdded);
        PartName name = name(Kind.ELEMENT, element);
        out.accept(isAdded == null ? name.removal() : name.holding(isAdded.toString()));
    }

    private boolean isInArray(String element) {
        if (!(shown.array instanceof byte[] array)) {
            return false;
        }
        if (!Arrays.equals(searched, array)) {
            members = SetElement.allIn(array).keySet();
            searched = array;
        }
        return members.contains(SetElement.of(element));
    }

    private void become(Type type, String described) {
        if (shown.type != type && shown.type != Type.ABSENT && !isBlind) {
            throw new WrongTypeException(field, described);
        }
        show(new Shown(type, shown.array, shown.hasRivals, shown.elementBytes));
    }

    private void show(Shown next) {
        Shown before = shown;
        undo.add(() -> shown = before);
        shown = next;
    }

    private PartName name(Kind kind, String id) {
        return new PartName(field, kind, id);
    }

    private static long weightOf(String element, @Nullable Boolean isAdded) {
        return Boolean.TRUE.equals(isAdded) ? ELEMENT_BYTES + element.getBytes(UTF_8).length : 0;
    }

    private static Type typeOf(byte[] json) {
        if (json[0] == '[') {
            return Type.ARRAY;
        }
        return SetElement.numberIn(new String(json, UTF_8)) == null ? Type.OTHER : Type.NUMBER;
    }
}
