package tideline.sync.metadata;

import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.clock.ClockMap;

/** Writes that this replica knows of and lacks, and who said so. */
public record Claim(Kind kind, Holder holder, ClockMap writes) {
    /** Saved by their ordinals. */
    public enum Kind {
        /** What a depot held when its link came up, or what fell overdue while it was still being heard. */
        BACKLOG,
        /** What a train held when it linked with this replica, which was restoring. */
        TRAINS_BACKLOG,
        /** This replica's own writes, which a peer holds. So its disk is old. */
        OWN,
        /** What its own disk says that it once held. */
        LOST,
        /** What a depot said that it was owed by a third, and this replica lacks too. */
        RELAYED;

        /** Whether it is a depot's backlog, at first or at second hand. */
        public boolean isOfDepot() {
            return this == BACKLOG || this == RELAYED;
        }

        /** Whether it is what a peer held itself. */
        public boolean isBacklog() {
            return this == BACKLOG || this == TRAINS_BACKLOG;
        }
    }

    /**
     * One run of a peer.
     *
     * @param certificate as {@link tideline.sync.host.Connection#certificate} names it
     */
    public record Holder(String name, long instance, String certificate) {
        public static final Holder OWN_DISK = new Holder("", 0, "");
    }

    void writeTo(ByteWriter out) {
        out.oneByte(kind.ordinal())
                .string(holder.name)
                .fixedLong(holder.instance)
                .string(holder.certificate);
        writes.writeTo(out);
    }

    static Claim readFrom(ByteReader in) {
        return new Claim(
                Kind.values()[(int) in.upTo(Kind.values().length - 1)],
                new Holder(in.string(), in.fixedLong(), in.string()),
                ClockMap.readFrom(in));
    }
}
