package tideline.sync.wire;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;
import tideline.record.Key;
import tideline.record.merge.RecordState;
import tideline.sync.model.KeyInterval;

/** How replicas find out that they hold different writes under the same tags, and repair that. */
public sealed interface ForkMessage extends Message.Tagged {
    int MOST_FINGERPRINTS = 4_096;
    /** The records of a range are hashed in this many groups, so that a few that differ cost little to send. */
    int BUCKETS = 128;

    /** What the sender says of some fingerprints. */
    enum Word {
        /** Its tags name these writes, as far as it knows. */
        HELD,
        /** The two ends hold different writes under these tags. */
        DISPUTED,
        /** The two ends may differ: under these tags, of which it has no trace, or else under some that it cannot name. */
        UNSURE,
        /** These tags named two writes, and both have been written again. */
        REPAIRED,
        /** As {@link #HELD}, and it holds no later ticks of their clocks. It is about to ask for those. */
        LAST,
        /** It has compared all its records with the receiver's. */
        COMPARED;

        /** Unless there are none. */
        public void say(List<WriteFingerprint> fingerprints, Peer peer) {
            if (!fingerprints.isEmpty()) {
                peer.send(new Fingerprints(
                        this, fingerprints.stream().limit(MOST_FINGERPRINTS).toList(), false));
            }
        }
    }

    /** What a replica's records say of a write whose tag it holds. */
    enum Finding {
        /** The record has this very write. */
        PRESENT,
        /** The write would change nothing. */
        SUPERSEDED,
        /** Likewise, since the record has a copy of it. So its clock was forked. */
        COPIED,
        /** Likewise, but only through a later tick of its clock, which may be of another set. */
        OVERWRITTEN,
        /** The write would change the record, but the tombstone that removed it may have been reclaimed. */
        UNKNOWN,
        LACKED
    }

    record Fingerprints(Word word, List<WriteFingerprint> fingerprints, boolean isAnswer) implements ForkMessage {
        @Override
        public int kind() {
            return 1;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.number(1, word.ordinal())
                    .values(2, fingerprints, WriteFingerprint::writeTo)
                    .flag(3, isAnswer);
        }
    }

    /**
     * To a depot, as a link begins: the sender wants the depot's fingerprints of some clocks. They are its own latest, and those of
     * its parcels.
     * The depot sends those, and then this message with the part of the writes that it holds. Asked again, about those of
     * other writers, it takes fingerprints of the very tags.
     */
    record Carrying(ClockMap writes, boolean isAnswer) implements ForkMessage {
        @Override
        public int kind() {
            return 2;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.value(1, writes::writeTo).flag(2, isAnswer);
        }
    }

    /** Goes just before the answer to a {@link Message.ProbeWrites}, with a finding for each write. */
    record Findings(List<Finding> findings) implements ForkMessage {
        @Override
        public int kind() {
            return 3;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.value(1, to -> to.list(findings, (finding, _) -> to.oneByte(finding.ordinal())));
        }
    }

    /**
     * Asks for the records of a range that differ from the sender's.
     *
     * @param map the answer waits until the receiver shows these writes
     * @param sums of the records' hashes, by bucket
     */
    record CompareRecords(KeyInterval keys, ClockMap map, List<Long> sums) implements ForkMessage {
        @Override
        public int kind() {
            return 4;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.value(1, keys::writeTo)
                    .value(2, map::writeTo)
                    .value(3, to -> to.list(sums, (sum, _) -> to.signedLong(sum)));
        }
    }

    /**
     * @param through where the sender stopped reading, or null at the last key
     * @param map the writes that it showed
     * @param forked the clocks that it knows to be forked, each with the first tick that may be
     * @param buckets those whose sums differ
     * @param rows all of its records in those
     */
    record Records(
            @Nullable Key through, ClockMap map, ClockMap reclaimed, ClockMap forked, BitSet buckets, List<Row> rows)
            implements ForkMessage {
        @Override
        public int kind() {
            return 5;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.value(1, to -> KeyInterval.writeBound(through, to))
                    .value(2, to -> map.writeChanges(base, to))
                    .value(3, reclaimed::writeTo)
                    .bytes(4, buckets.toByteArray())
                    .values(5, rows, Row::writeTo)
                    .value(6, forked::writeTo);
        }
    }

    /** Asks for one part of a record that is too large for a {@link Row}, unless it has this sum. The answer is {@link Records}. */
    record ComparePart(Key key, long part, long sum) implements ForkMessage {
        @Override
        public int kind() {
            return 7;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.value(1, to -> KeyInterval.writeBound(key, to)).number(2, part).number(3, sum);
        }
    }

    /**
     * How far a pass over the records has got.
     *
     * @param doneTick of the next record, the values up to this tick have been read too
     */
    record Place(@Nullable Key after, long doneTick) {
        public static final Place FIRST = new Place(null, 0);

        private void writeTo(ByteWriter out) {
            KeyInterval.writeBound(after, out.varLong(doneTick));
        }

        private static Place readFrom(ByteReader in) {
            long doneTick = in.varLong();
            return new Place(KeyInterval.readBound(in), doneTick);
        }
    }

    /** Asks for the values that some ticks of a forked clock have left in the next records. */
    record Contested(long clock, long afterTick, long lastTick, Place from) implements ForkMessage {
        @Override
        public int kind() {
            return 8;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.number(1, clock).number(2, afterTick).number(3, lastTick).value(4, from::writeTo);
        }
    }

    /** The answer: blocks of copies of those values, and where to go on unless that was all. A train logs them itself, and gives none. */
    record Rivals(@Nullable Place next, List<byte[]> copies) implements ForkMessage {
        @Override
        public int kind() {
            return 9;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            if (next != null) {
                out.value(1, next::writeTo);
            }
            copies.forEach(block -> out.bytes(2, block));
        }
    }

    /** @param state null if the record is too large to send */
    record Row(Key key, @Nullable RecordState state) {
        private void writeTo(ByteWriter out) {
            KeyInterval.writeBound(key, out);
            out.bool(state != null);
            if (state != null) {
                out.sized(state.bytes());
            }
        }

        private static Row readFrom(ByteReader in) {
            return new Row(readKey(in), in.bool() ? new RecordState(in.sized()) : null);
        }
    }

    private static Key readKey(ByteReader in) {
        if (!(KeyInterval.readBound(in) instanceof Key key)) {
            throw new MalformedException("a record has no key");
        }
        return key;
    }

    static ForkMessage read(int kind, FieldReader in, ClockMap base) {
        return switch (kind) {
            case 1 ->
                new Fingerprints(
                        Word.values()[(int) in.numberUpTo(1, Word.values().length - 1)],
                        in.values(2, MOST_FINGERPRINTS, WriteFingerprint::readFrom),
                        in.flag(3));
            case 2 -> new Carrying(WireFields.bounded(in.value(1, ClockMap::readFrom)), in.flag(2));
            case 3 ->
                new Findings(in.value(
                        1,
                        from -> WireFields.readUpTo(
                                Message.CompareWrites.MOST_HASHES,
                                each -> WireFields.readEnum(each, Finding.values()),
                                from)));
            case 4 -> {
                List<Long> sums = in.value(3, from -> WireFields.readUpTo(BUCKETS, ByteReader::signedLong, from));
                MalformedException.unless(sums.size() == BUCKETS, "too few sums");
                yield new CompareRecords(
                        in.value(1, KeyInterval::readFrom), WireFields.bounded(in.value(2, ClockMap::readFrom)), sums);
            }
            case 5 ->
                new Records(
                        in.value(1, from -> Optional.ofNullable(KeyInterval.readBound(from)))
                                .orElse(null),
                        in.value(2, from -> WireFields.readMap(base, from)),
                        WireFields.bounded(in.value(3, ClockMap::readFrom)),
                        WireFields.bounded(in.value(6, ClockMap::readFrom)),
                        BitSet.valueOf(in.bytes(4)),
                        in.values(5, Integer.MAX_VALUE, Row::readFrom));
            case 7 -> new ComparePart(in.value(1, ForkMessage::readKey), in.number(2), in.number(3));
            case 8 ->
                new Contested(
                        in.number(1),
                        in.numberUpTo(2, Long.MAX_VALUE),
                        in.numberUpTo(3, Long.MAX_VALUE),
                        in.value(4, Place::readFrom));
            case 9 ->
                new Rivals(
                        in.optional(1, Place::readFrom).orElse(null),
                        in.values(2, Message.CompareWrites.MOST_HASHES, from -> from.raw(from.remaining())));
            default -> throw new MalformedException("an unknown message about forks");
        };
    }
}
