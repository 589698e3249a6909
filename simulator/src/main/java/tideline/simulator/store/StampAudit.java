package tideline.simulator.store;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import tideline.clock.Stamps;
import tideline.clock.WallTime;
import tideline.record.Key;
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
    private final Map<Key, Long> lastInRecord = new HashMap<>();
    private long clock;

    /** Of the clock's stamps that followed no record's from far ahead. */
    private long last;

    /** @param mayHoldGarbage whether a large record may still show the stamp of a value that is gone */
    public StampAudit(Ledger ledger, boolean mayHoldGarbage) {
        this.ledger = ledger;
        this.mayHoldGarbage = mayHoldGarbage;
    }

    /** Returns the writes' stamps. */
    public long[] check(List<Write> writes, StoreContents shown, WallTime now) {
        boolean goesByRecord = isFarAhead(shown.highestStamp(), now);
        long highest = shown.highestStamp();
        for (Write write : writes) {
            if (write.tag().clock() != clock) {
                clock = write.tag().clock();
                last = 0;
                lastInRecord.clear();
            }
            if (goesByRecord) {
                checkByRecord(write, shown, now);
            } else {
                highest = Stamps.next(highest, now.millis());
                Violation.unless(write.stamp() == highest, "%s should have the stamp %d, at %s", write, highest, now);
                last = Math.max(last, highest);
            }
            lastInRecord.merge(write.key(), write.stamp(), Math::max);
        }
        return writes.stream().mapToLong(Write::stamp).toArray();
    }

    private void checkByRecord(Write write, StoreContents shown, WallTime now) {
        long standing = Math.max(shown.stateOf(write.key()).highestStamp(), lastInRecord.getOrDefault(write.key(), 0L));
        long wanted = following(standing, now);
        if (!shown.scope().contains(write.key()) && write.stamp() > wanted) {
            // No record says which stamp it follows, but it must be one that was shown.
            Violation.unless(
                    write.stamp() - Math.max(shown.highestStamp(), standing) <= SPAN,
                    "%s is beyond every stamp that it could follow",
                    write);
            last = isFarAhead(write.stamp() - 1, now) ? last : write.stamp();
            return;
        }
        long held = write.stamp() == wanted
                ? standing
                : garbageStamps(write.key(), shown)
                        .filter(stamp -> stamp > standing && following(stamp, now) == write.stamp())
                        .max()
                        .orElse(-1);
        Violation.unless(held >= 0, "%s should have the stamp %d, at %s and after %d", write, wanted, now, standing);
        last = held > last && isFarAhead(held, now) ? last : write.stamp();
    }

    private LongStream garbageStamps(Key key, StoreContents shown) {
        return shown.writes()
                .numbers()
                .mapToObj(ledger::write)
                .filter(write -> mayHoldGarbage && write.key().equals(key))
                .mapToLong(Write::stamp);
    }

    private long following(long held, WallTime now) {
        if (held <= last || !isFarAhead(held, now)) {
            return Stamps.next(Math.max(last, held), now.millis());
        }
        long timed = Math.ceilDiv(held - 5 * MINUTE_MILLIS - now.millis(), SPAN) * SPAN + now.millis();
        boolean mayStep = Stamps.millis(held) - now.millis() > now.mostSlowMillis() || timed - held < 250 * 65_536;
        return mayStep && timed > held && !Stamps.isReserved(timed) ? timed : Stamps.plus(held, 1);
    }

    private static boolean isFarAhead(long stamp, WallTime now) {
        return Stamps.millis(stamp) - now.millis() > MINUTE_MILLIS;
    }
}
