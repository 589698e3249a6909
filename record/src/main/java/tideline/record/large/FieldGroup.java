package tideline.record.large;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.record.entry.EntrySlice;
import tideline.record.update.FieldParts;
import tideline.record.update.SetElement;

/**
 * A field together with its parts.
 *
 * @param plain its own values, highest stamp first
 * @param parts null if it has none
 */
public record FieldGroup(
        EntrySlice name, List<StoredCell> plain, @Nullable FieldParts parts) {
    /**
     * The value that readers see, if there is one, and then those in conflict with it. Changes apply to the plain value
     * that is shown. Those that do not suit its type are a conflict, as is a set beside a counter. So are the other sums
     * that a forked counter may have.
     */
    List<StoredCell> values() {
        if (parts == null) {
            return plain;
        }
        byte[] base = plain.isEmpty() ? null : plain.getFirst().read();
        BigDecimal number = base == null ? null : SetElement.numberIn(new String(base, UTF_8));
        boolean isArray = base != null && base[0] == '[';
        List<StoredCell> values = new ArrayList<>(plain);
        BigDecimal start = number == null ? BigDecimal.ZERO : number;
        add(parts.addedTo(start), number != null, values);
        for (BigDecimal correction : parts.possibleCorrections()) {
            add(parts.addedTo(start.add(correction)), false, values);
        }
        add(parts.appliedTo(isArray ? base : null), isArray, values);
        return values;
    }

    private static void add(FieldParts.@Nullable Outcome outcome, boolean includesShown, List<StoredCell> values) {
        if (outcome != null && includesShown) {
            values.set(
                    0, StoredCell.of(FieldParts.newerOf(values.getFirst().head(), outcome.newest()), outcome.json()));
        } else if (outcome != null) {
            values.add(StoredCell.of(outcome.newest(), outcome.json()));
            values.subList(1, values.size()).sort(Comparator.comparing(StoredCell::head));
        }
    }
}
