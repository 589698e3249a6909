package tideline.sync.refill;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.clock.ClockMap;
import tideline.clock.WallTime;
import tideline.record.entry.StoredRecord;
import tideline.record.origin.BlindRemovals;
import tideline.record.origin.FormerWrites;
import tideline.record.origin.OutrankedWrite;
import tideline.sync.commit.Applier;
import tideline.sync.commit.Confirmations;
import tideline.sync.commit.ExposedValues;
import tideline.sync.commit.GroupCommitter;
import tideline.sync.commit.RaisedCopies.Raising;
import tideline.sync.commit.RemoteBatch;
import tideline.sync.commit.Removals;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.migration.OldOutlines;
import tideline.sync.refill.OwedFiles.Owed;
import tideline.sync.wire.ParcelMessage.Unsettled;

/**
 * Removes what blind writes would have replaced, when those values come only after the writes were logged. That happens if
 * an operator gave them up and a peer then brings them, and in a folder of release 0.3.0. Whenever more of them have come,
 * a pass goes through all the outlines, and the replica is restoring until readers see its removals. Each of the {@link
 * ExposedValues} that such a value outranks gets a raised copy. On the loop.
 *
 * <pre>
 * Idle     -> Busy       more of the awaited writes are readable, and the outlines are being read
 * Busy     -> Removing   they have been, or a step's removals are logged
 * Removing -> Busy       the store shows those
 * Busy     -> Idle       that was the last step</pre>
 */
public final class LateRemovals {
    private static final String KEY = "late-removals";
    private static final int STEP_RECORDS = 1_000;
    private static final long NO_PASS = -1;

    /** @param missing how many of the awaited writes were not readable at its start */
    private record Pass(
            ClockMap awaited,
            ClockMap readable,
            long missing,
            List<String> files,
            ClockMap outlined,
            List<String> exposed,
            List<Removals> steps) {}

    private sealed interface Phase {}

    private record Idle() implements Phase {}

    private record Busy() implements Phase {}

    private record Removing(Pass pass, int next, long logEnd) implements Phase {}

    private final Environment env;
    private final GroupCommitter committer;
    private final Applier applier;
    private final Confirmations confirmations;
    private final OwedFiles files;
    private final ExposedValues exposed;
    private final OldOutlines oldOutlines;
    private Phase phase = new Idle();

    /** The former writes of all the outlines. */
    private ClockMap awaited;

    private long missingAtLastPass;
    private boolean areDue;

    /** Blocks on the disk. */
    public LateRemovals(Environment env, GroupCommitter committer, Applier applier, Confirmations confirmations) {
        this.env = env;
        this.committer = committer;
        this.applier = applier;
        this.confirmations = confirmations;
        files = new OwedFiles(env);
        oldOutlines = new OldOutlines(env);
        exposed = committer.exposedValues();
        awaited = formerOf(read(files.list())).union(exposed.former());
        missingAtLastPass =
                env.outbox().root().get(KEY) instanceof byte[] saved ? new ByteReader(saved).fixedLong() : NO_PASS;
        review(ClockMap.EMPTY);
    }

    /** Whether readers may meet values that have yet to be removed. */
    public boolean areDue() {
        return areDue;
    }

    /**
     * @param areFormerBack whether all that the replica had shown is readable, or has been given up
     * @param installing the writes of a snapshot, which readers see before the log has them
     */
    public void advance(boolean areFormerBack, ClockMap installing) {
        review(installing);
        if (phase instanceof Removing(Pass pass, int next, long logEnd) && applier.hasApplied(logEnd)) {
            phase = new Busy();
            if (next < pass.steps.size()) {
                remove(pass, next);
            } else {
                finish(pass);
            }
        } else if (phase instanceof Idle && areDue && areFormerBack && installing.isEmpty()) {
            long missing = env.causalContext(env.store().applied()).countMissing(awaited);
            if (missing == env.logged().countMissing(awaited)) {
                begin(awaited, missing);
            }
        }
    }

    /**
     * Saves the outlines of the parked blind writes, before their needs are given up. On the commit lane.
     *
     * @return what must then be passed to {@link #await}
     */
    ClockMap saveOutlines(ClockMap lost, WallTime now) {
        env.outbox().root().stage(KEY, null);
        if (!lost.isEmpty()) {
            exposed.noteLoss(env.outbox().shown().union(lost), now);
        }
        files.saveParked();
        // With those of an attempt that a full disk cut short.
        return formerOf(read(files.list())).union(exposed.former());
    }

    void await(ClockMap former) {
        if (!former.isEmpty()) {
            awaited = awaited.union(former);
            missingAtLastPass = NO_PASS;
            areDue = true;
        }
    }

    private void review(ClockMap installing) {
        areDue = exposed.areDue()
                || (!awaited.isEmpty()
                        && env.causalContext(env.newest().union(installing)).countMissing(awaited)
                                != missingAtLastPass);
    }

    private void begin(ClockMap former, long missing) {
        phase = new Busy();
        ClockMap readable = env.store().applied();
        env.loop()
                .offload(
                        Lane.COMMIT,
                        exposed::takeReady,
                        saved -> env.loop().offload(Lane.BULK, () -> load(former, readable, missing, saved), pass -> {
                            phase = new Removing(pass, 0, 0);
                            env.changed();
                        }));
    }

    private Pass load(ClockMap former, ClockMap readable, long missing, List<String> saved) {
        List<Removals> steps = new ArrayList<>();
        saved.forEach(file -> steps.add((removals, _, raising) -> raise(file, removals, raising)));
        List<String> names = files.list();
        List<Owed> owed = read(names);
        owed.stream()
                .gather(Gatherers.windowFixed(STEP_RECORDS))
                .forEach(step -> steps.add((removals, _, _) -> forEachRun(step, run -> add(run, removals))));
        return new Pass(former, readable, missing, names, formerOf(owed), saved, steps);
    }

    private List<Owed> read(List<String> names) {
        Stream<Owed> old = oldOutlines.owed().stream()
                .map(each -> new Owed(env.name(), each.former(), each.key(), each.removals()));
        List<Owed> outlined = files.read(names);
        if (!exposed.former().isEmpty()) {
            outlined.stream()
                    .filter(each -> each.writer().equals(env.name()))
                    .forEach(each -> each.removals().noteRaised());
        }
        return Stream.concat(old, outlined.stream()).toList();
    }

    private void remove(Pass pass, int from) {

        var batch = new RemoteBatch(() -> false, List.of(), Unsettled.NONE, false, outcome -> {
            phase = new Removing(pass, from, 0);
            if (outcome instanceof RemoteBatch.Logged logged) {
                confirmations.tookBack(confirmations.ownPartOf(logged.fresh()));
                phase = new Removing(pass, from + 1, logged.logEnd());
            }
        });
        committer.deliverBlind(batch, pass.steps.get(from));
    }

    private void add(List<Owed> run, BlindRemovals removals) {
        ClockMap map = run.getFirst().former();
        boolean choosesShown = env.causalContext(env.store().applied()).covers(map)
                && env.causalContext(map).covers(env.store().reclaimed());
        var former = new FormerWrites(env.lineage(), run.getFirst().writer(), map);
        run.forEach(each -> removals.add(each.key(), each.removals(), former, choosesShown, null));
    }

    private void raise(String file, BlindRemovals removals, Raising raising) {
        var former = new FormerWrites(env.lineage(), env.name(), exposed.former());
        for (ExposedValues.Value value : exposed.read(file)) {
            StoredRecord record = removals.withAdded(value.key());
            new OutrankedWrite(value.key(), value.version(), record)
                    .rest(former, raising.now())
                    .map(rest -> raising.raise(rest, record, former, false))
                    .ifPresent(removals::note);
        }
    }

    private void finish(Pass pass) {
        Runnable deleteIfPaid = () -> {
            exposed.noteRaised(pass.exposed, pass.readable);
            // By the outlines themselves, since an operator may have added some as the pass began.
            if (env.causalContext(pass.readable).covers(pass.outlined)) {
                files.delete(pass.files);
                oldOutlines.delete();
            }
        };
        env.runRetryable(Lane.COMMIT, "deleting outlines", deleteIfPaid, _ -> {
            phase = new Idle();
            if (awaited.equals(pass.awaited)) {
                missingAtLastPass = pass.missing;
                awaited = pass.missing == 0 ? ClockMap.EMPTY : awaited;
                byte[] saved = new ByteWriter().fixedLong(pass.missing).toBytes();
                env.outbox().root().stage(KEY, pass.missing == 0 ? null : saved);
            }
            env.changed();
        });
    }

    private static ClockMap formerOf(List<Owed> owed) {
        List<ClockMap> maps = new ArrayList<>();
        forEachRun(owed, run -> maps.add(run.getFirst().former()));
        return maps.stream().reduce(ClockMap.EMPTY, ClockMap::union);
    }

    /** A fleet's map is large, and neighbouring outlines nearly always share theirs. */
    private static void forEachRun(List<Owed> owed, Consumer<List<Owed>> action) {
        for (int from = 0, to = 1; to <= owed.size(); to++) {
            if (to == owed.size() || !owed.get(to).followsSameAs(owed.get(from))) {
                action.accept(owed.subList(from, to));
                from = to;
            }
        }
    }
}
