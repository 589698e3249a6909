package tideline.sync.grant;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.clock.TickSet;
import tideline.log.LogDamagedException;
import tideline.log.SalvagedLog;
import tideline.log.outbox.Outbox;
import tideline.log.outbox.Parcel;
import tideline.record.Key;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.record.merge.RecordState;
import tideline.record.origin.Reissue;
import tideline.sync.host.Storage;

/**
 * Carries out a {@link Withdrawal}, at a start. The permitted writes are copied to new clocks, and the others are kept as
 * {@link ForbiddenWrites}. The log and the store have the withdrawn tags in their maps, so both are given up, and a depot
 * refills them. That loses nothing, since all that only a scoped replica has is in its outbox.
 *
 * <p>It may be cut short at any point, and then makes the same copies again.
 */
public final class GrantReissue {
    private static final String UNUSED_ID = " withdrawn-";

    private final Storage storage;
    private final Lineage lineage;
    private final String name;
    private final Withdrawal withdrawal;
    private final List<Parcel> withdrawn = new ArrayList<>();
    private final TickSet ticks = new TickSet();
    private final List<Parcel> replacements = new ArrayList<>();

    private GrantReissue(Storage storage, String name, Withdrawal withdrawal) {
        this.storage = storage;
        this.lineage = storage.lineage();
        this.name = name;
        this.withdrawal = withdrawal;
    }

    /** The log cannot be used, though the disk is sound. */
    public static final class LogWithdrawnException extends LogDamagedException {
        private LogWithdrawnException() {
            super("the log has unsent writes that this replica's grant no longer allows");
        }
    }

    /** @throws LogWithdrawnException to have the host set the log aside, and start again */
    public static void runIfDue(Storage storage, String name) {
        if (!(Withdrawal.in(storage.outbox()) instanceof Withdrawal withdrawal)) {
            return;
        }
        // If a crash came before the store was given up, the running replica decides again.
        if (storage.store().applied().isEmpty()) {
            if (!storage.log().extent().newest().isEmpty()) {
                throw new LogWithdrawnException();
            }
            new GrantReissue(storage, name, withdrawal).run();
        }
        Withdrawal.removeFrom(storage.outbox());
    }

    /** Whether a write only takes the tick of a forbidden one. No client can make a write that names itself as replaced. */
    public static boolean isPlaceholder(Write write) {
        return write.fields().isEmpty()
                && write.key().id().contains(UNUSED_ID)
                && write.replaces().stream().anyMatch(each -> each.tag().equals(write.tag()));
    }

    private void run() {
        Outbox outbox = storage.outbox();
        storage.salvage().forEach(SalvagedLog::abandon);
        outbox.forEach(entry -> {
            if (isWithdrawn(entry.parcel())) {
                withdrawn.add(entry.parcel());
                entry.parcel().blocks().forEach(block -> ticks.add(block.ranges()));
            }
        });
        if (!withdrawn.isEmpty()) {
            List<Block> blocks = withdrawn.stream()
                    .flatMap(parcel -> parcel.blocks().stream())
                    .toList();
            ForbiddenWrites.keep(withdrawal.first(), blocks, withdrawal.grant(), outbox.folder());
            if (blocks.stream().flatMap(block -> block.writes().stream()).anyMatch(this::isPermitted)) {
                copyPermitted();
            }
            outbox.keep(replacements);
            outbox.lowerShown(withoutWithdrawn(outbox.shown()));
            outbox.discard(entry -> isWithdrawn(entry.parcel()));
        }
        storage.salvage().forEach(log -> log.deleteIfHeld(new CausalContext(lineage, log.known())));
    }

    /** A forbidden write leaves a tick that changes nothing, since each gap in the ticks would take another clock. */
    private void copyPermitted() {
        Optional<Key> unused = unusedKey();
        var ids = new SplittableRandom(withdrawal.chance());
        var reissue = new Reissue(
                lineage,
                new CausalContext(lineage, withdrawal.before()),
                first -> open(Reissue.clockFor(name, first.tag(), ids.nextLong())));
        for (Parcel parcel : withdrawn) {
            List<Write> originals = parcel.blocks().stream()
                    .flatMap(block -> block.writes().stream())
                    .filter(write -> !reissue.hasCopyOf(write.tag()))
                    .toList();
            Set<Tag> forbidden = ForbiddenWrites.among(parcel.blocks(), withdrawal.grant())
                    .map(Write::tag)
                    .collect(Collectors.toSet());
            List<Write> standIns = originals.stream()
                    .flatMap(write -> isPermitted(write)
                            ? Stream.of(write)
                            : unused.stream().map(key -> Reissue.mark(write.tag(), write.stamp(), key)))
                    .toList();
            ClockMap past = parcel.needs().union(parcel.lastTags());
            ClockMap earlierCopies = reissue.copiesAmong(new CausalContext(lineage, past));
            List<Write> copies =
                    reissue.copy(standIns, write -> forbidden.contains(write.tag()), _ -> RecordState.EMPTY);
            if (!copies.isEmpty()) {
                add(copies, withoutWithdrawn(parcel.needs()).union(earlierCopies), parcel.isBlind());
            }
        }
    }

    /**
     * A granted record that nobody writes, in which a {@linkplain Reissue#mark mark} can remove no copy. There is none if every
     * prefix is nearly as long as an id may be.
     */
    private Optional<Key> unusedKey() {
        String suffix = UNUSED_ID + "%016x".formatted(withdrawal.chance());
        return withdrawal.grant().ranges().stream()
                .map(range -> new Key(range.collection(), range.firstPrefix() + suffix))
                .filter(key -> key.id().getBytes(UTF_8).length <= Key.MAX_ID_BYTES)
                .filter(withdrawal.grant()::contains)
                .findFirst();
    }

    private long open(long clock) {
        lineage.add(new Clock(clock, name, List.of()));
        return clock;
    }

    private void add(List<Write> writes, ClockMap needs, boolean isBlind) {
        List<Block> blocks = Blocks.encode(storage.store().prepareAsGiven(_ -> writes, name), lineage);
        replacements.add(Parcel.ofCommit(needs, blocks, Parcel.NO_HASH, isBlind));
    }

    private boolean isPermitted(Write write) {
        return withdrawal.grant().contains(write.key());
    }

    private boolean isWithdrawn(Parcel parcel) {
        return withdrawal.isFollowedBy(parcel.needs().union(parcel.lastTags()), lineage);
    }

    private ClockMap withoutWithdrawn(ClockMap map) {
        return map.where(head -> !ticks.contains(head)).union(withdrawal.before());
    }
}
