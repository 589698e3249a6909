package tideline.record.merge;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tideline.clock.ByteReader;
import tideline.clock.ByteWriter;
import tideline.clock.MalformedException;
import tideline.clock.Stamps;
import tideline.record.block.Block;
import tideline.record.block.ColumnReader;
import tideline.record.block.ColumnWriter;
import tideline.record.block.Syntax;

/**
 * A {@link Page}'s versions. Those with the same kind and names form a group. First comes the group of each version,
 * and then for each group its kind and names, its clocks, stamps and ticks, and a column of values for each name.
 */
final class VersionColumns {
    private static final int COUNTER_MASK = (1 << Stamps.COUNTER_BITS) - 1;

    private record Shape(int kind, Slice names) {}

    private record Group(int number, List<Version> members) {}

    private VersionColumns() {}

    static void write(List<Version> versions, PageClocks clocks, ColumnWriter out) {
        Map<Shape, Group> groups = new LinkedHashMap<>();
        long[] groupNumbers = Page.column(versions, version -> {
            Group group = groups.computeIfAbsent(
                    new Shape(version.kind(), version.names()), _ -> new Group(groups.size(), new ArrayList<>()));
            group.members().add(version);
            return group.number();
        });
        out.plain().varLong(groups.size());
        out.numbers(groupNumbers);
        groups.forEach((shape, group) -> {
            shape.names()
                    .writeTo(out.plain()
                            .varLong(shape.kind())
                            .varLong(shape.names().size()));
            writeGroup(group.members(), shape.names().parts().size(), clocks, out);
        });
    }

    static List<Version> read(ColumnReader in, int count, PageClocks clocks, long highestStamp) {
        int[] sizes = new int[(int) in.plain().upTo(count)];
        int[] groupNumbers = in.below(sizes.length, count);
        Arrays.stream(groupNumbers).forEach(group -> sizes[group]++);
        List<Iterator<Version>> groups = new ArrayList<>();
        long namesBytes = 0;
        for (int size : sizes) {
            Shape shape = readShape(in.plain());
            namesBytes += (long) size * shape.names().size();
            MalformedException.unless(size > 0 && namesBytes <= Block.MAX_BYTES, "a group is empty or too large");
            groups.add(readGroup(in, shape, size, clocks, highestStamp).iterator());
        }
        return Arrays.stream(groupNumbers)
                .mapToObj(group -> groups.get(group).next())
                .toList();
    }

    private static void writeGroup(List<Version> members, int fields, PageClocks clocks, ColumnWriter out) {
        int[] rows = Page.upTo(members.size());
        int[] writers = members.stream()
                .mapToInt(version -> clocks.numberOf(version.clock()))
                .toArray();
        // Neighbouring records were often written by one writer, one after the other. A zero says so.
        out.numbers(IntStream.of(rows)
                .mapToLong(i -> i > 0 && writers[i] == writers[i - 1] ? 0 : writers[i] + 1)
                .toArray());
        long[] millis = Page.column(members, version -> Stamps.millis(version.stamp()));
        out.origins(clocks.size(), writers, new long[rows.length]);
        out.series(millis, rows);
        out.origins(clocks.size(), writers, millis);
        out.series(Page.column(members, version -> version.stamp() & COUNTER_MASK), rows);
        out.series(Page.column(members, Version::tick), rows);
        long[][] values = new long[fields][rows.length];
        for (int row : rows) {
            List<Slice> parts = members.get(row).values().parts();
            for (int field = 0; field < fields; field++) {
                // No JSON is empty, so that can stand for none.
                values[field][row] = ColumnWriter.slice(
                        parts.get(field).contentFrom(), parts.get(field).contentSize());
            }
        }
        Arrays.stream(values).forEach(column -> out.texts(column, rows));
    }

    private static Shape readShape(ByteReader in) {
        int kind = (int) in.upTo(Version.LATEST_WHOLE);
        byte[] bytes = in.sized();
        Slice names = new Slice(bytes, 0, bytes.length);
        List<Slice> parts = names.parts();
        MalformedException.unless(
                parts.stream().allMatch(Slice::isLegalName) && new HashSet<>(parts).size() == parts.size(),
                "illegal field names");
        return new Shape(kind, names);
    }

    private static List<Version> readGroup(
            ColumnReader in, Shape shape, int size, PageClocks clocks, long highestStamp) {
        int[] rows = Page.upTo(size);
        int[] writers = in.below(clocks.size() + 1, size);
        MalformedException.unless(writers[0] > 0, "the first version has no clock");
        Arrays.setAll(writers, i -> writers[i] == 0 ? writers[i - 1] : writers[i] - 1);
        in.origins(clocks.size(), writers, new long[size]);
        long[] millis = in.series(rows);
        in.origins(clocks.size(), writers, millis);
        long[] counters = in.series(rows);
        long[] ticks = in.series(rows);
        List<Slice> values = readValues(in, shape.names().parts().size(), rows);
        List<Version> members = new ArrayList<>(size);
        for (int row : rows) {
            long stamp = millis[row] << Stamps.COUNTER_BITS | counters[row];
            MalformedException.unless(stamp >= 0 && stamp <= highestStamp, "illegal stamp");
            long tick = clocks.claimed(writers[row], ticks[row]);
            members.add(
                    new Version(shape.kind(), stamp, clocks.id(writers[row]), tick, shape.names(), values.get(row)));
        }
        return members;
    }

    /** For each row, its values side by side. */
    private static List<Slice> readValues(ColumnReader in, int fields, int[] rows) {
        long[][] columns = new long[fields][];
        Arrays.setAll(columns, _ -> in.texts(rows));
        ByteWriter out = new ByteWriter(8 * fields * rows.length);
        int[] starts = new int[rows.length + 1];
        for (int row : rows) {
            for (long[] column : columns) {
                appendValue(in.text(), ColumnReader.offset(column[row]), ColumnReader.length(column[row]), out);
            }
            starts[row + 1] = out.size();
        }
        return IntStream.of(rows)
                .mapToObj(row -> new Slice(out.buffer(), starts[row], starts[row + 1]))
                .toList();
    }

    private static void appendValue(byte[] text, int offset, int length, ByteWriter out) {
        if (length == 0) {
            Slice.NONE.writeTo(out);
        } else {
            MalformedException.unless(Syntax.isJson(text, offset, length), "value is not one line of JSON");
            Slice.write(text, offset, length, out);
        }
    }
}
