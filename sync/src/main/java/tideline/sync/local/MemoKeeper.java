package tideline.sync.local;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.sync.host.Lane;

/** Saves the {@link Memo} when it has changed: at once if it matters or has come to rest, and otherwise now and then. */
public final class MemoKeeper {
    private static final long LAZY_MILLIS = 5_000;
    private static final long RETRY_MILLIS = 1_000;

    private final Context context;
    private final Supplier<Memo> current;
    private @Nullable Memo saved;
    private ClockMap lastConfirmed = ClockMap.EMPTY;
    private long triedMillis;
    private boolean saving;
    private boolean failed;

    public MemoKeeper(Context context, @Nullable Memo saved, Supplier<Memo> current) {
        this.context = context;
        this.saved = saved;
        this.current = current;
        this.triedMillis = context.nowMillis();
    }

    /** Whether a crash now would bring the replica back as restoring, though the disk has room to say otherwise. */
    public boolean stillSaysRestoring() {
        return !failed && (saved == null || saved.restoring());
    }

    public void saveIfDue() {
        long sinceMillis = context.nowMillis() - triedMillis;
        if (saving || (failed && sinceMillis < RETRY_MILLIS)) {
            return;
        }
        Memo memo = current.get();
        boolean atRest = memo.confirmed().equals(lastConfirmed);
        lastConfirmed = memo.confirmed();
        if (isUrgent(memo, atRest) || (sinceMillis >= LAZY_MILLIS && !memo.equals(saved))) {
            saving = true;
            triedMillis = context.nowMillis();
            Runnable save = () -> memo.save(context.storage().disk());
            context.loop().offload(Lane.COMMIT, () -> Room.suffices(save), done -> {
                saving = false;
                failed = !done;
                saved = done ? memo : saved;
                context.changed();
            });
        }
    }

    private boolean isUrgent(Memo memo, boolean atRest) {
        return saved == null
                || saved.restoring() != memo.restoring()
                || !saved.membership().equals(memo.membership())
                || !saved.contacts().equals(memo.contacts())
                || !saved.depots().equals(memo.depots())
                || saved.leases().size() != memo.leases().size()
                || (atRest && !saved.confirmed().equals(memo.confirmed()));
    }
}
