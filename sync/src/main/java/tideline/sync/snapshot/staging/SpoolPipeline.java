package tideline.sync.snapshot.staging;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.DiskFullException;
import tideline.base.disk.SystemError;
import tideline.clock.ClockMap;
import tideline.store.api.StoreDamagedException;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.model.DiscardReason;
import tideline.sync.snapshot.staging.SpoolLoader.Loaded;

/**
 * Moves entries into the spool, and from there into the store's installer. The two stages run side by side, so the link
 * never waits for the store and a kill loses only what was on the wire. On the loop.
 */
final class SpoolPipeline {
    /** Whatever follows a failure for lack of descriptors would fail likewise. */
    private static final long SHORTAGE_MILLIS = 1_000;

    private record Unwritten(SpoolEntry entry, Runnable onWritten) {}

    private record Rewind(long keptEntries, Consumer<TransferPosition> then) {}

    private record Attempt<T>(
            @Nullable T result,
            @Nullable DiscardReason failure,
            @Nullable RuntimeException fault) {}

    private final Environment env;
    private final TransferSpool spool;
    private final Consumer<DiscardReason> onFailure;
    private final List<Unwritten> unwritten = new ArrayList<>();

    private SpoolLoader loader;
    private long written;
    private Loaded loaded = Loaded.NOTHING;
    private boolean writing;
    private boolean loading;
    private @Nullable Rewind rewind;

    /** Counts rewinds. Work that was started before one reports nothing after it. */
    private long generation;

    /** @param onFailure must {@link #rewind} */
    SpoolPipeline(Environment env, Consumer<DiscardReason> onFailure) {
        this.env = env;
        this.onFailure = onFailure;
        spool = new TransferSpool(env);
        loader = new SpoolLoader(env, spool);
    }

    void add(SpoolEntry entry, Runnable onWritten) {
        unwritten.add(new Unwritten(entry, onWritten));
        pump();
    }

    /** Forgets all but the first entries, and loads those afresh. Entries that are added meanwhile follow them. */
    void rewind(long keptEntries, Consumer<TransferPosition> then) {
        generation++;
        unwritten.clear();
        written = 0;
        loaded = Loaded.NOTHING;
        rewind = new Rewind(keptEntries, then);
        pump();
    }

    long generation() {
        return generation;
    }

    /** Whether the store has been given every entry. */
    boolean isDrained() {
        return rewind == null && !writing && !loading && unwritten.isEmpty();
    }

    boolean isWriting() {
        return writing;
    }

    boolean isJoined() {
        return loaded.isJoined();
    }

    ClockMap floor() {
        return loaded.floor();
    }

    /** Only once it is drained. The lineage goes first: after a crash, the store must hold no clock that is unknown. */
    void install(Runnable then) {
        SpoolLoader full = loader;
        saveLineage(() -> {
            loading = true;
            offload(Lane.APPLY, () -> done(full::install), () -> loading = false, _ -> then.run());
        });
    }

    private void pump() {
        if (rewind == null) {
            writeMore();
            loadMore();
        } else if (!writing && !loading) {
            startRewind(rewind);
        }
    }

    private void writeMore() {
        if (!writing && !unwritten.isEmpty()) {
            List<Unwritten> batch = List.copyOf(unwritten);
            List<SpoolEntry> entries = batch.stream().map(Unwritten::entry).toList();
            unwritten.clear();
            writing = true;
            offload(Lane.BULK, () -> done(() -> spool.append(entries)), () -> writing = false, _ -> {
                written += batch.size();
                batch.forEach(each -> each.onWritten().run());
            });
        }
    }

    private void loadMore() {
        if (!loading && loaded.entries() < written) {
            SpoolLoader current = loader;
            long available = written;
            loading = true;
            int clocksBefore = env.lineage().size();
            offload(Lane.BULK, () -> current.loadUpTo(available), () -> loading = false, more -> {
                loaded = more;
                if (env.lineage().size() - clocksBefore >= SpoolLoader.BATCH_CLOCKS) {
                    saveLineage(() -> {});
                }
            });
        }
    }

    /** Clients' writes share the lane, so years of clocks are saved as they come, and not all at the install. */
    private void saveLineage(Runnable then) {
        loading = true;
        offload(Lane.COMMIT, () -> done(env.log()::saveLineage), () -> loading = false, _ -> then.run());
    }

    private void startRewind(Rewind wanted) {
        SpoolLoader old = loader;
        loader = new SpoolLoader(env, spool);
        writing = true;
        offload(Lane.BULK, () -> cut(old, wanted.keptEntries()), () -> writing = false, position -> {
            rewind = null;
            written = position.entries();
            wanted.then().accept(position);
        });
    }

    private TransferPosition cut(SpoolLoader old, long keptEntries) {
        TransferPosition position = new TransferPosition(env.lineage());
        try {
            if (keptEntries > 0) {
                spool.keepFirst(keptEntries, position::advance);
            }
            if (position.entries() == 0) {
                discard(old);
            }
            return position;
        } finally {
            old.close();
        }
    }

    /** The answer to any other failure is to come here, so this one has none, unless it will pass. */
    private void discard(SpoolLoader old) {
        try {
            old.discard();
            spool.delete();
        } catch (UncheckedIOException failure) {
            throw SystemError.NO_DESCRIPTORS.isBehind(failure)
                    ? failure
                    : new IllegalStateException("the disk will not even delete a file", failure);
        }
    }

    /** @param ended runs even if there has been a rewind since, which {@code then} does not */
    private <T> void offload(Lane lane, Supplier<T> work, Runnable ended, Consumer<T> then) {
        long startedIn = generation;
        Consumer<Attempt<T>> finish = attempt -> {
            ended.run();
            if (attempt.fault() instanceof RuntimeException fault) {
                env.noteFailure("receiving a snapshot", fault);
            }
            if (startedIn == generation && attempt.failure() instanceof DiscardReason failure) {
                onFailure.accept(failure);
            } else if (startedIn == generation && attempt.result() instanceof T result) {
                then.accept(result);
            }
            pump();
            env.changed();
        };
        env.loop().offload(lane, () -> attempt(work, lane), attempt -> {
            if (attempt.fault() instanceof RuntimeException fault && SystemError.NO_DESCRIPTORS.isBehind(fault)) {
                env.loop().schedule(SHORTAGE_MILLIS, () -> finish.accept(attempt));
            } else {
                finish.accept(attempt);
            }
        });
    }

    private static <T> Attempt<T> attempt(Supplier<T> work, Lane lane) {
        try {
            return new Attempt<>(work.get(), null, null);
        } catch (DiskFullException _) {
            return new Attempt<>(null, DiscardReason.DISK_FULL, null);
        } catch (MalformedException _) {
            return new Attempt<>(null, DiscardReason.MALFORMED, null);
        } catch (Confinement.ExceededException _) {
            return new Attempt<>(null, DiscardReason.UNSIGNED, null);
        } catch (StaleSnapshotException _) {
            return new Attempt<>(null, DiscardReason.STALE, null);
        } catch (UncheckedIOException | StoreDamagedException fault) {
            // What runs on that lane writes the log. All else here can be fetched again.
            if (lane == Lane.COMMIT) {
                throw fault;
            }
            return new Attempt<>(null, DiscardReason.MALFORMED, fault);
        }
    }

    private static Boolean done(Runnable work) {
        work.run();
        return true;
    }
}
