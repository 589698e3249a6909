package tideline.record.update;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.record.column.ValueSyntax;
import tideline.record.entry.RecordVersion;

/** The parts that a record has of one field, and the value that they and the field's plain value come to. */
public final class FieldParts {
    private static final byte[] EMPTY_ARRAY = {'[', ']'};

    /** @param newest the newest write that has a share in it */
    public record Outcome(String json, RecordVersion newest) {}

    final Map<String, SourceTotals> sources = new LinkedHashMap<>();

    /** By the element's JSON, whether any write that stands has added it. */
    final Map<String, Boolean> elements = new LinkedHashMap<>();

    /** Those that only take room, since a {@code latest} write hides all their changes. */
    final Set<String> hiddenElements = new LinkedHashSet<>();

    private final Map<String, RecordVersion> newestBySource = new HashMap<>();
    private final @Nullable RecordVersion latest;
    private @Nullable RecordVersion newestOfSet;

    /** @param latest the newest {@code latest} write to the field, which hides all older changes */
    public FieldParts(@Nullable RecordVersion latest) {
        this.latest = latest;
    }

    /** For each value of each part. Those of one part come highest stamp first. */
    public void add(PartName name, byte[] json, RecordVersion write) {
        boolean isHidden = latest != null && write.compareTo(latest) > 0;
        String id = name.id();
        switch (name.kind()) {
            case TOTAL -> {
                List<RunningTotal> totals = RunningTotal.parse(json);
                sources.put(
                        id,
                        isHidden ? source(id).plusHidden(totals) : source(id).plusStanding(totals));
                newestBySource.putIfAbsent(id, write);
            }
            case CANCELLED -> sources.put(id, source(id).plusCancelled(RunningTotal.parse(json)));
            case BRANCH -> {
                String source = id.substring(0, Math.max(0, id.lastIndexOf('/')));
                sources.put(source, source(source).plusBranch(id, RunningTotal.parse(json)));
            }
            case ELEMENT -> addElement(id, json[0] == 't', isHidden ? null : write);
            case INCREMENT, RECEIPT, PRESENCE -> {}
        }
    }

    /** The counter's increments added to a number, or null if none stands. */
    public @Nullable Outcome addedTo(BigDecimal plain) {
        BigInteger sum = BigInteger.ZERO;
        RecordVersion newest = null;
        for (var source : sources.entrySet()) {
            if (source.getValue().amount() instanceof BigInteger amount) {
                sum = sum.add(amount);
                newest = newerOf(newest, Objects.requireNonNull(newestBySource.get(source.getKey())));
            }
        }
        return newest == null
                ? null
                : new Outcome(plain.add(new BigDecimal(sum)).toPlainString(), newest);
    }

    /** How far {@link #addedTo} may be off each way, if a fork's branch was found only by its total. Nearly always empty. */
    public List<BigDecimal> possibleCorrections() {
        List<SourceTotals> forked = sources.values().stream()
                .filter(source -> !source.branches().isEmpty())
                .toList();
        return forked.isEmpty()
                ? List.of()
                : Stream.of(
                                forked.stream().flatMap(SourceTotals::perhapsLeftOut),
                                forked.stream()
                                        .flatMap(SourceTotals::perhapsCountedTwice)
                                        .map(BigInteger::negate))
                        .flatMap(amounts -> amounts.reduce(BigInteger::add).stream())
                        .map(BigDecimal::new)
                        .toList();
    }

    /** The set's changes applied to an array or to nothing, or null if none stands. */
    public @Nullable Outcome appliedTo(byte @Nullable [] plain) {
        if (newestOfSet == null) {
            return null;
        }
        SortedMap<SetElement, String> members = SetElement.allIn(plain == null ? EMPTY_ARRAY : plain);
        elements.forEach((json, isAdded) -> {
            // A forged name may hold anything, and must not spoil the JSON of an answer.
            byte[] text = json.getBytes(UTF_8);
            if (ValueSyntax.isJson(text, 0, text.length)) {
                members.compute(SetElement.of(json), (_, known) -> !isAdded ? null : known == null ? json : known);
            }
        });
        return new Outcome("[" + String.join(",", members.values()) + "]", newestOfSet);
    }

    public static RecordVersion newerOf(@Nullable RecordVersion one, RecordVersion other) {
        return one != null && one.compareTo(other) <= 0 ? one : other;
    }

    SourceTotals source(String id) {
        return sources.getOrDefault(id, SourceTotals.NONE);
    }

    /** An addition wins over a concurrent removal. */
    private void addElement(String json, boolean isAdded, @Nullable RecordVersion shown) {
        if (shown != null) {
            elements.merge(json, isAdded, Boolean::logicalOr);
            newestOfSet = newerOf(newestOfSet, shown);
        } else if (!elements.containsKey(json)) {
            hiddenElements.add(json);
        }
    }
}
