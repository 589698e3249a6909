package tideline.sync.commit;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.Tag;
import tideline.log.outbox.Parcel;
import tideline.record.Merge;
import tideline.record.Write;
import tideline.record.origin.BlindEdit;
import tideline.record.origin.BlindRemovals;
import tideline.record.origin.FieldHistory;
import tideline.record.origin.ForkedSet;
import tideline.record.origin.FormerWrites;
import tideline.record.origin.OwedRemovals;
import tideline.record.origin.TotalsHistory;
import tideline.store.api.StoreDamagedException;
import tideline.store.api.View;
import tideline.sync.host.Environment;

/** The removals for blind parcels in order, whose needs the store shows, apart from each other's writes. Any ordinary parcel among them needs none. */
public final class ParcelRemovals implements Removals {
    private final Environment env;
    private final List<Parcel> blind;
    private final LoggedHistories histories;
    private boolean usesHistories;

    /** Blocks, and reads the log if a record alone leaves it in doubt what a write replaced or cancelled. */
    public ParcelRemovals(Environment env, List<Parcel> blind, LoggedHistories histories) {
        this.env = env;
        this.blind = blind;
        this.histories = histories;
        try {
            List<LoggedHistories.Doubt> doubts = blind.stream()
                    .filter(parcel -> parcel.isBlind() && !parcel.lacksNeeds())
                    .map(this::doubtOf)
                    .filter(doubt -> !doubt.writes().isEmpty())
                    .toList();
            histories.read(doubts);
            usesHistories = !doubts.isEmpty();
        } catch (StoreDamagedException _) {
            // The admission meets it again, and reports it.
        }
        if (usesHistories) {
            // So that little is left for the commit lane.
            histories.readOn();
        }
    }

    @Override
    public void addTo(BlindRemovals removals, CausalContext logged, RaisedCopies.Raising raising) {
        if (usesHistories) {
            histories.readOn();
        }
        for (Parcel parcel : blind) {

            CausalContext needs = env.causalContext(LoggedHistories.needsOf(parcel));
            FormerWrites former = formerOf(parcel);
            former.noteCopyClocks(raising.clocksFor(former.writer()));
            boolean choosesShown =
                    !parcel.lacksNeeds() && needs.covers(env.store().reclaimed());
            boolean hasHistories = usesHistories && !parcel.lacksNeeds() && histories.reachBackTo(needs);
            for (Write write : writesOf(parcel)) {
                if (!parcel.isBlind() || logged.covers(write.tag())) {
                    removals.pass(write, former);
                } else {
                    Write copy = raising.raise(write, removals.withAdded(write.key()), former, parcel.lacksNeeds());
                    FieldHistory history = hasHistories ? histories.of(write.key()) : null;
                    removals.add(copy == null ? write : write.withRank(copy.rank()), former, choosesShown, history);
                    if (copy != null) {
                        removals.note(copy);
                    }
                }
            }
        }
    }

    private LoggedHistories.Doubt doubtOf(Parcel parcel) {
        CausalContext needs = env.causalContext(LoggedHistories.needsOf(parcel));
        FormerWrites former = formerOf(parcel);
        boolean choosesShown = needs.covers(env.store().reclaimed());
        List<Write> doubtful = new ArrayList<>();
        try (View view = env.store().view()) {
            for (Write write : writesOf(parcel)) {
                var owed = new OwedRemovals();
                owed.add(BlindEdit.of(write), write.rank());
                if ((write.merge() == Merge.KEEP && owed.needsHistory(view.find(write.key()), former, choosesShown))
                        || (histories.mayResetCounter(write)
                                && TotalsHistory.isNeededBy(write, view.find(write.key())))) {
                    doubtful.add(write);
                }
            }
        }
        return new LoggedHistories.Doubt(doubtful, LoggedHistories.needsOf(parcel));
    }

    private FormerWrites formerOf(Parcel parcel) {
        long clock = parcel.lastTags().clock(0);
        for (Tag need : parcel.needs()
                .where(each -> ForkedSet.mayBeCopy(clock, each.clock()))
                .heads()) {
            if (env.lineage().writerOf(need.clock()) instanceof String copier && Clock.isBound(clock, copier)) {
                // A fork's copies replace only what their originals did, though their clock may descend from the other
                // set.
                var former = new FormerWrites(env.lineage(), copier, parcel.needs());
                former.noteCopyClocks(Set.of(clock));
                return former;
            }
        }
        String writer = env.lineage().writerOf(clock);
        // The lineage learns the clock only as its first write is logged.
        return new FormerWrites(env.lineage(), Objects.requireNonNullElse(writer, ""), LoggedHistories.needsOf(parcel));
    }

    private static List<Write> writesOf(Parcel parcel) {
        return parcel.blocks().stream()
                .flatMap(block -> block.writes().stream())
                .toList();
    }
}
