package tideline.record.update;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.update.PartName.Kind;

/**
 * Both branches of a fork continue the same running totals, and a reader would count only the one that went further. So
 * whoever copies a branch from its log also lists that branch's totals, which are then {@linkplain ForkedBranches counted apart}.
 */
public final class BranchLists {
    private BranchLists() {}

    /**
     * A patch for each record in which the writes have increments. It has only marks, and does no harm if it is written twice.
     *
     * @param branch some writes of one branch, in order
     * @param isSure whether the other branch is known to have none of them, and this one to go no further than is listed
     * @return to be given new tags and to follow the copies, since each has the stamp of its record's last write
     */
    public static List<Write> of(List<Write> branch, boolean isSure) {
        Map<Key, Map<PartName, List<RunningTotal>>> totals = new LinkedHashMap<>();
        Map<Key, Write> lastWrites = new HashMap<>();
        for (Write write : branch) {
            lastWrites.put(write.key(), write);
            for (Field field : write.fields()) {
                if (totalNamedBy(field) instanceof PartName name && field.json() instanceof byte[] json) {
                    totals.computeIfAbsent(write.key(), _ -> new LinkedHashMap<>())
                            .computeIfAbsent(name, _ -> new ArrayList<>())
                            .addAll(RunningTotal.parse(json));
                }
            }
        }
        List<Write> patches = new ArrayList<>();
        totals.forEach((key, byName) -> {
            List<Field> lists = new ArrayList<>();
            byName.forEach((name, listed) -> {
                // If the other branch has a series at all, it has the first increment.
                listed.removeIf(total -> !isSure && total.count() == 1);
                if (!listed.isEmpty()) {
                    lists.add(listOf(name, listed, isSure));
                }
            });
            Write last = Objects.requireNonNull(lastWrites.get(key));
            patches.add(new Write(last.tag(), last.stamp(), Op.PATCH, Merge.KEEP, key, lists, List.of()));
        });
        patches.removeIf(patch -> patch.fields().isEmpty());
        return patches;
    }

    /**
     * What some copies have of counters. It can be written where the whole copies cannot, since it undoes no reset. And it must
     * be, since the other branch's totals replace the originals under their common clock.
     */
    public static List<Write> countersIn(List<Write> copies) {
        return copies.stream()
                .map(copy -> new Write(
                        copy.tag(),
                        copy.stamp(),
                        Op.PATCH,
                        Merge.KEEP,
                        copy.key(),
                        copy.fields().stream()
                                .filter(field -> field.json() != null
                                        && PartName.parse(field.name()) instanceof PartName name
                                        && name.kind().isOfCounter())
                                .toList(),
                        List.of(),
                        false,
                        copy.author()))
                .filter(patch -> !patch.fields().isEmpty())
                .toList();
    }

    /**
     * By tag, the names of the last totals that some writes of one branch have. A total of the other branch may have replaced
     * one, and lacks its increments, so these are copied whether or not they stand.
     */
    public static Map<Tag, Set<String>> lastTotalsIn(List<Write> branch) {
        Set<Map.Entry<Key, String>> later = new HashSet<>();
        Map<Tag, Set<String>> last = new HashMap<>();
        for (Write write : branch.reversed()) {
            for (Field field : write.fields()) {
                if (totalNamedBy(field) != null && later.add(Map.entry(write.key(), field.name()))) {
                    last.computeIfAbsent(write.tag(), _ -> new HashSet<>()).add(field.name());
                }
            }
        }
        return last;
    }

    public static boolean hasIncrement(Write write) {
        return write.fields().stream().anyMatch(field -> totalNamedBy(field) != null);
    }

    private static @Nullable PartName totalNamedBy(Field field) {
        return field.json() != null
                        && PartName.parse(field.name()) instanceof PartName name
                        && name.kind() == Kind.TOTAL
                ? name
                : null;
    }

    private static Field listOf(PartName total, List<RunningTotal> listed, boolean isSure) {
        String json = RunningTotal.toJson(listed);
        String id = total.source() + "/" + Integer.toHexString(json.hashCode());
        return new PartName(total.field(), isSure ? Kind.BRANCH : Kind.LIKELY_BRANCH, id).holding(json);
    }
}
