package tideline.query.index;

import java.util.Arrays;
import java.util.List;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.query.FieldPath;
import tideline.query.segment.BlockTableReader;
import tideline.query.segment.IndexSegment;
import tideline.query.segment.SegmentBuilder;
import tideline.record.entry.RecordVersion;
import tideline.record.projection.FieldProjection;
import tideline.record.projection.ProjectionState;
import tideline.record.projection.ProjectionVersion;

/**
 * What an index knows of one record: the versions that survive in its <em>columns</em>, which are the indexed paths. One
 * thread uses it for one record after another.
 *
 * <pre>
 * row       version...
 * version   columns with values, whether any are blank, and kind | [blank columns] | stamp (8) | clock | tick | value...
 * value     twice its number in the column's dictionary, or one more than twice its size and then its bytes
 * </pre>
 */
final class FieldRow {
    static final int NO_VALUE = -1;

    private static final int KIND_MASK = 3;
    private static final int HAS_BLANKS = 4;
    private static final int VALUED_SHIFT = 3;

    /** A row has two bits for the kind, and no tombstones, so this code is free. */
    private static final int SPARING_CODE = 3;

    /** Enough for the codes and categories that repeat. A column of unique values wastes about 15 KB a segment. */
    private static final int DICTIONARY_SIZE = 1_024;

    private final IndexedValues values;
    private final ProjectionState state;
    private final int[] shown;

    FieldRow(List<FieldPath> columns, FieldProjection fields) {
        values = new IndexedValues(columns);
        state = new ProjectionState(fields, values);
        shown = new int[columns.size()];
    }

    ProjectionState state() {
        return state;
    }

    IndexedValues values() {
        return values;
    }

    void clear() {
        state.clear();
        values.clear();
    }

    /** Adds the versions of a row that has no {@link UnindexedRow}. */
    void read(BlockTableReader row) {
        IndexSegment segment = row.segment();
        for (ByteReader in = row.value(); in.remaining() > 0; ) {
            ProjectionVersion version = state.addOldVersion();
            int head = (int) in.varLong();
            version.kind = (head & KIND_MASK) == SPARING_CODE ? RecordVersion.SPARING : head & KIND_MASK;
            version.valued = head >>> VALUED_SHIFT;
            version.blank = (head & HAS_BLANKS) == 0 ? 0 : in.oneByte();
            version.stamp = in.fixedLong();
            version.clock = segment.clock((int) in.varLong());
            version.tick = in.varLong();
            for (int left = version.valued; left != 0; left &= left - 1) {
                int column = Integer.numberOfTrailingZeros(left);
                int code = (int) in.varLong();
                if (code % 2 == 0) {
                    segment.dictionary(column).append(code / 2, values.bytes());
                } else {
                    in.copyTo(values.bytes(), code / 2);
                }
                version.values[column] = values.endValue();
            }
        }
    }

    void writeTo(ByteWriter out, SegmentBuilder segment) {
        byte[] bytes = values.bytes().buffer();
        for (int i = 0; i < state.size(); i++) {
            ProjectionVersion version = state.version(i);
            int kind = version.kind == RecordVersion.SPARING ? SPARING_CODE : version.kind;
            out.varLong((long) version.valued << VALUED_SHIFT | (version.blank == 0 ? 0 : HAS_BLANKS) | kind);
            if (version.blank != 0) {
                out.oneByte(version.blank);
            }
            out.fixedLong(version.stamp)
                    .varLong(segment.numberOfClock(version.clock))
                    .varLong(version.tick);
            for (int left = version.valued; left != 0; left &= left - 1) {
                int column = Integer.numberOfTrailingZeros(left);
                int from = values.from(version.values[column]);
                int to = values.to(version.values[column]);
                int number = segment.dictionary(column).numberOf(bytes, from, to, DICTIONARY_SIZE);
                if (number >= 0) {
                    out.varLong(2L * number);
                } else {
                    out.varLong(2L * (to - from) + 1).raw(bytes, from, to - from);
                }
            }
        }
    }

    /** For each column, the number of the value that readers see. Valid until the next call. */
    int[] shown() {
        Arrays.fill(shown, NO_VALUE);
        int unseen = (1 << shown.length) - 1;
        for (int i = 0; i < state.size() && unseen != 0; i++) {
            ProjectionVersion version = state.version(i);
            for (int left = version.valued & unseen; left != 0; left &= left - 1) {
                int column = Integer.numberOfTrailingZeros(left);
                shown[column] = version.values[column];
            }
            unseen &= ~version.valued;
        }
        return shown;
    }

    boolean hasConflicts() {
        int seen = 0;
        for (int i = 0; i < state.size(); i++) {
            if ((seen & state.version(i).valued) != 0) {
                return true;
            }
            seen |= state.version(i).valued;
        }
        return false;
    }

    /** The numbers of a column's values: the one that is shown, and then those that conflict with it. */
    int[] valuesIn(int column) {
        int[] found = new int[state.size()];
        int count = 0;
        for (int i = 0; i < found.length; i++) {
            if ((state.version(i).valued & 1 << column) != 0) {
                found[count++] = state.version(i).values[column];
            }
        }
        return Arrays.copyOf(found, count);
    }
}
