package tideline.record.origin;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import tideline.clock.Tag;
import tideline.record.Replaced;
import tideline.record.entry.EntrySource;

/** Keeps the lists as the writes will have them, up to a bound. */
final class HeapReplacements implements Replacements {
    private final long firstTick;
    private final long maxBytes;
    private final ReplacedBudget budget;
    private final List<List<Replaced>> lists;
    private final boolean[] sparing;

    HeapReplacements(Tag first, int edits, long maxBytes) {
        this.firstTick = first.tick();
        this.maxBytes = maxBytes;
        this.sparing = new boolean[edits];
        this.budget = new ReplacedBudget(maxBytes);
        this.lists = new ArrayList<>(Collections.nCopies(edits, List.of()));
    }

    @Override
    public long shareBytes() {
        return maxBytes;
    }

    @Override
    public ReplacedBudget budgetForIndex() {
        return budget;
    }

    @Override
    public void add(Tag by, List<Replaced> share) {
        budget.spend(ReplacedBudget.heapBytesOf(share));
        List<Replaced> before = listOf(by);
        lists.set(
                (int) (by.tick() - firstTick),
                before.isEmpty()
                        ? share
                        : Stream.concat(before.stream(), share.stream()).toList());
    }

    @Override
    public void noteSparing(Tag write) {
        sparing[(int) (write.tick() - firstTick)] = true;
    }

    @Override
    public boolean isSparing(Tag write) {
        return sparing[(int) (write.tick() - firstTick)];
    }

    @Override
    public List<EntrySource> tombstonesOf(Tag by) {
        byte[] entries = ReplacedEntries.of(by, listOf(by));
        return entries.length == 0 ? List.of() : List.of(EntrySource.of(entries, 0, entries.length));
    }

    List<Replaced> listOf(Tag by) {
        return lists.get((int) (by.tick() - firstTick));
    }
}
