package tideline.record.run;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tideline.base.bytes.MalformedException;
import tideline.clock.CausalContext;
import tideline.clock.TickRanges;
import tideline.record.Key;
import tideline.record.Write;
import tideline.record.block.DecodedBlock;
import tideline.record.block.Dictionary;
import tideline.record.block.LogStretch;
import tideline.record.block.Row;
import tideline.record.block.SortedRows;
import tideline.record.range.RangeSet;

/**
 * The writes of a stretch of log, sorted by key and cut into sections. A <i>slice</i> is a run that has only some ranges of
 * keys. Immutable.
 *
 * <p>A run has no order between writers. So it must be shown whole, and only by a replica that holds the stretch's start.
 * Whatever reads a section throws {@code MalformedException} if that is damaged.
 */
public final class Run implements Sliceable {
    private final RunHead head;
    private final SortedRows codec;
    private final IntFunction<byte[]> sections;

    /** @param sections reads one, by its place in the head */
    public Run(RunHead head, Dictionary dictionary, IntFunction<byte[]> sections) {
        MalformedException.unless(dictionary.hash().equals(head.dictionaryHash()), "a run needs another dictionary");
        this.head = head;
        this.codec = new SortedRows(head.stretch(), dictionary);
        this.sections = sections;
    }

    public RunHead head() {
        return head;
    }

    @Override
    public LogStretch stretch() {
        return head.stretch();
    }

    public Dictionary dictionary() {
        return codec.dictionary();
    }

    /** Checked against its hash. Not a copy. */
    public byte[] sectionBytes(int section) {
        byte[] bytes = sections.apply(section);
        MalformedException.unless(
                SectionHead.hashOf(bytes).equals(head.sections().get(section).hash()), "a section fails its hash");
        return bytes;
    }

    /** Reads all its sections now. */
    public Run inMemory() {
        List<byte[]> all = IntStream.range(0, head.sections().size())
                .mapToObj(this::sectionBytes)
                .toList();
        return new Run(head, dictionary(), all::get);
    }

    /** Every write of a section, in {@link Row#ORDER}. */
    public List<Row> rows(int section) {
        Section parts = Section.parse(sectionBytes(section));
        List<Row> rows = unpack(
                section,
                Stream.concat(parts.main().stream(), parts.history().stream()).toList());
        MalformedException.unless(rows.size() == head.sections().get(section).writes(), "a section lacks writes");
        rows.sort(Row.ORDER);
        return rows;
    }

    /** Opens only the sections that may have one of these keys, which are in {@link Key#ORDER}. */
    public void forEachWriteTo(NavigableSet<Key> keys, Consumer<Write> action) {
        for (int i = 0; i < head.sections().size(); i++) {
            SectionHead section = head.sections().get(i);
            Set<Key> wanted = new HashSet<>(keys.subSet(section.first(), true, section.last(), true));
            if (!wanted.isEmpty()) {
                rows(i).stream()
                        .filter(row -> wanted.contains(row.key()))
                        .map(Row::write)
                        .forEach(action);
            }
        }
    }

    /**
     * What a store must apply of a section.
     *
     * @param mask the writes that it has applied before. Applying one again could bring back a value whose tombstone has
     *     been reclaimed.
     */
    public List<DecodedBlock> toApply(int section, CausalContext mask) {
        List<Row> rows = unpack(section, Section.parse(sectionBytes(section)).main());
        rows.removeIf(row -> mask.covers(row.clock(), row.tick()));
        return codec.gather(rows);
    }

    /** Sections that lie inside a range are copied unopened, if all their writes are wanted with the same dictionary. */
    @Override
    public Run slice(RangeSet scope, TickRanges wanted, Dictionary dictionary) {
        boolean mayCopy = wanted.equals(stretch().ranges()) && dictionary.hash().equals(head.dictionaryHash());
        var slice = new RunBuilder(head.stretch(), dictionary);
        for (int i = 0; i < head.sections().size(); i++) {
            SectionHead section = head.sections().get(i);
            if (mayCopy && section.isWithin(scope)) {
                slice.addPacked(section, sectionBytes(i));
            } else if (section.overlaps(scope)) {
                rows(i).stream()
                        .filter(row ->
                                scope.contains(row.key()) && (mayCopy || wanted.contains(row.clock(), row.tick())))
                        .forEach(slice::add);
            }
        }
        return slice.build();
    }

    private List<Row> unpack(int section, List<byte[]> parts) {
        SectionHead expected = head.sections().get(section);
        List<Row> rows = new ArrayList<>();
        for (byte[] part : parts) {
            List<Row> more = Row.allOf(codec.unpack(part)).toList();
            rows.addAll(more);
            MalformedException.unless(
                    expected.spans(more.getFirst().key())
                            && expected.spans(more.getLast().key())
                            && rows.size() <= expected.writes(),
                    "a section does not match its head");
        }
        return rows;
    }
}
