package tideline.sync.metadata;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.clock.ClockMap;
import tideline.sync.wire.Answer;
import tideline.sync.wire.Listing;
import tideline.sync.wire.Member;
import tideline.sync.wire.Target;

/**
 * All that a replica's state depends on, apart from its links.
 *
 * @param backlogs the targets that depots have announced
 * @param ownWrites writes of this replica's name that peers hold, and that its disk lacks
 * @param links the depots that it was linked to, in groups of which any one member knows what it was told
 * @param hasUnnamedDepot whether release 0.1.0 had met other depots, whose names it did not save
 */
public record SavedState(
        OwnDisk disk,
        Losses losses,
        List<Listing> roster,
        List<Answer> answers,
        List<Target> backlogs,
        List<Target> ownWrites,
        List<List<String>> links,
        boolean hasUnnamedDepot) {
    static final int ROSTER_FIELD = 9;

    /** For a folder that has no metadata. */
    public static final SavedState BLANK =
            new SavedState(OwnDisk.UNKNOWN, Losses.NONE, List.of(), List.of(), List.of(), List.of(), List.of(), false);

    /**
     * @param entry this replica's in the roster; null if the disk is empty, restored or copied, and so needs a new id
     * @param accusers the certificates of the peers that have shown the disk to be old
     * @param newFleet whether it was given {@code --new-fleet}, and has yet to found one
     * @param restoreId a random name for the present period of restoring, or 0 if that has yet to get one
     * @param expectsLateWrites whether the name's earlier writes may turn up without that being a sign of an old disk
     * @param joiningId the id that this disk had until it learnt that its name was known, or 0
     */
    public record OwnDisk(
            @Nullable Member entry,
            List<String> accusers,
            boolean newFleet,
            long restoreId,
            boolean expectsLateWrites,
            long joiningId) {
        public static final OwnDisk UNKNOWN = new OwnDisk(null, List.of(), false, 0);

        public OwnDisk(@Nullable Member entry, List<String> accusers, boolean newFleet, long restoreId) {
            this(entry, accusers, newFleet, restoreId, false, 0);
        }
    }

    /**
     * @param isDamaged whether it lacked some of its shown map. The outbox has the last word on that.
     * @param forgiven lost writes that an operator gave up under release 0.3.0
     * @param doubtedWallMillis the last start at which it was restoring, or 0. It may have lost what it held before then.
     */
    public record Losses(boolean isDamaged, ClockMap forgiven, long doubtedWallMillis) {
        public static final Losses NONE = new Losses(false, ClockMap.EMPTY, 0);
    }

    /** Whether the replica starts as restoring. */
    public boolean isRestoring() {
        return mayBeOld() || losses.isDamaged();
    }

    /** Whether the disk may lack more than damage has taken. */
    public boolean mayBeOld() {
        return disk.entry() == null || !disk.entry().isRestored() || !ownWrites.isEmpty();
    }

    /** For a disk that was restored or copied. It may be far older than its fleet, so it may no longer found one. */
    SavedState ofUnknownAge() {
        return new SavedState(
                OwnDisk.UNKNOWN, losses, roster, List.of(), backlogs, ownWrites, List.of(), hasUnnamedDepot);
    }

    /** The answers stood for writes that may now be gone. */
    SavedState afterDamage() {
        return new SavedState(
                new OwnDisk(
                        disk.entry(), disk.accusers(), disk.newFleet(), 0, disk.expectsLateWrites(), disk.joiningId()),
                new Losses(true, losses.forgiven(), losses.doubtedWallMillis()),
                roster,
                List.of(),
                backlogs,
                ownWrites,
                links,
                hasUnnamedDepot);
    }

    void writeTo(ByteWriter bytes, EncodedRoster encoded) {
        var out = new FieldWriter(bytes);
        out.groups(1, disk.entry() == null ? List.<Member>of() : List.of(disk.entry()), Member::writeTo)
                .values(2, disk.accusers(), (certificate, to) -> to.string(certificate))
                .flag(3, disk.newFleet())
                .number(4, disk.restoreId())
                .flag(5, losses.isDamaged())
                .value(7, losses.forgiven()::writeTo)
                .number(8, losses.doubtedWallMillis());
        bytes.raw(encoded.of(roster));
        out.values(10, answers, Answer::writeTo)
                .groups(11, backlogs, (target, to) -> target.writeTo(to, ClockMap.EMPTY))
                .groups(12, ownWrites, (target, to) -> target.writeTo(to, ClockMap.EMPTY))
                .flag(13, hasUnnamedDepot)
                .flag(20, disk.expectsLateWrites())
                .number(24, disk.joiningId())
                .groups(30, links, (group, to) -> to.values(1, group, (name, value) -> value.string(name)));
    }

    static SavedState readFrom(FieldReader in) {
        int any = Integer.MAX_VALUE;
        return new SavedState(
                new OwnDisk(
                        in.groups(1, 1, Member::readFrom).stream().findFirst().orElse(null),
                        in.values(2, any, ByteReader::string),
                        in.flag(3),
                        in.number(4),
                        in.flag(20),
                        in.number(24)),
                new Losses(in.flag(5), in.value(7, ClockMap::readFrom), in.number(8)),
                in.groups(ROSTER_FIELD, any, Listing::readFrom),
                in.values(10, any, Answer::readFrom),
                in.groups(11, any, from -> Target.readFrom(from, ClockMap.EMPTY)),
                in.groups(12, any, from -> Target.readFrom(from, ClockMap.EMPTY)),
                in.groups(30, any, group -> group.values(1, any, ByteReader::string)),
                in.flag(13));
    }
}
