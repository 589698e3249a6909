package tideline.record.origin;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tideline.base.budget.HeapShare;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.EntryTicks;
import tideline.record.Replaced;
import tideline.record.Write;
import tideline.record.block.FittedWrites;
import tideline.record.entry.EntrySource;

/**
 * Edits, and what each replaces, before they have ticks or stamps. So the work can be done while other writes are
 * committed, provided that this clock writes none of them to these records. Whatever else comes to them meanwhile is
 * concurrent, and stays.
 *
 * <p>The lists may be of any length, since they are kept in shares, wherever the caller likes. An edit is written once for
 * each of its shares, as {@link EditCopy} says.
 */
public final class WriteDraft {
    /** Above any real tick, so that a list tells the draft's own writes from the clock's earlier ones. */
    private static final long FIRST_TICK = 1L << 47;

    private final List<Edit> edits;
    private final long clock;
    private final List<List<EntrySource>> shares;
    private final List<List<EditCopy>> copies;
    private final boolean[] sparing;
    private final AtomicLong heapBytes = new AtomicLong();

    /**
     * @param highestStamp of all the writes that {@code lookUp} can see
     * @param shareBytes see {@link Replacements#shareBytes}
     * @param shelf keeps some bytes until the draft is done with. From any of {@code lookUp}'s threads
     * @param lookUp as for {@link WritePreparer}
     */
    public WriteDraft(
            List<Edit> edits,
            long clock,
            long highestStamp,
            long shareBytes,
            Function<byte[], EntrySource> shelf,
            Consumer<List<RecordEdits>> lookUp) {
        this.edits = edits;
        this.clock = clock;
        this.sparing = new boolean[edits.size()];
        this.shares = Stream.<List<EntrySource>>generate(ArrayList::new)
                .limit(edits.size())
                .toList();
        lookUp.accept(RecordEdits.of(edits, new Tag(clock, FIRST_TICK), highestStamp, new Shelved(shareBytes, shelf)));
        copies = IntStream.range(0, edits.size())
                .mapToObj(i -> EditCopy.allOf(edits.get(i), shares.get(i)))
                .toList();
    }

    /** About what all the lists would take on the heap. */
    public long heapBytes() {
        return heapBytes.get();
    }

    /** The edit of each write. */
    public List<Edit> copies() {
        return copies.stream().flatMap(List::stream).map(EditCopy::edit).toList();
    }

    /**
     * Makes the writes one at a time, and returns the tag of each edit's last.
     *
     * @param stamps one for each of the {@link #copies}
     */
    public List<Tag> write(long firstTick, long[] stamps, Consumer<Write> out) {
        List<Tag> tags = new ArrayList<>(edits.size());
        for (int i = 0, made = 0; i < edits.size(); i++) {
            for (int number = 0; number < copies.get(i).size(); number++, made++) {
                EditCopy copy = copies.get(i).get(number);
                List<Replaced> share = copy.list() instanceof EntrySource list
                        ? renumbered(ReplacedEntries.listOf(list.toBytes()), tags)
                        : List.of();
                Write write = RecordEdits.writeOf(
                        copy.edit(), new Tag(clock, firstTick + made), stamps[made], share, sparing[i]);
                write = i + 1 < edits.size()
                        ? EntryTicks.before(write, copies.get(i + 1).size())
                        : write;
                out.accept(number == 0 || copy.repeated().isEmpty() ? write : write.asRepeatOf(copy.repeated()));
            }
            tags.add(new Tag(clock, firstTick + made - 1));
        }
        return tags;
    }

    private List<Replaced> renumbered(List<Replaced> share, List<Tag> tags) {
        share.replaceAll(entry -> entry.renumbered(new Tag(clock, FIRST_TICK), tags));
        return share;
    }

    private final class Shelved implements Replacements {
        private final long shareBytes;
        private final Function<byte[], EntrySource> shelf;

        Shelved(long shareBytes, Function<byte[], EntrySource> shelf) {
            this.shareBytes = shareBytes;
            this.shelf = shelf;
        }

        @Override
        public long shareBytes() {
            return shareBytes;
        }

        @Override
        public ReplacedBudget budgetForIndex() {
            return new ReplacedBudget(HeapShare.REPLACED.bytes() / 2);
        }

        @Override
        public void add(Tag by, List<Replaced> share) {
            heapBytes.addAndGet(ReplacedBudget.heapBytesOf(share));
            for (List<Replaced> fitted : FittedWrites.sharesOf(share)) {
                tombstonesOf(by).add(shelf.apply(ReplacedEntries.of(by, fitted)));
            }
        }

        @Override
        public void noteSparing(Tag write) {
            sparing[(int) (write.tick() - FIRST_TICK)] = true;
        }

        @Override
        public boolean isSparing(Tag write) {
            return sparing[(int) (write.tick() - FIRST_TICK)];
        }

        @Override
        public List<EntrySource> tombstonesOf(Tag by) {
            return shares.get((int) (by.tick() - FIRST_TICK));
        }
    }
}
