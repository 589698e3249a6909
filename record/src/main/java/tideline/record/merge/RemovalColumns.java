package tideline.record.merge;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tideline.clock.MalformedException;
import tideline.clock.Tag;
import tideline.record.block.Block;
import tideline.record.block.ColumnReader;
import tideline.record.block.ColumnWriter;

/**
 * A {@link Page}'s removals: their fields, their removers, and the tags that they reach. A remover is mostly one of the
 * record's first few versions, and is then given by its place there, counting from 1. The others' tags follow.
 *
 * <p>Each {@code ends} array has a zero, and then the running total of entries after each record.
 */
final class RemovalColumns {
    private static final int MAX_PLACE = 8;

    private RemovalColumns() {}

    static void write(
            List<Removal> removals,
            int[] ends,
            List<Version> versions,
            int[] versionEnds,
            PageClocks clocks,
            ColumnWriter out) {
        Map<Slice, Integer> fields = new LinkedHashMap<>();
        long[] fieldNumbers = Page.column(removals, each -> fields.computeIfAbsent(each.field(), _ -> fields.size()));
        out.plain().list(fields.keySet(), (field, plain) -> field.writeTo(plain.varLong(field.size())));
        out.numbers(fieldNumbers);
        long[] places = new long[removals.size()];
        List<Tag> otherRemovers = new ArrayList<>();
        for (int row = 0, i = 0; i < removals.size(); row++) {
            for (; i < ends[row + 1]; i++) {
                Tag remover =
                        new Tag(removals.get(i).removerClock(), removals.get(i).removerTick());
                places[i] = placeOf(remover, versions.subList(versionEnds[row], versionEnds[row + 1]));
                if (places[i] == 0) {
                    otherRemovers.add(remover);
                }
            }
        }
        out.numbers(places);
        writeTags(otherRemovers, clocks, out);
        writeTags(
                removals.stream()
                        .map(each -> new Tag(each.clock(), each.tick()))
                        .toList(),
                clocks,
                out);
    }

    static List<Removal> read(
            ColumnReader in, int[] ends, List<Version> versions, int[] versionEnds, PageClocks clocks) {
        int count = ends[ends.length - 1];
        List<Slice> fields = in.plain().list(plain -> soleName(plain.sized()));
        int[] fieldNumbers = in.below(fields.size(), count);
        long namesBytes = IntStream.of(fieldNumbers)
                .mapToLong(number -> fields.get(number).size())
                .sum();
        MalformedException.unless(namesBytes <= Block.MAX_BYTES, "the removals are too large");
        int[] places = in.below(MAX_PLACE + 1, count);
        int others = (int) IntStream.of(places).filter(place -> place == 0).count();
        Iterator<Tag> otherRemovers = readTags(in, others, clocks, true).iterator();
        List<Tag> reached = readTags(in, count, clocks, false);
        List<Removal> removals = new ArrayList<>(count);
        for (int row = 0, i = 0; i < count; row++) {
            for (; i < ends[row + 1]; i++) {
                MalformedException.unless(places[i] <= versionEnds[row + 1] - versionEnds[row], "no such remover");
                Tag remover = places[i] == 0
                        ? otherRemovers.next()
                        : versions.get(versionEnds[row] + places[i] - 1).tag();
                Tag last = reached.get(i);
                removals.add(new Removal(
                        last.clock(), last.tick(), remover.clock(), remover.tick(), fields.get(fieldNumbers[i])));
            }
        }
        return removals;
    }

    private static int placeOf(Tag remover, List<Version> versions) {
        for (int place = 1; place <= Math.min(versions.size(), MAX_PLACE); place++) {
            if (versions.get(place - 1).tag().equals(remover)) {
                return place;
            }
        }
        return 0;
    }

    private static Slice soleName(byte[] bytes) {
        List<Slice> parts = new Slice(bytes, 0, bytes.length).parts();
        MalformedException.unless(parts.size() == 1 && parts.getFirst().isLegalName(), "illegal field name");
        return parts.getFirst();
    }

    private static void writeTags(List<Tag> tags, PageClocks clocks, ColumnWriter out) {
        int[] writers =
                tags.stream().mapToInt(tag -> clocks.numberOf(tag.clock())).toArray();
        out.numbers(IntStream.of(writers).asLongStream().toArray());
        out.origins(clocks.size(), writers, new long[writers.length]);
        out.series(Page.column(tags, Tag::tick), Page.upTo(writers.length));
    }

    /** @param mustBeClaimed not asked of what a removal reaches, since no block is asked that either */
    private static List<Tag> readTags(ColumnReader in, int count, PageClocks clocks, boolean mustBeClaimed) {
        int[] writers = in.below(clocks.size(), count);
        in.origins(clocks.size(), writers, new long[count]);
        long[] ticks = in.series(Page.upTo(count));
        return IntStream.range(0, count)
                .mapToObj(i ->
                        new Tag(clocks.id(writers[i]), mustBeClaimed ? clocks.claimed(writers[i], ticks[i]) : ticks[i]))
                .toList();
    }
}
