package tideline.record.merge;

import static tideline.record.merge.PackedEntries.AGE_BITS;
import static tideline.record.merge.PackedEntries.CLOCK_OFFSET;
import static tideline.record.merge.PackedEntries.PLAIN;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.RawWords;
import tideline.record.Replaced;
import tideline.record.block.DecodedBlock;
import tideline.record.block.WriteShape;
import tideline.record.entry.Tombstone;
import tideline.record.merge.BlockEntries.Layout;
import tideline.record.merge.PackedEntries.Fields;

/** Does what {@link BlockEntries} does in half the bytes, in the form that {@link PackedEntries} describes. */
public final class EntryPacker {
    /** Of layouts, and of lists of replaced fields. Writes that would need more stay plain. */
    private static final int MOST_NUMBERS = 255;

    /** For the numbers of a packed write's head, or of one thing that it replaces. */
    private static final int MOST_HEAD_BYTES = 32;

    private static final int MOST_LENGTH_BYTES = 5;
    private static final int NAME_HEAP_BYTES = 48;

    /** @param plainBytes about what its tombstones take */
    private record Numbered(int number, int plainBytes) {}

    private static final Numbered UNNUMBERED = new Numbered(-1, 0);

    private final long highestStamp;
    private final List<Layout> layouts = new ArrayList<>();
    private final Map<WriteShape, Integer> layoutNumbers = new HashMap<>();
    private final List<Fields> replacedFields = new ArrayList<>();
    private final Map<Fields, Numbered> fieldsNumbers = new HashMap<>();
    private long namesBytes;

    /** @param highestStamp of all the blocks that are to come */
    public EntryPacker(long highestStamp) {
        this.highestStamp = highestStamp;
    }

    public Rows rowsOf(DecodedBlock decoded) {
        return new Rows(decoded);
    }

    /** For all that has been packed so far. */
    public PackedEntries finish() {
        return new PackedEntries(highestStamp, layouts, replacedFields, namesBytes);
    }

    private int numberOf(WriteShape shape) {
        if (shape.names().isEmpty() || (layouts.size() == MOST_NUMBERS && !layoutNumbers.containsKey(shape))) {
            return PLAIN;
        }
        return layoutNumbers.computeIfAbsent(shape, _ -> {
            layouts.add(Layout.of(shape));
            namesBytes += NAME_HEAP_BYTES + layouts.getLast().names().length;
            return layouts.size();
        });
    }

    private Numbered numberOf(Fields fields) {
        if (replacedFields.size() == MOST_NUMBERS && !fieldsNumbers.containsKey(fields)) {
            return UNNUMBERED;
        }
        return fieldsNumbers.computeIfAbsent(fields, _ -> {
            int chars = fields.names().stream().mapToInt(String::length).sum();
            replacedFields.add(fields);
            namesBytes += NAME_HEAP_BYTES * (1L + fields.names().size()) + 2L * chars;
            int tombstones = fields.names().size() + (fields.presence() ? 1 : 0);
            return new Numbered(replacedFields.size() - 1, tombstones * (Tombstone.LEAST_BYTES + 4) + chars);
        });
    }

    /** The rows of one block. */
    public final class Rows {
        private final DecodedBlock decoded;
        private final BlockEntries plain;
        private final int[] layoutOfShape;

        /** A block shares each list among its rows. */
        private final IdentityHashMap<List<String>, Numbered> namedFields = new IdentityHashMap<>();

        private final Numbered everyField = numberOf(new Fields(List.of(), true));

        private Rows(DecodedBlock decoded) {
            this.decoded = decoded;
            this.plain = new BlockEntries(decoded);
            this.layoutOfShape = decoded.shapes().stream()
                    .mapToInt(EntryPacker.this::numberOf)
                    .toArray();
        }

        /** Returns about how many bytes it takes once it is unpacked. */
        public int append(int row, ByteWriter out) {
            int start = out.size();
            int plainBytes = tryPack(row, out);
            if (plainBytes > 0) {
                return plainBytes;
            }
            out.truncate(start);
            plain.append(row, out.oneByte(PLAIN));
            return out.size() - start;
        }

        /** 0 for the less common write that cannot be packed. */
        private int tryPack(int row, ByteWriter out) {
            int number = layoutOfShape[decoded.shapeIndex(row)];
            long age = highestStamp - decoded.stamp(row);
            if (number == PLAIN || age >>> AGE_BITS != 0) {
                return 0;
            }
            Layout layout = layouts.get(number - 1);
            int start = out.size();
            byte[] to = out.withRoomFor(
                    MOST_HEAD_BYTES + MOST_LENGTH_BYTES * (layout.fields() + 1) + decoded.textBytes(row));
            RawWords.put(to, start, ((long) number << AGE_BITS | age) << (Long.SIZE - Byte.SIZE - AGE_BITS));
            RawWords.put(to, start + CLOCK_OFFSET, decoded.clock(row));
            int at = RawWords.putVarLong(to, start + CLOCK_OFFSET + Long.BYTES, decoded.tick(row));
            if (layout.hasAuthor()) {
                at = putSlice(decoded.authorOffset(row), decoded.authorLength(row), to, at);
            }
            at = putValues(row, layout.fields(), to, at);
            if (at < 0) {
                return 0;
            }
            out.growTo(at);
            int plainBytes = at - start + layout.names().length + Long.BYTES - 3;
            List<Replaced> replaced = decoded.replaced(row);
            if (replaced.isEmpty()) {
                return plainBytes;
            }
            // A patch that can be dropped whole must bring no tombstones.
            return layout.isLatestPatch() ? 0 : tryPack(replaced, plainBytes, out);
        }

        /** Returns where they end, or -1 if the write removes a field. */
        private int putValues(int row, int fields, byte[] to, int from) {
            int at = from;
            int offset = decoded.valueOffset(row, 0);
            for (int field = 1; field <= fields; field++) {
                int end = decoded.valueOffset(row, field);
                if (end == offset) {
                    return -1;
                }
                at = putSlice(offset, end - offset, to, at);
                offset = end;
            }
            return at;
        }

        private int putSlice(int offset, int length, byte[] to, int at) {
            return RawWords.copy(decoded.text(), offset, length, to, RawWords.putVarLong(to, at, length + 1L));
        }

        private int tryPack(List<Replaced> replaced, int versionBytes, ByteWriter out) {
            int plainBytes = versionBytes;
            for (Replaced one : replaced) {
                Numbered fields = one.presence() && one.fields().isEmpty()
                        ? everyField
                        : one.presence()
                                ? UNNUMBERED
                                : namedFields.computeIfAbsent(
                                        one.fields(), names -> numberOf(new Fields(names, false)));
                if (fields.number() < 0) {
                    return 0;
                }
                out.oneByte(fields.number())
                        .fixedLong(one.tag().clock())
                        .varLong(one.tag().tick())
                        .varLong(one.afterTick());
                plainBytes += fields.plainBytes();
            }
            return plainBytes;
        }
    }
}
