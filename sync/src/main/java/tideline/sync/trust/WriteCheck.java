package tideline.sync.trust;

import static java.util.stream.Collectors.toMap;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.OwnClocks;
import tideline.clock.Tag;
import tideline.clock.TickRanges;
import tideline.record.block.Block;
import tideline.sync.host.Environment;

/** Finds, among the writes that one train sends, those for which this replica has nobody's word. On the loop. */
final class WriteCheck {
    private final Environment env;
    private final String train;
    private final SignedMaps signed;
    private final ConcurrentClocks concurrent;
    private final OwnClocks ownClocks;
    private final RemovalCheck removals;

    WriteCheck(Environment env, String train, ShownMaps shown, ConcurrentClocks concurrent) {
        this.env = env;
        this.train = train;
        signed = shown.believed();
        this.concurrent = concurrent;
        ownClocks = new OwnClocks(env.lineage());
        removals = new RemovalCheck(env, shown, clock -> ownClocks.isOwn(train, clock, null));
    }

    /**
     * The last tag of each clock that has any such write. A write that is held already does no harm. The train's own
     * count as unsigned if they fail the {@link RemovalCheck}. Only a depot's word will do for a change to users.
     *
     * @param author the writer whose word there is for the contents of these writes, if any
     * @param removed the last tag of each clock whose values they remove
     */
    ClockMap unsignedAmong(Block block, @Nullable String author, ClockMap removed) {
        TickRanges ranges = block.ranges();
        Map<Long, Clock> openings = ranges.openings().stream().collect(toMap(Clock::id, each -> each));
        List<Tag> unsigned = new ArrayList<>(block.lastUserChanges()
                .where(last -> !isHeldOrSignedByDepot(last))
                .heads());
        List<Tag> onTrainsWord = new ArrayList<>();
        for (Tag last : ranges.lastTags()) {
            long clock = last.clock();
            if (isHeldOrSignedByDepot(last)) {
                continue;
            }
            Clock opening = openings.get(clock);
            boolean isAuthors = author != null && ownClocks.isOwn(author, clock, opening);
            boolean isSignedByWriter = last.tick() <= signed.byAnybody().headTick(clock)
                    && (opening == null || Clock.isBound(clock, opening.writer()));
            if (!isAuthors && !isSignedByWriter) {
                unsigned.add(last);
            } else if ((isAuthors && train.equals(author)) || Clock.isBound(clock, train)) {
                onTrainsWord.add(last);
            }
        }
        if (!unsigned.isEmpty()) {
            return ClockMap.of(unsigned);
        }
        if (author != null && !author.equals(train)) {
            removals.noteCarried(ranges);
        }
        ClockMap own = ClockMap.of(onTrainsWord);
        boolean isTaken = own.isEmpty()
                || (removals.allows(removed) && concurrent.allow(train, heads -> heads.advance(ranges), own));
        return isTaken ? ClockMap.EMPTY : own;
    }

    /**
     * The same for the map of a snapshot, whose unsettled writes have come ahead of it as parcels. A snapshot can erase any
     * record. So it is all unsigned unless it brings a write that a depot has signed for.
     */
    ClockMap unsignedInSnapshot(ClockMap claimed, @Nullable String author) {
        ClockMap lacking = claimed.where(head -> !env.logged().covers(head));
        if (!bringsWriteSignedByDepot(lacking)) {
            return claimed;
        }
        ClockMap unsigned = lacking.notPlainlyIn(signed.byAnybody())
                .notPlainlyIn(env.outbox().lastTags());
        return author == null || unsigned.size() > ConcurrentClocks.MOST_FROM_A_TRAIN
                ? unsigned
                : unsigned.where(head -> !ownClocks.isOwn(author, head.clock(), null));
    }

    /** Whether all that a snapshot of this map would bring is the train's own, and no depot has signed for any of it. */
    boolean bringsOnlyOwnWrites(ClockMap claimed) {
        ClockMap lacking = claimed.where(head -> !env.logged().covers(head));
        // The snapshot has yet to define its clocks, so nothing may be remembered of this guess.
        var guess = new OwnClocks(env.lineage());
        return !lacking.isEmpty()
                && lacking.size() <= ConcurrentClocks.MOST_FROM_A_TRAIN
                && !bringsWriteSignedByDepot(lacking)
                && lacking.heads().stream()
                        .map(Tag::clock)
                        .allMatch(clock -> guess.isOwn(train, clock, new Clock(clock, train, List.of())))
                && concurrent.allow(train, heads -> heads.union(lacking), lacking);
    }

    /**
     * If a writer has restarted, its signed write is under an ancestor of the head. Only the snapshot itself defines the
     * ancestors, so any clock of the same writer may be one. A forged map may have any number of heads, so few are compared.
     */
    private boolean bringsWriteSignedByDepot(ClockMap lacking) {
        List<Tag> missing =
                signed.byDepots().where(tag -> !env.logged().covers(tag)).heads();
        return missing.stream().anyMatch(tag -> lacking.headTick(tag.clock()) > 0)
                || lacking.heads().stream()
                        .limit(ConcurrentClocks.MOST_FROM_A_TRAIN)
                        .anyMatch(head -> missing.stream().anyMatch(tag -> mayShareWriter(head.clock(), tag.clock())));
    }

    private boolean mayShareWriter(long one, long other) {
        return Stream.of(train, env.lineage().writerOf(one), env.lineage().writerOf(other))
                .filter(Objects::nonNull)
                .allMatch(writer -> ownClocks.isOwn(writer, one, null) == ownClocks.isOwn(writer, other, null));
    }

    private boolean isHeldOrSignedByDepot(Tag write) {
        return write.tick() <= signed.byDepots().headTick(write.clock())
                || env.logged().covers(write);
    }
}
