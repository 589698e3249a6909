package tideline.simulator.store;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import tideline.clock.Tag;
import tideline.clock.WallTime;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Write;
import tideline.record.entry.StoredRecord;
import tideline.record.origin.WritePreparer;
import tideline.record.range.Scope;
import tideline.simulator.model.Ledger;
import tideline.simulator.model.StoreContents;
import tideline.simulator.model.Violation;
import tideline.simulator.model.WriteSet;
import tideline.store.api.RecordCursor;
import tideline.store.memtable.LiveValueCache;

/**
 * Prepares writes through the shipped cache, as a real store does, and fails unless reading every record afresh would
 * have given the same writes. A real store forgets who wrote what at each flush. This one never does, so the cache is
 * trusted as far as it ever can be.
 */
final class CheckedWritePreparer {
    /** Small enough to overflow in a run with many keys. */
    private static final int CACHE_BYTES = 20_000;

    private final Ledger ledger;
    private final StampAudit stampAudit;
    private final LiveValueCache liveValueCache;
    private final Map<Long, WriteSet> shownAtStep = new HashMap<>();

    CheckedWritePreparer(Ledger ledger) {
        this.ledger = ledger;
        stampAudit = new StampAudit(ledger, false);
        liveValueCache = new LiveValueCache(CACHE_BYTES, Long.MAX_VALUE);
    }

    List<Write> prepare(StoreContents shown, List<Edit> edits, Tag first, WallTime now) {
        Records records = new Records(shown);
        shownAtStep.put(records.step(), shown.writes());
        List<Write> writes = liveValueCache.prepare(records, edits, first, now);
        List<Write> afresh =
                new WritePreparer(shown::stateOf).prepare(edits, first, stampAudit.check(writes, shown, now));
        Violation.unless(writes.equals(afresh), "the cache made %s, and the records make %s", writes, afresh);
        return writes;
    }

    boolean isSpent(Tag first) {
        return liveValueCache.isSpent(first);
    }

    private final class Records implements LiveValueCache.Records {
        private final StoreContents shown;

        Records(StoreContents shown) {
            this.shown = shown;
        }

        @Override
        public StoredRecord find(Key key) {
            return shown.stateOf(key);
        }

        @Override
        public RecordCursor scan(String collection, String idPrefix, String afterId) {
            return shown.scan(collection, idPrefix, afterId);
        }

        @Override
        public Scope scope() {
            return shown.scope();
        }

        @Override
        public long highestStamp() {
            return shown.highestStamp();
        }

        @Override
        public long step() {
            return shown.writes().size();
        }

        @Override
        public boolean isWrittenOnlyBy(long clock, Key key, long sinceStep) {
            return shown.writes()
                    .minus(Objects.requireNonNull(shownAtStep.get(sinceStep)))
                    .numbers()
                    .mapToObj(ledger::write)
                    .allMatch(write -> !write.key().equals(key) || write.tag().clock() == clock);
        }
    }
}
