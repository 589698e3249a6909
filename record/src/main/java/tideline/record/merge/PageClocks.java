package tideline.record.merge;

import java.util.ArrayList;
import java.util.List;
import tideline.clock.ByteReader;
import tideline.clock.Coverage;
import tideline.clock.LongTable;
import tideline.clock.MalformedException;
import tideline.record.block.ColumnReader;
import tideline.record.block.ColumnWriter;

/** The clocks that a {@link Page} mentions, so that its columns can give a small number for each. */
final class PageClocks {
    private final List<Long> ids = new ArrayList<>();
    private final LongTable numbersFromOne = new LongTable(1024);

    /** How far the snapshot claims to hold each. Only for a page that is being read. */
    private long[] lastTicks = {};

    static PageClocks of(List<Version> versions, List<Removal> removals) {
        PageClocks clocks = new PageClocks();
        versions.forEach(version -> clocks.numberOf(version.clock()));
        for (Removal removal : removals) {
            clocks.numberOf(removal.clock());
            clocks.numberOf(removal.removerClock());
        }
        return clocks;
    }

    static PageClocks readFrom(ColumnReader in, Coverage claimed) {
        PageClocks clocks = new PageClocks();
        clocks.ids.addAll(in.plain().list(ByteReader::fixedLong));
        clocks.lastTicks = Page.column(clocks.ids, claimed::tickOf);
        return clocks;
    }

    void writeTo(ColumnWriter out) {
        out.plain().list(ids, (id, plain) -> plain.fixedLong(id));
    }

    int size() {
        return ids.size();
    }

    int numberOf(long id) {
        if (numbersFromOne.get(id) == 0) {
            ids.add(id);
            numbersFromOne.raise(id, ids.size());
        }
        return (int) numbersFromOne.get(id) - 1;
    }

    long id(int number) {
        return ids.get(number);
    }

    /** Returns the tick, if the snapshot claims that write. */
    long claimed(int number, long tick) {
        MalformedException.unless(tick > 0 && tick <= lastTicks[number], "an entry is beyond the snapshot's map");
        return tick;
    }
}
