package tideline.sync.wire;

import java.util.List;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;
import tideline.clock.TickSet;

/** About the writes that two depots do not yet hold, and the parcels in which replicas keep them meanwhile. */
public sealed interface ParcelMessage extends Message.Tagged {
    /** Far more than a fleet has writers. */
    int MOST_SPANS = 100_000;

    /**
     * Goes just before a {@link Message.Writes} that has unsettled writes, and names them.
     *
     * @param isAll whether they all are, in which case none is named
     */
    record Unsettled(boolean isAll, TickSet writes) implements ParcelMessage {
        public static final Unsettled NONE = new Unsettled(false, new TickSet());
        public static final Unsettled ALL = new Unsettled(true, new TickSet());

        public boolean isNone() {
            return !isAll && writes.isEmpty();
        }

        @Override
        public int kind() {
            return 1;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            writeTicks(out.flag(1, isAll), 2, writes);
        }
    }

    /**
     * Names unsettled writes that the sender keeps, and may bring some of them. The next offer waits for a {@link ParcelAck}.
     *
     * @param parked those of them that the sender has not logged
     * @param parcels each with its needs as changes from those of the last parcel that the receiver took on this link
     */
    record Offer(TickSet writes, TickSet parked, List<byte[]> parcels) implements ParcelMessage {
        public static final int MOST_PARCELS = 4_096;

        /** Reads a tagged message up to the first byte of its first parcel. False if it is no offer, or has no parcels. */
        static boolean skipToParcels(ByteReader in) {
            return in.oneByte() == 'P' && in.oneByte() == 2 && FieldReader.skipToBytesOf(3, in);
        }

        @Override
        public int kind() {
            return 2;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            writeTicks(out, 1, writes);
            writeTicks(out, 2, parked);
            parcels.forEach(parcel -> out.bytes(3, parcel));
        }
    }

    /**
     * What has become of the writes of the last {@link Offer}.
     *
     * @param kept those that the sender holds durably, logged or parked
     * @param logged between depots, how far it has logged their clocks
     * @param settled how far it knows their clocks to be settled
     * @param wantsAll whether it wants those that the peer has logged too, since no stream will bring them soon
     * @param isDeclined whether it had no room for the offer's parcels, and took none of them
     * @param creditBytes how much the next offer may bring. One block may be larger, if it comes alone.
     * @param waivesParcels whether it is the fleet's only depot and has no room for them. Installing a snapshot settles its writes.
     */
    record ParcelAck(
            TickSet kept,
            ClockMap logged,
            ClockMap settled,
            boolean wantsAll,
            boolean isDeclined,
            long creditBytes,
            boolean waivesParcels)
            implements ParcelMessage {
        @Override
        public int kind() {
            return 3;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            writeTicks(out, 1, kept);
            out.value(2, logged::writeTo)
                    .value(3, settled::writeTo)
                    .flag(4, wantsAll)
                    .flag(5, isDeclined)
                    .number(6, creditBytes)
                    .flag(7, waivesParcels);
        }
    }

    /** Tells a scoped train whether it has seen writes that every depot has lost, so that its parcels must stay parked. */
    record Stranded(boolean isSo) implements ParcelMessage {
        @Override
        public int kind() {
            return 4;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.flag(1, isSo);
        }
    }

    static ParcelMessage read(int kind, FieldReader in, ClockMap base) {
        return switch (kind) {
            case 1 -> new Unsettled(in.flag(1), readTicks(in, 2));
            case 2 ->
                new Offer(
                        readTicks(in, 1),
                        readTicks(in, 2),
                        in.values(3, Offer.MOST_PARCELS, bytes -> bytes.raw(bytes.remaining())));
            case 3 ->
                new ParcelAck(
                        readTicks(in, 1),
                        in.value(2, ClockMap::readFrom),
                        in.value(3, ClockMap::readFrom),
                        in.flag(4),
                        in.flag(5),
                        in.numberUpTo(6, Message.MAX_FRAME_BYTES),
                        in.flag(7));
            case 4 -> new Stranded(in.flag(1));
            default -> throw new MalformedException("an unknown message about parcels");
        };
    }

    private static void writeTicks(FieldWriter out, int field, TickSet ticks) {
        if (!ticks.isEmpty()) {
            out.value(field, ticks::writeTo);
        }
    }

    private static TickSet readTicks(FieldReader in, int field) {
        return in.optional(field, bytes -> TickSet.readFrom(bytes, MOST_SPANS)).orElseGet(TickSet::new);
    }
}
