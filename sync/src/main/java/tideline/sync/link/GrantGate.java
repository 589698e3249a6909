package tideline.sync.link;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tideline.record.Key;
import tideline.record.block.Block;
import tideline.record.range.RangeSet;
import tideline.sync.wire.CreditMessage;
import tideline.sync.wire.ExtensionMessage;
import tideline.sync.wire.ForkMessage;
import tideline.sync.wire.GrantMessage;
import tideline.sync.wire.Message;
import tideline.sync.wire.ParcelMessage;
import tideline.sync.wire.StateMessage;
import tideline.sync.wire.TrustMessage;

/**
 * The one list of what may be sent to the holder of a grant. A message that is not here is never sent to one, so a new message
 * cannot give away a record by being forgotten.
 */
public final class GrantGate {
    /** These say nothing of any record's key or value. Tags, hashes, maps and the names of replicas are not secret. */
    private static final Set<Class<? extends Message>> WITHOUT_RECORDS = Set.of(
            Message.Hello.class,
            Message.Refusal.class,
            Message.MembershipUpdate.class,
            Message.MapAnnouncement.class,
            Message.CommonHeads.class,
            Message.Heartbeat.class,
            Message.FleetClock.class,
            Message.MapAtHeartbeat.class,
            Message.DiskDoubted.class,
            Message.Fingerprints.class,
            Message.Ancestors.class,
            Message.Lacking.class,
            Message.RangeDeclined.class,
            Message.StoreUnsound.class,
            Message.CheckStore.class,
            Message.StoreChecked.class,
            Message.PrefixHeld.class,
            Message.ReclaimedMap.class,
            Message.Revoked.class,
            Message.WaitQuoted.class,
            Message.AncestryWanted.class,
            Message.VerdictReply.class,
            Message.PlanChosen.class,
            Message.Estimate.class,
            Message.Queued.class,
            Message.Offer.class,
            Message.SnapshotSent.class,
            Message.End.class,
            Message.CompareWrites.class,
            StateMessage.Standing.class,
            StateMessage.RosterDigest.class,
            StateMessage.Listings.class,
            StateMessage.Unmet.class,
            StateMessage.Met.class,
            StateMessage.Answers.class,
            TrustMessage.LevelReached.class,
            TrustMessage.Signed.class,
            TrustMessage.SignatureWanted.class,
            TrustMessage.Certificate.class,
            ParcelMessage.Unsettled.class,
            ParcelMessage.Receipt.class,
            ForkMessage.Fingerprints.class,
            ForkMessage.Carrying.class,
            ForkMessage.Findings.class,
            CreditMessage.Credit.class);

    private GrantGate() {}

    /**
     * @param allowed the stored ranges of the grant
     * @param scope of the link. Its slices and snapshots have no other records
     */
    public static boolean allows(Message message, RangeSet allowed, RangeSet scope) {
        return switch (message) {
            case Message.Writes _, Message.Chunk _, Message.KeyReached _ -> allowed.contains(scope);
            case Message.RangeDigest digest -> isNullOrIn(digest.through(), allowed);
            case Message.WritesCompared compared -> areIn(compared.copies(), allowed);
            case ForkMessage.Rivals rivals -> areIn(rivals.copies(), allowed);
            case ForkMessage.Records records ->
                isNullOrIn(records.through(), allowed)
                        && records.rows().stream().allMatch(row -> allowed.contains(row.key()));
            case ParcelMessage.Offer offer -> offer.parcels().isEmpty();
            // These are made for one grant, and the files' link names only the files that the holder has offered.
            case GrantMessage.Users _, ExtensionMessage _ -> true;
            default -> WITHOUT_RECORDS.contains(message.getClass());
        };
    }

    private static boolean isNullOrIn(@Nullable Key key, RangeSet allowed) {
        return key == null || allowed.contains(key);
    }

    private static boolean areIn(List<byte[]> blocks, RangeSet allowed) {
        return blocks.stream()
                .flatMap(block -> Block.parse(block).writes().stream())
                .allMatch(write -> allowed.contains(write.key()));
    }
}
