package tideline.server.upgrade;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.clock.TickSet;
import tideline.clock.Verdict;
import tideline.record.Key;
import tideline.sync.model.KeyInterval;
import tideline.sync.model.ReplicaHealth;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Role;
import tideline.sync.model.TransferPlan;
import tideline.sync.wire.Answer;
import tideline.sync.wire.Codec;
import tideline.sync.wire.CreditMessage;
import tideline.sync.wire.DeltaCost;
import tideline.sync.wire.ExtensionMessage;
import tideline.sync.wire.GatherMessage;
import tideline.sync.wire.HealthMessage;
import tideline.sync.wire.IdempotencyRecordMessage;
import tideline.sync.wire.Listing;
import tideline.sync.wire.Member;
import tideline.sync.wire.Membership;
import tideline.sync.wire.Message;
import tideline.sync.wire.NameMessage;
import tideline.sync.wire.ParcelMessage;
import tideline.sync.wire.ReportChanges;
import tideline.sync.wire.Sighting;
import tideline.sync.wire.SpeedMessage;
import tideline.sync.wire.StateMessage;
import tideline.sync.wire.Target;
import tideline.sync.wire.TransferProgress;
import tideline.sync.wire.TrustMessage;
import tideline.sync.wire.Upstream;
import tideline.sync.wire.UpstreamLag;

/**
 * A message of every kind, since a recorded link has only the common ones. Neighbouring fields differ, so that a swap
 * shows. Add new kinds at the end, and change no others: releases have recorded them.
 */
final class MessageSpecimens {
    private static final ClockMap EARLY = ClockMap.of(List.of(new Tag(1, 20)));
    private static final ClockMap LATE = ClockMap.of(List.of(new Tag(1, 25), new Tag(2, 300)));
    private static final Membership MEMBERSHIP = new Membership(Membership.Stage.FOUNDED, "railway", List.of(6L));
    private static final Message.PeerStatus STATUS = new Message.PeerStatus(
            ReplicaState.CURRENT, false, true, List.of(new UpstreamLag(new Tag(2, 301), 3)), 4, 5);
    private static final Message.PrefixHeld PREFIX = new Message.PrefixHeld(200, 7, "ab", 9);
    private static final ReportChanges.Edition EDITION = new ReportChanges.Edition(1, 7);
    private static final Sighting SIGHTING = new Sighting(
            "train-17",
            Sighting.Presence.GONE,
            -8,
            new Sighting.Build(Role.TRAIN, 9, 3, "0.2.0"),
            new Sighting.Progress(ReplicaState.CURRENT, 10, 11, "train-1"));

    static final List<Message> ALL = List.of(
            new Message.Hello(7, "train-17", Role.TRAIN, 4, MEMBERSHIP),
            new Message.MembershipUpdate(MEMBERSHIP),
            new Message.Refusal("another fleet"),
            new Message.MapAnnouncement(LATE, false, true, false),
            new Message.CommonHeads(LATE, EARLY),
            new Message.Heartbeat(1, 2, 3, 4, 5, STATUS),
            new Message.Request(1, LATE, EARLY, 2, 3),
            new Message.AncestryWanted(1, LATE.heads()),
            new Message.Ancestry(1, List.of(new Clock(3, "train-17", LATE.heads())), true),
            new Message.VerdictReply(1, new Verdict(Verdict.Kind.DELTA, 2), 3, 4, false),
            new Message.Writes(1, 2, true, List.of(new byte[] {3, 4, 5, 6, 7, 8, 9, 10})),
            new Message.Offer(1, 2, EARLY, LATE, 3),
            new Message.Chunk(1, 2, new byte[] {3}),
            new Message.SnapshotSent(1),
            new Message.Ack(1, 2),
            new Message.Cancel(1),
            new Message.End(1),
            new Message.Resume(1, new TransferProgress(EARLY, LATE, new byte[] {2}, false), true),
            new Message.PlanChosen(1, TransferPlan.TAIL),
            new Message.KeyReached(1, new byte[] {2}),
            new Message.EstimateWanted(1, LATE, new DeltaCost(5, 4, 3, 2)),
            new Message.Estimate(1, Message.Estimate.Decision.NOT_QUICKER, 3, 4, 5),
            new Message.Queued(1, 2, 3, true),
            new Message.Arrived(2, true),
            new Message.WaitWanted(EARLY, LATE),
            new Message.WaitQuoted(2, true),
            new Message.ReclaimedMap(EARLY),
            PREFIX,
            new Message.Continuation(PREFIX, new byte[] {'S', 1, 2}, List.of(new byte[] {3})),
            new Message.TreePlace(
                    "train-1", new Upstream(2, true, false, List.of("train-0")), List.of("train-3"), true, 4),
            new Message.HeldByDepots(EARLY),
            new Message.Revoked(1, List.of(new byte[] {2})),
            new Message.CompareRange(new KeyInterval(new Key("notes", "a"), new Key("notes", "z")), LATE),
            new Message.RangeDigest(new Key("notes", "m"), -1, List.of(2L, 3L)),
            new Message.RangeDeclined(),
            new Message.RangeDiffers(),
            new Message.RunsRelease("0.2.0"),
            new Message.Report(new ReportChanges(
                    "depot-1", EDITION, 3, 4, List.of(new ReportChanges.Edition(5, 6)), List.of(SIGHTING))),
            new Message.ReportsHeld(List.of(EDITION)),
            new Message.ReportWanted(EDITION),
            new Message.MapAtHeartbeat(LATE),
            new Message.StoreUnsound(),
            new Message.DiskDoubted(1),
            new Message.HoldReclaiming(LATE, 2),
            new Message.ResumeHints(1, LATE, true),
            new Message.FleetClock(1, true),
            new Message.Fingerprints(List.of(new Message.Fingerprints.Fingerprint(1, -2))),
            new Message.Ancestors(List.of(1L), LATE),
            new Message.Lacking(LATE),
            new Message.CompareWrites(1, 2, List.of(3L)),
            new Message.ProbeWrites(new byte[] {1}),
            new Message.WritesCompared(1, 2, List.of(new byte[] {3})),
            new Message.CheckStore(),
            new Message.StoreChecked(),
            new HealthMessage.OwnHealth(new ReplicaHealth(1L, 2, 3, true, true, null, ReplicaHealth.EVERY_RECORD)),
            new HealthMessage.HealthChanges(List.of(new HealthMessage.Entry(
                    "a", 1, new ReplicaHealth(null, 2, 3, false, true, null, ReplicaHealth.EVERY_RECORD)))),
            new CreditMessage.Credit(1),
            new GatherMessage.Gather(-1, true),
            new GatherMessage.Gathered(-1, ticks().lastTags(), false, List.of()),
            new ParcelMessage.Unsettled(false, ticks()),
            new ParcelMessage.Offer(ticks(), ticks(), List.of(new byte[] {1})),
            new ParcelMessage.ParcelAck(ticks(), ticks().lastTags(), ticks().lastTags(), true, true, 1, false),
            new StateMessage.Standing(5, true, List.of("depot-2"), List.of(), false, "1f ca"),
            new StateMessage.RosterDigest(List.of(new StateMessage.RosterDigest.Bucket(200, -3))),
            new StateMessage.Listings(List.of(new Listing(
                    "a",
                    List.of(new Member(
                            Role.TRAIN,
                            -1,
                            2,
                            3,
                            4,
                            true,
                            true,
                            true,
                            1,
                            "1f ca",
                            List.of("b"),
                            List.of(),
                            false,
                            false)),
                    2))),
            new StateMessage.Unmet(new Target("a", 3, 0, "1f ca", ClockMap.of(List.of(new Tag(2, 301))))),
            new StateMessage.Answers(List.of(new Answer(-1, 2, true)), ClockMap.of(List.of(new Tag(2, 301)))),
            new IdempotencyRecordMessage.KeepIdempotencyRecords(List.of(new byte[] {1})),
            new IdempotencyRecordMessage.IdempotencyRecordsKept(1),
            new IdempotencyRecordMessage.LastIdempotencyRecordWanted(),
            new IdempotencyRecordMessage.LastIdempotencyRecord(List.of(new byte[] {1})),
            new IdempotencyRecordMessage.IdempotencyRecordsWanted("train-17"),
            new IdempotencyRecordMessage.IdempotencyRecordsReturned("train-17", List.of(new byte[] {1})),
            new TrustMessage.LevelReached(1),
            new TrustMessage.Signed(new byte[] {1, 2}),
            new TrustMessage.SignatureWanted(LATE),
            new NameMessage.NameChecked(new Listing("a", List.of(), 2), List.of("depot-2")),
            new StateMessage.ShareMoved(ClockMap.of(List.of(new Tag(2, 301)))),
            new StateMessage.DepotsSought(List.of("depot-2")),
            new StateMessage.DepotFound("depot-2"),
            new ParcelMessage.Stranded(true),
            new CreditMessage.ClientWaits(),
            new SpeedMessage.PaddingWanted(3),
            new SpeedMessage.Padding(3),
            new ExtensionMessage(1, new byte[] {2}),
            new StateMessage.TargetsHeld(true),
            new StateMessage.TargetsWanted(true));

    private MessageSpecimens() {}

    /** For record.py. Writes a line for each frame. */
    public static void main(String[] args) throws IOException {
        Files.write(Path.of(args[0]), ALL.stream().map(MessageSpecimens::inHex).toList());
    }

    private static TickSet ticks() {
        var ticks = new TickSet();
        ticks.add(1, 2, 3);
        return ticks;
    }

    /** As the first message of a link. */
    static String inHex(Message message) {
        var frame = new ByteArrayOutputStream();
        Arrays.stream(new Codec().encode(message)).forEach(frame::writeBytes);
        return HexFormat.of().formatHex(frame.toByteArray());
    }
}
