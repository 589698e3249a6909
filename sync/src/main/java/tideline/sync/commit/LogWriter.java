package tideline.sync.commit;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import tideline.base.Invariant;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.DiskFullException;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.clock.TickRanges;
import tideline.record.Edit;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.record.block.FittedWrites;
import tideline.store.api.StoreDamagedException;
import tideline.sync.host.Environment;
import tideline.sync.model.WriteOutcome;

/**
 * Does the work of a commit: tags local edits, fits remote blocks to the end of the log, and appends both with one
 * fsync. Everything here runs on the commit lane.
 */
final class LogWriter {
    /** What was logged. The local writes are not yet applied. */
    record Commit(
            List<Write> writes,
            List<TickRanges> spans,
            List<WriteOutcome> answers,
            List<RemoteBatch.Outcome> outcomes) {}

    /** One of the requests could not be made into writes. */
    static final class RequestFault extends Exception {
        final RuntimeException reason;

        RequestFault(RuntimeException reason) {
            super(reason);
            this.reason = reason;
        }
    }

    private final Environment env;

    /** Opened by the first write, so that a restart without writes leaves no trace in the fleet's lineage. */
    private final long clock;

    private long lastTick;
    private CausalContext logged;

    LogWriter(Environment env) {
        this.env = env;
        this.clock = env.host().random().nextLong();
        this.logged = env.causalContext(env.newest());
    }

    /**
     * @throws DiskFullException if nothing was logged
     * @throws RequestFault likewise
     */
    Commit commit(List<List<Edit>> requests, List<RemoteBatch> deliveries, long wallMillis) throws RequestFault {
        var preconditions = new Preconditions(requests);
        FittedWrites fitted;
        List<Block> blocks;
        try {
            fitted = FittedWrites.of(requests.isEmpty() ? List.of() : prepare(preconditions, wallMillis));
            blocks = new ArrayList<>(Blocks.encode(fitted.writes(), env.lineage()));
        } catch (DiskFullException | StoreDamagedException | UncheckedIOException notTheRequests) {
            throw notTheRequests;
        } catch (RuntimeException e) {
            throw new RequestFault(e);
        }
        List<Write> writes = fitted.writes();
        List<TickRanges> spans = blocks.stream().map(Block::ranges).toList();
        spans.forEach(logged::add);

        List<RemoteBatch.Outcome> outcomes = new ArrayList<>();
        List<RemoteBatch.Origin> rejected = new ArrayList<>();
        long logEnd = env.log().extent().end() + writes.size();
        for (RemoteBatch batch : deliveries) {
            try {
                MalformedException.unless(!rejected.contains(batch.origin()), "follows a rejected block");
                List<Block> fresh = fit(batch.blocks());
                blocks.addAll(fresh);
                long freshWrites = Blocks.writeCount(fresh);
                logEnd += freshWrites;
                outcomes.add(new RemoteBatch.Logged(fresh, Blocks.writeCount(batch.blocks()) - freshWrites, logEnd));
            } catch (MalformedException e) {
                rejected.add(batch.origin());
                outcomes.add(new RemoteBatch.Rejected("bad block: " + e.getMessage()));
                forgetAllBut(blocks);
            }
        }
        try {
            env.log().append(blocks, env.steadyWallMillis());
        } catch (DiskFullException e) {
            forgetAllBut(List.of());
            throw e;
        }
        lastTick += writes.size();
        return new Commit(writes, spans, preconditions.outcomes(fitted.tags()), outcomes);
    }

    void raise(ClockMap installed) {
        env.log().raise(installed);
        forgetAllBut(List.of());
    }

    private List<Write> prepare(Preconditions preconditions, long wallMillis) {
        if (!env.lineage().knows(clock)) {
            // Holding this clock will imply holding its parents, so they must be both logged and readable.
            ClockMap own = env.store().applied().writtenBy(env.name(), env.lineage());
            ClockMap parents = own.meet(logged);
            env.lineage().add(new Clock(clock, env.name(), parents.heads()));
        }
        long loggedTick = logged.tickOf(clock);
        Invariant.require(
                loggedTick == lastTick,
                "the log has %d writes of this clock's %d, so a tag could name two",
                loggedTick,
                lastTick);
        return env.store().prepare(preconditions::admit, env.name(), new Tag(clock, lastTick + 1), wallMillis);
    }

    /** The blocks without the writes that are logged already. Most are wholly new, and pass through untouched. */
    private List<Block> fit(List<Block> blocks) {
        List<Block> fresh = new ArrayList<>();
        for (Block block : blocks) {
            TickRanges ranges = block.ranges();
            MalformedException.unless(logged.admits(ranges), "it would leave a hole");
            int own = ranges.indexOf(clock);
            MalformedException.unless(own < 0 || ranges.lastTick(own) <= lastTick, "it forges this replica's writes");
            ranges.openings().forEach(env.lineage()::add);
            long held = logged.overlap(ranges);
            if (held == 0) {
                fresh.add(block);
            } else if (held < block.writeCount()) {
                fresh.addAll(Blocks.without(List.of(block), logged));
            }
            logged.add(ranges);
        }
        return fresh;
    }

    private void forgetAllBut(List<Block> appending) {
        logged = env.causalContext(env.newest());
        appending.forEach(block -> logged.add(block.ranges()));
    }
}
