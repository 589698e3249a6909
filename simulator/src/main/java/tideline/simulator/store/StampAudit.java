package tideline.simulator.store;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import tideline.clock.Rank;
import tideline.clock.Stamps;
import tideline.clock.WallTime;
import tideline.record.Key;
import tideline.record.Op;
import tideline.record.Write;
import tideline.simulator.model.Ledger;
import tideline.simulator.model.StoreContents;
import tideline.simulator.model.Violation;

/** Knows the one stamp that each of a store's own writes may have. It shares no code with what chooses them. */
public final class StampAudit {
    private static final long SPAN = 1L << 31;
    private static final long MINUTE_MILLIS = 60_000;

    private final Ledger ledger;
    private final boolean mayHoldGarbage;
    private final Map<Key, Rank> lastInRecord = new HashMap<>();
    private long clock;

    /** Of the clock's stamps that followed no record's from far ahead. */
    private long last;

    /** @param mayHoldGarbage whether a large record may still show the stamp of a value that is gone */
    public StampAudit(Ledger ledger, boolean mayHoldGarbage) {
        this.ledger = ledger;
        this.mayHoldGarbage = mayHoldGarbage;
    }

    /** Returns the writes' ranks. */
    public Rank[] check(List<Write> writes, StoreContents shown, WallTime now) {
        boolean goesByRecord = isFarAhead(shown.highestStamp(), now);
        long highest = shown.highestStamp();
        for (Write made : writes) {
            boolean mustKeepRank = made.op() == Op.DELETE && now.mostSlowMillis() < 0 && now.allowsSubstamps();
            List<Long> substamps = made.rank().substamps();
            Violation.unless(!mustKeepRank || !substamps.isEmpty(), "%s needs a substamp, at %s", made, now);
            Write write = mustKeepRank && substamps.equals(List.of(0L)) ? made.withRank(Rank.of(made.stamp())) : made;
            if (write.tag().clock() != clock) {
                clock = write.tag().clock();
                last = 0;
                lastInRecord.clear();
            }
            if (goesByRecord) {
                checkByRecord(write, shown, now);
            } else {
                highest = Stamps.next(highest, now.millis());
                Violation.unless(
                        write.rank().equals(Rank.of(highest)),
                        "%s should have the stamp %d, at %s",
                        write,
                        highest,
                        now);
                last = Math.max(last, highest);
            }
            lastInRecord.merge(write.key(), write.rank(), Rank::max);
        }
        return writes.stream().map(Write::rank).toArray(Rank[]::new);
    }

    private void checkByRecord(Write write, StoreContents shown, WallTime now) {
        Rank stored = shown.scope().held().contains(write.key())
                ? shown.stateOf(write.key()).highestRank()
                : Rank.LOWEST;
        Rank standing = stored.max(lastInRecord.getOrDefault(write.key(), Rank.LOWEST));
        Rank wanted = following(standing, now);
        Optional<Rank> followed = write.rank().equals(wanted)
                ? Optional.of(standing)
                : garbageRanks(write.key(), shown)
                        .filter(rank ->
                                rank.isAbove(standing) && following(rank, now).equals(write.rank()))
                        .max(Rank::compareTo);
        Violation.unless(
                followed.isPresent(), "%s should have the rank %s, at %s and after %s", write, wanted, now, standing);
        long held = followed.orElseThrow().stamp();
        last = held > last && isFarAhead(held, now) ? last : write.stamp();
    }

    private Stream<Rank> garbageRanks(Key key, StoreContents shown) {
        return shown.writes()
                .numbers()
                .mapToObj(ledger::write)
                .filter(write -> mayHoldGarbage && write.key().equals(key))
                .map(Write::rank);
    }

    private Rank following(Rank rank, WallTime now) {
        long held = rank.stamp();
        if (held <= last || !isFarAhead(held, now)) {
            return Rank.of(Stamps.next(Math.max(last, held), now.millis()));
        }
        if (now.allowsSubstamps() || !rank.substamps().isEmpty()) {
            List<Long> path = new ArrayList<>(rank.substamps());
            path.add(0L);
            int own = 0;
            while (isFarAhead(path.get(own), now)) {
                own++;
            }
            path.set(own, Stamps.next(path.get(own), now.millis()));
            return new Rank(held, path.subList(0, own + 1));
        }
        long timed = Math.ceilDiv(held - 5 * MINUTE_MILLIS - now.millis(), SPAN) * SPAN + now.millis();
        boolean mayStep = Stamps.millis(held) - now.millis() > now.mostSlowMillis() || timed - held < 250 * 65_536;
        return Rank.of(mayStep && timed > held && !Stamps.isReserved(timed) ? timed : Stamps.plus(held, 1));
    }

    private static boolean isFarAhead(long stamp, WallTime now) {
        return Stamps.millis(stamp) - now.millis() > (now.allowsSubstamps() ? 1_000 : MINUTE_MILLIS);
    }
}
