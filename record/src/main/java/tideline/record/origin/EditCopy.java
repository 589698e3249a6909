package tideline.record.origin;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.block.FittedWrites;
import tideline.record.entry.EntrySource;
import tideline.record.update.PartName;

/**
 * One of the writes that a drafted edit becomes. Each has all the edit's plain fields, and a share of the list of what it replaces.
 * If its parts are too many for a block they are shared out too, and go first, so that no total is removed before its mark is there.
 *
 * @param repeated those of its fields that the write before has too
 * @param list of what it replaces, if anything
 */
record EditCopy(Edit edit, List<Field> repeated, @Nullable EntrySource list) {
    static List<EditCopy> allOf(Edit edit, List<EntrySource> lists) {
        Map<Boolean, List<Field>> byIsPart = edit.fields().stream()
                .collect(Collectors.partitioningBy(field -> PartName.parse(field.name()) != null));
        List<Field> plain = byIsPart.getOrDefault(false, List.of());
        List<List<Field>> shares = FittedWrites.sharesOfFields(byIsPart.getOrDefault(true, List.of()));
        List<EditCopy> copies = new ArrayList<>();
        List<Field> common = edit.fields();
        if (shares.size() > 1) {
            for (List<Field> share : shares) {
                List<Field> fields = joined(plain, share);
                // A second latest write would hide the parts of the first.
                copies.add(
                        new EditCopy(copies.isEmpty() ? edit.withFields(fields) : asKeep(edit, fields), plain, null));
            }
            // A write with no field at all would claim that its record exists.
            common = joined(plain, List.of(shares.getLast().getLast()));
        }
        for (EntrySource list : lists) {
            copies.add(new EditCopy(edit.withFields(common), common, list));
        }
        return copies.isEmpty() ? List.of(new EditCopy(edit, common, null)) : copies;
    }

    private static Edit asKeep(Edit edit, List<Field> fields) {
        return new Edit(edit.op(), Merge.KEEP, edit.key(), fields, List.of()).withAuthor(edit.author());
    }

    private static List<Field> joined(List<Field> plain, List<Field> parts) {
        return Stream.concat(plain.stream(), parts.stream()).toList();
    }
}
