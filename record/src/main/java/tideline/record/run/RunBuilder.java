package tideline.record.run;

import java.util.ArrayList;
import java.util.List;
import tideline.record.Merge;
import tideline.record.block.Dictionary;
import tideline.record.block.LogStretch;
import tideline.record.block.Row;
import tideline.record.block.SortedRows;

/** Cuts rows, which come in {@link Row#ORDER}, into sections. A section has one collection, and never splits a record. */
final class RunBuilder {
    /** Larger sections pack better, but a slice must decode one at each end of each range. See journal/run-format.md. */
    private static final int SECTION_WRITES = 1_000;

    private static final int SECTION_RAW_BYTES = 1 << 20;

    /** Fewer are not worth the columns of a part of their own. */
    private static final int LEAST_HISTORY = 128;

    private final SortedRows codec;
    private final List<SectionHead> heads = new ArrayList<>();
    private final List<byte[]> sections = new ArrayList<>();

    private final List<Row> record = new ArrayList<>();
    private final List<Row> main = new ArrayList<>();
    private final List<Row> history = new ArrayList<>();
    private long rawBytes;

    RunBuilder(LogStretch stretch, Dictionary dictionary) {
        codec = new SortedRows(stretch, dictionary);
    }

    void add(Row row) {
        if (!record.isEmpty() && row.compareKeys(record.getLast()) != 0) {
            endRecord();
            if (main.size() >= SECTION_WRITES
                    || rawBytes >= SECTION_RAW_BYTES
                    || !row.shape().collection().equals(main.getLast().shape().collection())) {
                endSection();
            }
        }
        record.add(row);
        rawBytes += row.rawBytes();
    }

    /** For a section of a run with the same stretch and dictionary. */
    void addPacked(SectionHead head, byte[] section) {
        endSection();
        heads.add(head);
        sections.add(section);
    }

    Run build() {
        endSection();
        return new Run(
                new RunHead(codec.stretch(), codec.dictionary().hash(), heads), codec.dictionary(), sections::get);
    }

    private void endRecord() {
        record.forEach(row -> (isHiddenBy(row, record.getLast()) ? history : main).add(row));
        record.clear();
    }

    /** A newer {@code latest} write of the same shape hides the older one, and all that the older one would hide. */
    private static boolean isHiddenBy(Row row, Row newest) {
        return row.stamp() < newest.stamp()
                && row.shape().merge() == Merge.LATEST
                && row.shape().equals(newest.shape())
                && row.block().replaced(row.index()).isEmpty();
    }

    private void endSection() {
        endRecord();
        if (main.isEmpty()) {
            return;
        }
        if (history.size() < LEAST_HISTORY) {
            main.addAll(history);
            main.sort(Row.ORDER);
            history.clear();
        }
        byte[] bytes = new Section(codec.pack(main), codec.pack(history)).toBytes();
        heads.add(new SectionHead(
                main.getFirst().key(),
                main.getLast().key(),
                main.size() + history.size(),
                rawBytes,
                bytes.length,
                SectionHead.hashOf(bytes)));
        sections.add(bytes);
        main.clear();
        history.clear();
        rawBytes = 0;
    }
}
