package tideline.sync.metadata;

import java.util.List;
import java.util.stream.Stream;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.clock.ClockMap;

/**
 * What a replica knows that it lacks, as it is saved in the {@link ReplicaMetadata}.
 *
 * @param spell a random name for the present spell of restoring, or 0 if it has yet to get one
 * @param newFleet whether it was given {@code --new-fleet}, and has yet to found one
 * @param forgiven lost writes that an operator has given up
 * @param doubtedWallMillis the last start at which it was restoring, or 0. It may have lost what it held before then.
 */
public record SavedGaps(
        Doubt doubt, long spell, boolean newFleet, List<Claim> claims, ClockMap forgiven, long doubtedWallMillis) {
    public static final SavedGaps NONE = new SavedGaps(Doubt.NONE, 0, false, List.of(), ClockMap.EMPTY);

    public SavedGaps(Doubt doubt, long spell, boolean newFleet, List<Claim> claims, ClockMap forgiven) {
        this(doubt, spell, newFleet, claims, forgiven, 0);
    }

    /** Why a disk may lack writes that no claim names. From the least to the worst, and saved by their ordinals. */
    public enum Doubt {
        NONE,
        /** Its log was set aside, and so can still tell what it held. */
        DAMAGED,
        /** It was empty, restored or copied. */
        UNKNOWN
    }

    /** Such a disk may be far older than its fleet, so it does not keep the leave to found one. */
    public SavedGaps doubting(Doubt least) {
        return new SavedGaps(
                least.compareTo(doubt) > 0 ? least : doubt,
                0,
                newFleet && least != Doubt.UNKNOWN,
                claims,
                forgiven,
                doubtedWallMillis);
    }

    /** Whether the disk may lack more than damage has taken. */
    public boolean mayBeOld() {
        return doubt == Doubt.UNKNOWN || claims.stream().anyMatch(claim -> claim.kind() == Claim.Kind.OWN);
    }

    /** Each replaces any of its kind by the same holder. */
    SavedGaps with(List<Claim> more) {
        Stream<Claim> kept = claims.stream()
                .filter(claim -> more.stream()
                        .noneMatch(other -> other.kind() == claim.kind()
                                && other.holder().name().equals(claim.holder().name())));
        return new SavedGaps(
                doubt, spell, newFleet, Stream.concat(kept, more.stream()).toList(), forgiven, doubtedWallMillis);
    }

    /** All that peers' backlogs have, and it lacks. */
    public ClockMap backlogs() {
        return claims.stream()
                .filter(claim -> claim.kind().isBacklog())
                .map(Claim::writes)
                .reduce(ClockMap.EMPTY, ClockMap::union);
    }

    void writeTo(ByteWriter out) {
        out.oneByte(doubt.ordinal()).fixedLong(spell).bool(newFleet).list(claims, Claim::writeTo);
        forgiven.writeTo(out);
        out.signedLong(doubtedWallMillis);
    }

    static SavedGaps readFrom(ByteReader in) {
        return new SavedGaps(
                Doubt.values()[(int) in.upTo(Doubt.values().length - 1)],
                in.fixedLong(),
                in.bool(),
                in.list(Claim::readFrom),
                ClockMap.readFrom(in),
                in.remaining() == 0 ? 0 : in.signedLong());
    }
}
