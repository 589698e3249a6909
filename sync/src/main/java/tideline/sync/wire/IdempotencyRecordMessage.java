package tideline.sync.wire;

import java.util.List;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.Clock;
import tideline.clock.ClockMap;

/** About copies of the idempotency records of keyed requests. Only for a peer whose {@link StateMessage.Standing} says that it keeps them. */
public sealed interface IdempotencyRecordMessage extends Message.Tagged {
    int MOST_IDEMPOTENCY_RECORDS = 250;

    /** The sender's own idempotency records, for the receiver to keep. */
    record KeepIdempotencyRecords(List<byte[]> idempotencyRecords) implements IdempotencyRecordMessage {
        @Override
        public int kind() {
            return 1;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.values(1, idempotencyRecords, (idempotencyRecord, to) -> to.sized(idempotencyRecord));
        }
    }

    /** So many more of them are durable, or with an earlier build only written. */
    record IdempotencyRecordsKept(int count) implements IdempotencyRecordMessage {
        @Override
        public int kind() {
            return 2;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.number(1, count);
        }
    }

    /**
     * @param writer the sender, or a member for which one depot asks another
     * @param id 0 from a train or an earlier build. Otherwise the receiver passes the question on, unless it already has.
     * @param isRelayed whether the sender had it from a depot. A receiver that has seen the id then returns no copies.
     */
    record IdempotencyRecordsWanted(String writer, long id, boolean isRelayed) implements IdempotencyRecordMessage {
        /** As an earlier build sends it. */
        public IdempotencyRecordsWanted(String writer) {
            this(writer, 0, false);
        }

        @Override
        public int kind() {
            return 3;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.value(1, to -> to.string(writer)).number(2, id).flag(3, isRelayed);
        }
    }

    /**
     * @param copies none in the last message of an answer
     * @param id the question's, or 0 from an earlier build
     */
    record IdempotencyRecordsReturned(String writer, List<byte[]> copies, long id) implements IdempotencyRecordMessage {
        /** As an earlier build sends it. */
        public IdempotencyRecordsReturned(String writer, List<byte[]> copies) {
            this(writer, copies, 0);
        }

        @Override
        public int kind() {
            return 4;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.value(1, to -> to.string(writer))
                    .values(2, copies, (copy, to) -> to.sized(copy))
                    .number(3, id);
        }
    }

    /** Asks how far the receiver has kept the sender's idempotency records. */
    record LastIdempotencyRecordWanted() implements IdempotencyRecordMessage {
        @Override
        public int kind() {
            return 5;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {}
    }

    /** @param idempotencyRecords the last that the sender has kept for the receiver, or none */
    record LastIdempotencyRecord(List<byte[]> idempotencyRecords) implements IdempotencyRecordMessage {
        @Override
        public int kind() {
            return 6;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.values(1, idempotencyRecords, (idempotencyRecord, to) -> to.sized(idempotencyRecord));
        }
    }

    static IdempotencyRecordMessage read(int kind, FieldReader in, ClockMap base) {
        return switch (kind) {
            case 1 -> new KeepIdempotencyRecords(in.values(1, MOST_IDEMPOTENCY_RECORDS, ByteReader::sized));
            case 2 -> new IdempotencyRecordsKept((int) in.numberUpTo(1, Integer.MAX_VALUE));
            case 3 -> new IdempotencyRecordsWanted(in.value(1, Clock::readWriter), in.number(2), in.flag(3));
            case 4 ->
                new IdempotencyRecordsReturned(
                        in.value(1, Clock::readWriter),
                        in.values(2, MOST_IDEMPOTENCY_RECORDS, ByteReader::sized),
                        in.number(3));
            case 5 -> new LastIdempotencyRecordWanted();
            case 6 -> new LastIdempotencyRecord(in.values(1, 1, ByteReader::sized));
            default -> throw new MalformedException("an unknown message about receipts");
        };
    }
}
