package tideline.sync.wire;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.sync.model.KeyFilter;

/**
 * The messages that spread the roster, targets and the answers to roll calls. Each end of a new link sends its
 * {@link Standing} and {@link RosterDigest}. It answers the other's with its targets, and then with {@link Listings}.
 */
public sealed interface StateMessage extends Message.Tagged {
    /** Also the most that a roster takes. */
    int MOST_NAMES = 20_000;

    /**
     * Sent first, and again when it changes.
     *
     * @param sequence that of the sender's own {@link Listing}
     * @param relaysWrites false for a depot that is still catching up, and so must be nobody's parent
     * @param linkedDepots between depots: those that the sender hears, and whose targets it therefore has first-hand
     * @param linkedBootIds the {@link Member#bootId} of each of those depots; empty from a release that does not say
     * @param awaitsOthers whether a train has a target that is not the receiver's own
     * @param yourCertificate from a depot: the receiver's, for its entry in the roster
     * @param awaitedBoots from a train: those that gave its targets, other than the receiver's
     * @param endedBootIds to a train: those of them that have ended; null from a release that does not say
     * @param keepsIdempotencyRecords whether the sender takes a {@link IdempotencyRecordMessage}
     * @param gathers whether the sender takes a {@link GatherMessage}
     * @param awaitedWrites to a depot, which passes each on towards the boot that announced it
     * @param takesShares between depots: whether the sender's fleet is large, so that it takes {@link ShareMoved}. A link can be
     *     far only if both ends say so. Its {@code linkedDepots} then include those that are silent.
     * @param recordsAhead from a depot to a scoped train: the records that have a stamp from far ahead
     */
    record Standing(
            long sequence,
            boolean relaysWrites,
            List<String> linkedDepots,
            List<Long> linkedBootIds,
            boolean awaitsOthers,
            String yourCertificate,
            List<AwaitedBoot> awaitedBoots,
            @Nullable List<Long> endedBootIds,
            boolean keepsIdempotencyRecords,
            boolean gathers,
            List<AwaitedWrite> awaitedWrites,
            boolean takesShares,
            KeyFilter recordsAhead)
            implements StateMessage {
        /** As this release sends it. */
        public Standing(
                long sequence,
                boolean relaysWrites,
                List<String> linkedDepots,
                List<Long> linkedBootIds,
                boolean awaitsOthers,
                String yourCertificate,
                List<AwaitedBoot> awaitedBoots,
                @Nullable List<Long> endedBootIds,
                List<AwaitedWrite> awaitedWrites,
                boolean takesShares,
                KeyFilter recordsAhead) {
            this(
                    sequence,
                    relaysWrites,
                    linkedDepots,
                    linkedBootIds,
                    awaitsOthers,
                    yourCertificate,
                    awaitedBoots,
                    endedBootIds,
                    true,
                    true,
                    awaitedWrites,
                    takesShares,
                    recordsAhead);
        }

        /** As an earlier release sends it. */
        public Standing(
                long sequence,
                boolean relaysWrites,
                List<String> linkedDepots,
                List<Long> linkedBootIds,
                boolean awaitsOthers,
                String yourCertificate) {
            this(
                    sequence,
                    relaysWrites,
                    linkedDepots,
                    linkedBootIds,
                    awaitsOthers,
                    yourCertificate,
                    List.of(),
                    null,
                    false,
                    false,
                    List.of(),
                    false,
                    KeyFilter.NONE);
        }

        /** As it is sent at this time. */
        public Standing sentAt(long nowMillis, String certificate) {
            List<AwaitedBoot> relative =
                    awaitedBoots.stream().map(each -> each.shifted(-nowMillis)).toList();
            return new Standing(
                    sequence,
                    relaysWrites,
                    linkedDepots,
                    linkedBootIds,
                    awaitsOthers,
                    certificate,
                    relative,
                    endedBootIds,
                    keepsIdempotencyRecords,
                    gathers,
                    awaitedWrites,
                    takesShares,
                    recordsAhead);
        }

        @Override
        public int kind() {
            return 1;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.number(1, sequence)
                    .flag(2, relaysWrites)
                    .values(3, linkedDepots, (name, to) -> to.string(name))
                    .string(4, yourCertificate)
                    .values(5, linkedBootIds, (bootId, to) -> to.fixedLong(bootId))
                    .flag(6, awaitsOthers)
                    .flag(7, keepsIdempotencyRecords)
                    .groups(8, awaitedBoots, AwaitedBoot::writeTo);
            if (endedBootIds != null) {
                out.flag(9, true).values(10, endedBootIds, (bootId, to) -> to.fixedLong(bootId));
            }
            out.groups(11, awaitedWrites, AwaitedWrite::writeTo)
                    .flag(12, gathers)
                    .flag(13, takesShares);
            if (!recordsAhead.equals(KeyFilter.NONE)) {
                out.bytes(20, recordsAhead.toBytes());
            }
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

    /** The first has the buckets that differ, and may be empty. Later ones have what has changed since. */
    record Listings(List<Listing> listings) implements StateMessage {
        @Override
        public int kind() {
            return 3;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.groups(1, listings, Listing::writeTo);
        }
    }

    /**
     * From a depot: a target that it has yet to meet.
     *
     * @param ageMillis it was given at least so long ago
     */
    record Unmet(Target target, long ageMillis) implements StateMessage {
        /** As an earlier release sends it. */
        public Unmet(Target target) {
            this(target, 0);
        }

        @Override
        public int kind() {
            return 4;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            target.writeTo(out, base);
            out.number(15, ageMillis);
        }
    }

    /** Goes just before a heartbeat, to a depot that takes shares: the heads of the sender's share that have moved. */
    record ShareMoved(ClockMap heads) implements StateMessage {
        @Override
        public int kind() {
            return 6;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.value(1, heads::writeTo);
        }
    }

    /** From a train, on link version 8: the depots that it was linked to when it last stopped abruptly. */
    record DepotsSought(List<String> names) implements StateMessage {
        @Override
        public int kind() {
            return 7;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.values(1, names, (name, to) -> to.string(name));
        }
    }

    /** The answer, for each of those as soon as it is in reach. */
    record DepotFound(String name) implements StateMessage {
        @Override
        public int kind() {
            return 8;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.value(1, to -> to.string(name));
        }
    }

    /** To a depot that takes shares: whether the sender keeps targets from it. It is not current while that is so. */
    record TargetsHeld(boolean isSo) implements StateMessage {
        @Override
        public int kind() {
            return 9;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.flag(1, isSo);
        }
    }

    /** The answer: whether the sender waits for nothing else, and so must be sent every target. */
    record TargetsWanted(boolean isSo) implements StateMessage {
        @Override
        public int kind() {
            return 10;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.flag(1, isSo);
        }
    }

    /**
     * @param writes what the receiver must hold before it takes these answers
     * @param proviso answers with one go in a field of their own, which release 0.5.0 skips
     */
    record Answers(
            List<Answer> answers, ClockMap writes, @Nullable Proviso proviso) implements StateMessage {
        public static final int MOST_ANSWERS = 100_000;

        public Answers(List<Answer> answers, ClockMap writes) {
            this(answers, writes, null);
        }

        @Override
        public int kind() {
            return 5;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.values(1, proviso == null ? answers : List.of(), Answer::writeTo)
                    .value(2, to -> writes.writeChanges(base, to));
            if (proviso != null) {
                out.values(3, answers, Answer::writeTo).groups(4, List.of(proviso), Proviso::writeTo);
            }
        }

        static Answers readFrom(FieldReader in, ClockMap base) {
            Proviso proviso =
                    in.groups(4, 1, Proviso::readFrom).stream().findFirst().orElse(null);
            return new Answers(
                    in.values(proviso == null ? 1 : 3, MOST_ANSWERS, Answer::readFrom),
                    in.value(2, from -> WireFields.readMap(base, from)),
                    proviso);
        }
    }

    static StateMessage read(int kind, FieldReader in, ClockMap base) {
        return switch (kind) {
            case 1 ->
                new Standing(
                        in.numberUpTo(1, Member.MOST),
                        in.flag(2),
                        in.values(3, Membership.MOST_DEPOTS, Clock::readWriter),
                        in.values(5, Membership.MOST_DEPOTS, ByteReader::fixedLong),
                        in.flag(6),
                        Member.readCertificate(in, 4),
                        in.groups(8, Membership.MOST_DEPOTS, AwaitedBoot::readFrom),
                        in.flag(9) ? in.values(10, Membership.MOST_DEPOTS, ByteReader::fixedLong) : null,
                        in.flag(7),
                        in.flag(12),
                        in.groups(11, Membership.MOST_DEPOTS, AwaitedWrite::readFrom),
                        in.flag(13),
                        KeyFilter.fromBytes(in.bytes(20)));
            case 2 -> new RosterDigest(in.values(1, RosterDigest.BUCKETS, StateMessage::readBucket));
            case 3 -> new Listings(in.groups(1, MOST_NAMES, Listing::readFrom));
            case 4 -> new Unmet(Target.readFrom(in, base), in.numberUpTo(15, Integer.MAX_VALUE));
            case 5 -> Answers.readFrom(in, base);
            case 6 -> new ShareMoved(in.value(1, from -> WireFields.bounded(ClockMap.readFrom(from))));
            case 7 -> new DepotsSought(in.values(1, Membership.MOST_DEPOTS, Clock::readWriter));
            case 8 -> new DepotFound(in.value(1, Clock::readWriter));
            case 9 -> new TargetsHeld(in.flag(1));
            case 10 -> new TargetsWanted(in.flag(1));
            default -> throw new MalformedException("unknown message about the state");
        };
    }

    private static RosterDigest.Bucket readBucket(ByteReader in) {
        return new RosterDigest.Bucket(in.oneByte() & 0xff, in.fixedLong());
    }
}
