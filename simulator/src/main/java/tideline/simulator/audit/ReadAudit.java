package tideline.simulator.audit;

import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import tideline.clock.ClockMap;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.record.Write;
import tideline.record.merge.RecordState;
import tideline.record.range.Scope;
import tideline.simulator.model.Ledger;
import tideline.simulator.model.StoreContents;
import tideline.simulator.model.Violation;
import tideline.simulator.model.WriteSet;
import tideline.store.api.RecordCursor;
import tideline.store.api.View;

/** Holds a real store's reads against a replica that has merged the same writes in order, and never reclaims. */
public final class ReadAudit {
    private final Ledger ledger;
    private StoreContents expected;

    public ReadAudit(Ledger ledger, Scope scope) {
        this.ledger = ledger;
        expected = StoreContents.emptyWithin(scope);
    }

    /** What a store must show that has applied this, which is no less than at the last call. */
    @SuppressWarnings("ReferenceEquality")
    public // Maps are immutable, and most steps replace none.
    StoreContents expectedAt(ClockMap applied) {
        if (applied != expected.applied()) {
            WriteSet writes = ledger.claimedBy(applied);
            ledger.requireWithin(expected.writes(), writes, "writes that were shown are gone");
            SortedMap<Key, RecordState> records = new TreeMap<>(expected.records());
            long highestStamp = expected.highestStamp();
            for (int number : writes.minus(expected.writes()).numbers().toArray()) {
                Write write = ledger.write(number);
                ledger.requireWithin(ledger.pastOf(number), writes, "a write is shown without writes that it followed");
                if (expected.scope().contains(write.key())) {
                    records.merge(write.key(), RecordState.of(write), RecordState::merge);
                }
                highestStamp = Math.max(highestStamp, write.stamp());
            }
            expected = new StoreContents(records, applied, highestStamp, writes, ClockMap.EMPTY, expected.scope());
        }
        return expected;
    }

    /** Reads each record by its key, and then all of them by a scan. */
    public static void requireAll(View view, StoreContents expected) {
        expected.records().keySet().forEach(key -> requireRecord(view, key, expected));
        Iterator<Merged> wanted = StoreContents.visible(expected.records()).iterator();
        try (RecordCursor all = view.all(null)) {
            while (all.nextRecord() instanceof Merged found) {
                Merged next = wanted.hasNext() ? wanted.next() : null;
                Violation.unless(onHeap(found).equals(next), "a scan finds %s, not %s", onHeap(found), next);
            }
        }
        Violation.unless(!wanted.hasNext(), "a scan ends too soon");
        Violation.unless(view.highestStamp() >= expected.highestStamp(), "the highest stamp is too low");
    }

    public static void requireRecord(View view, Key key, StoreContents expected) {
        Merged found = view.get(key) instanceof Merged record ? onHeap(record) : null;
        Merged wanted = expected.get(key);
        Violation.unless(Objects.equals(found, wanted), "a read finds %s, not %s", found, wanted);
    }

    /** A write to a large record may name what it replaces in other words, so only the outcomes are compared. */
    public static void requireSameEffect(List<Write> made, List<Write> wanted, StoreContents before) {
        List<Merged> outcome = outcomeOf(made, before);
        List<Merged> wantedOutcome = outcomeOf(wanted, before);
        Violation.unless(outcome.equals(wantedOutcome), "the store's writes leave %s, not %s", outcome, wantedOutcome);
    }

    private static List<Merged> outcomeOf(List<Write> writes, StoreContents before) {
        SortedMap<Key, RecordState> touched = new TreeMap<>(StoreContents.KEY_ORDER);
        for (Write write : writes) {
            touched.put(
                    write.key(),
                    touched.getOrDefault(write.key(), before.stateOf(write.key()))
                            .merge(RecordState.of(write)));
        }
        return StoreContents.visible(touched);
    }

    private static Merged onHeap(Merged record) {
        return new Merged(
                record.key(),
                record.tag(),
                record.stamp(),
                record.author(),
                List.copyOf(record.body()),
                List.copyOf(record.conflicts()));
    }
}
