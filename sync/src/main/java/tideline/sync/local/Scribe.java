package tideline.sync.local;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Coverage;
import tideline.clock.MalformedException;
import tideline.clock.Spans;
import tideline.clock.Tag;
import tideline.record.DiskFullException;
import tideline.record.Edit;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.record.block.FittedWrites;
import tideline.store.StoreDamagedException;
import tideline.sync.WriteOutcome;

/**
 * Does the work of a commit: tags local edits, fits remote blocks to the end of the log, and appends both with one
 * fsync. Everything here runs on the commit lane.
 */
final class Scribe {
    /** What was logged. The local writes are not yet applied. */
    record Commit(List<Write> writes, List<Spans> spans, List<WriteOutcome> answers, List<Delivery.Outcome> outcomes) {}

    /** One of the requests could not be made into writes. */
    static final class RequestFault extends Exception {
        final RuntimeException reason;

        RequestFault(RuntimeException reason) {
            super(reason);
            this.reason = reason;
        }
    }

    private final Context context;

    /** Opened by the first write, so that a restart without writes leaves no trace in the fleet's lineage. */
    private final long clock;

    private long lastTick;
    private Coverage logged;

    Scribe(Context context) {
        this.context = context;
        this.clock = context.host().random().nextLong();
        this.logged = context.coverage(context.newest());
    }

    /**
     * @throws DiskFullException if nothing was logged
     * @throws RequestFault likewise
     */
    Commit commit(List<List<Edit>> requests, List<Delivery> deliveries, long wallMillis) throws RequestFault {
        var preconditions = new Preconditions(requests);
        FittedWrites fitted;
        List<Block> blocks;
        try {
            fitted = FittedWrites.of(requests.isEmpty() ? List.of() : prepare(preconditions, wallMillis));
            blocks = new ArrayList<>(Blocks.encode(fitted.writes(), context.lineage()));
        } catch (DiskFullException | StoreDamagedException | UncheckedIOException notTheRequests) {
            throw notTheRequests;
        } catch (RuntimeException e) {
            throw new RequestFault(e);
        }
        List<Write> writes = fitted.writes();
        List<Spans> spans = blocks.stream().map(Block::spans).toList();
        spans.forEach(logged::add);

        List<Delivery.Outcome> outcomes = new ArrayList<>();
        List<Delivery.Origin> rejected = new ArrayList<>();
        long logEnd = context.log().extent().end() + writes.size();
        for (Delivery delivery : deliveries) {
            try {
                MalformedException.unless(!rejected.contains(delivery.origin()), "follows a rejected block");
                List<Block> fresh = fit(delivery.blocks());
                blocks.addAll(fresh);
                long freshWrites = Blocks.writeCount(fresh);
                logEnd += freshWrites;
                outcomes.add(new Delivery.Logged(fresh, Blocks.writeCount(delivery.blocks()) - freshWrites, logEnd));
            } catch (MalformedException e) {
                rejected.add(delivery.origin());
                outcomes.add(new Delivery.Rejected("bad block: " + e.getMessage()));
                forgetAllBut(blocks);
            }
        }
        try {
            context.log().append(blocks, context.steadyWallMillis());
        } catch (DiskFullException e) {
            forgetAllBut(List.of());
            throw e;
        }
        lastTick += writes.size();
        return new Commit(writes, spans, preconditions.outcomes(fitted.tags()), outcomes);
    }

    void raise(ClockMap installed) {
        context.log().raise(installed);
        forgetAllBut(List.of());
    }

    private List<Write> prepare(Preconditions preconditions, long wallMillis) {
        if (!context.lineage().knows(clock)) {
            // Holding this clock will imply holding its parents, so they must be both logged and readable.
            ClockMap own = context.store().applied().writtenBy(context.name(), context.lineage());
            ClockMap parents = own.meet(logged);
            context.lineage().add(new Clock(clock, context.name(), parents.heads()));
        }
        return context.store().prepare(preconditions::admit, context.name(), new Tag(clock, lastTick + 1), wallMillis);
    }

    /** The blocks without the writes that are logged already. Most are wholly new, and pass through untouched. */
    private List<Block> fit(List<Block> blocks) {
        List<Block> fresh = new ArrayList<>();
        for (Block block : blocks) {
            Spans spans = block.spans();
            MalformedException.unless(logged.admits(spans), "it would leave a hole");
            int own = spans.indexOf(clock);
            MalformedException.unless(own < 0 || spans.lastTick(own) <= lastTick, "it forges this replica's writes");
            spans.openings().forEach(context.lineage()::add);
            long held = logged.overlap(spans);
            if (held == 0) {
                fresh.add(block);
            } else if (held < block.writeCount()) {
                fresh.addAll(Blocks.without(List.of(block), logged));
            }
            logged.add(spans);
        }
        return fresh;
    }

    private void forgetAllBut(List<Block> appending) {
        logged = context.coverage(context.newest());
        appending.forEach(block -> logged.add(block.spans()));
    }
}
