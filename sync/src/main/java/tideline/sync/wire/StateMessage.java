package tideline.sync.wire;

import java.util.List;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.Clock;
import tideline.clock.ClockMap;

/**
 * The messages that spread the roster, targets and the answers to roll calls. Each end of a new link sends its
 * {@link Standing} and {@link RosterDigest}. It answers the other's with its targets, and then with {@link Listings}.
 */
public sealed interface StateMessage extends Message.Tagged {
    /**
     * Sent first, and again when it changes.
     *
     * @param awaitsOthers from a train: whether it is waiting for the writes of any depot but the receiver
     * @param relaysWrites false for a depot that is still catching up, and so must be nobody's parent
     * @param linkedDepots between depots: those that the sender hears, and whose targets it therefore has first-hand.
     *     To a train that awaits others: those in reach of which the sender has no target.
     * @param knowsEveryMember to a train: whether the depot hears of all who join anywhere
     * @param yourCertificate from a depot: the receiver's, for its entry in the roster
     */
    record Standing(
            boolean awaitsOthers,
            boolean relaysWrites,
            List<String> linkedDepots,
            boolean knowsEveryMember,
            String yourCertificate)
            implements StateMessage {
        @Override
        public int kind() {
            return 1;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.flag(1, awaitsOthers)
                    .flag(2, relaysWrites)
                    .values(3, linkedDepots, (name, to) -> to.string(name))
                    .string(4, yourCertificate)
                    .flag(5, knowsEveryMember);
        }
    }

    /** The roster's names fall into buckets. This has a hash for each bucket that is not empty. */
    record RosterDigest(List<Bucket> buckets) implements StateMessage {
        public static final int BUCKETS = 256;

        public record Bucket(int number, long hash) {}

        @Override
        public int kind() {
            return 2;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.values(1, buckets, (bucket, to) -> to.oneByte(bucket.number()).fixedLong(bucket.hash()));
        }
    }

    /** A part of a batch. The first batch has the buckets that differ, and may be empty. Later ones have what has changed since. */
    record Listings(List<Listing> listings, boolean endsBatch) implements StateMessage {
        /** The receiver may have to verify each, and does other work only between messages. */
        public static final int MOST_LISTINGS = 32;

        @Override
        public int kind() {
            return 3;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.groups(1, listings, Listing::writeTo).flag(2, endsBatch);
        }
    }

    /**
     * From a depot: a target that it has yet to meet. From a train: only the date of one that lingers.
     *
     * @param ageMillis its holder announced it at least so long ago
     */
    record Unmet(Target target, long ageMillis) implements StateMessage {
        @Override
        public int kind() {
            return 4;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.value(1, to -> target.writeTo(new FieldWriter(to), base)).number(2, ageMillis);
        }
    }

    /**
     * From a depot: the latest targets that it has met of other depots. It replaces the last such message.
     *
     * @param writes what the receiver must hold before it has met them too
     */
    record Met(List<Entry> entries, ClockMap writes) implements StateMessage {
        /** @param ageMillis the run that announced the target was still alive at most so long ago */
        public record Entry(Target target, long ageMillis) {
            void writeTo(FieldWriter out) {
                out.value(1, to -> target.writeTo(new FieldWriter(to), ClockMap.EMPTY))
                        .number(2, ageMillis);
            }

            static Entry readFrom(FieldReader in) {
                return new Entry(readTarget(in, ClockMap.EMPTY), in.numberUpTo(2, Member.MOST));
            }
        }

        @Override
        public int kind() {
            return 6;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.groups(1, entries, Entry::writeTo).value(2, to -> writes.writeChanges(base, to));
        }
    }

    /**
     * @param writes what the receiver must hold before it takes these answers
     * @param signature of the member that answers, or of a depot, over both
     */
    record Answers(List<Answer> answers, ClockMap writes, SignatureBytes signature) implements StateMessage {
        public static final int MOST_ANSWERS = 100_000;

        @Override
        public int kind() {
            return 5;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.values(1, answers, Answer::writeTo)
                    .value(2, to -> writes.writeChanges(base, to))
                    .bytes(3, signature.bytes());
        }
    }

    static StateMessage read(int kind, FieldReader in, ClockMap base) {
        return switch (kind) {
            case 1 ->
                new Standing(
                        in.flag(1),
                        in.flag(2),
                        in.values(3, Membership.MOST_DEPOTS, Clock::readWriter),
                        in.flag(5),
                        Member.readCertificate(in, 4));
            case 2 -> new RosterDigest(in.values(1, RosterDigest.BUCKETS, StateMessage::readBucket));
            case 3 -> new Listings(in.groups(1, Listings.MOST_LISTINGS, Listing::readFrom), in.flag(2));
            case 4 -> new Unmet(readTarget(in, base), in.numberUpTo(2, Member.MOST));
            case 5 ->
                new Answers(
                        in.values(1, Answers.MOST_ANSWERS, Answer::readFrom),
                        in.value(2, from -> WireFields.readMap(base, from)),
                        new SignatureBytes(in.bytes(3)));
            case 6 ->
                new Met(
                        in.groups(1, Membership.MOST_DEPOTS, Met.Entry::readFrom),
                        in.value(2, from -> WireFields.readMap(base, from)));
            default -> throw new MalformedException("unknown message about the state");
        };
    }

    private static Target readTarget(FieldReader in, ClockMap base) {
        return in.value(1, from -> Target.readFrom(new FieldReader(from), base));
    }

    private static RosterDigest.Bucket readBucket(ByteReader in) {
        return new RosterDigest.Bucket(in.oneByte() & 0xff, in.fixedLong());
    }
}
