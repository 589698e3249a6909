package tideline.lab.oracle;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import tideline.clock.Tag;
import tideline.lab.fleet.Api;
import tideline.lab.fleet.Api.Answer;
import tideline.lab.workload.Workload;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Write;

/**
 * What a sample of the records must hold, worked out from what was written and from nothing that a replica says. The
 * sample is the two hottest records and a few thousand others. Thread-safe.
 */
public final class RecordOracle {
    private static final int SAMPLED_ASSETS = 2_000;

    /** All that is known at the end of a prepared history, for another run to carry on from. */
    public record Sample(
            List<ExpectedRecord.Prepared> records, @Nullable Key last) {}

    private final int oneIn;
    private final String hottestAsset;
    private final String hottestDefect;
    private final Map<Key, ExpectedRecord> records = new ConcurrentHashMap<>();
    private volatile @Nullable Key lastPrepared;

    public RecordOracle(Workload workload) {
        oneIn = Math.max(1, workload.assets() / SAMPLED_ASSETS);
        hottestAsset = workload.hottestAsset();
        hottestDefect = workload.hottestDefect();
    }

    public boolean samples(Key key) {
        String id = key.id();
        return Math.floorMod((id.hashCode() * 0x9e3779b97f4a7c15L) >> 32, oneIn) == 0
                || id.equals(hottestAsset)
                || id.equals(hottestDefect);
    }

    /** Takes a sampled write of the prepared history, in log order. */
    public void prepared(Write write) {
        recordOf(write.key()).prepared(write);
        if (write.merge() == Merge.LATEST && !write.key().id().equals(hottestAsset)) {
            lastPrepared = write.key();
        }
    }

    /** For a write that is made while clients write too. It is live, so a train may be current without it. */
    public void fed(Write write) {
        recordOf(write.key()).prepared(write);
        saved(new Edit(write.op(), write.merge(), write.key(), write.fields(), List.of()), write.tag());
    }

    public Sample sample() {
        return new Sample(
                records.values().stream().map(ExpectedRecord::prepared).toList(), lastPrepared);
    }

    public void load(Sample sample) {
        sample.records().forEach(record -> recordOf(record.key()).load(record));
        lastPrepared = sample.last();
    }

    /** Takes an edit that is about to be sent. */
    public void sending(Edit edit) {
        if (samples(edit.key())) {
            recordOf(edit.key()).sending();
        }
    }

    public void saved(Edit edit, Tag tag) {
        if (samples(edit.key())) {
            recordOf(edit.key()).saved(edit, tag);
        }
    }

    /** Checks that the end of the prepared history is readable, if it is in the replica's scope. Writes may be going on. */
    public void checkEndOfHistory(Api replica) throws IOException, InterruptedException {
        Key key = lastPrepared;
        if (key != null && replica.heldScope().contains(key)) {
            recordOf(key).checkUnlessRewritten(read(replica, key));
        }
    }

    /** Checks all of the sample that is in the replica's scope, once writes have stopped and spread. Returns its size. */
    public int check(Api replica) throws IOException, InterruptedException {
        List<Key> keys =
                records.keySet().stream().filter(replica.heldScope()::contains).toList();
        for (Key key : keys) {
            recordOf(key).check(read(replica, key));
        }
        return keys.size();
    }

    private ExpectedRecord recordOf(Key key) {
        return records.computeIfAbsent(key, ExpectedRecord::new);
    }

    private static @Nullable JsonNode read(Api replica, Key key) throws IOException, InterruptedException {
        Answer answer = replica.get(Api.pathOf(key));
        return answer.status() == 404 ? null : answer.json();
    }
}
