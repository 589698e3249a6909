package tideline.sync.grant;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.log.outbox.Parcel;
import tideline.record.Write;
import tideline.record.range.RangeSet;
import tideline.sync.commit.Confirmations;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.host.Scopes;
import tideline.sync.model.ReplicaEvent;

/**
 * Notices that this replica's uploads are stuck behind a write which its grant no longer allows, and decides on a
 * {@link Withdrawal}. It waits until a depot is at hand: that may have taken the write in time, and must do the refill. On the
 * loop.
 */
public final class GrantWatch {
    private static final long STUCK_MILLIS = 5_000;

    private final Environment env;
    private final Confirmations confirmations;
    private ClockMap lastConfirmed = ClockMap.EMPTY;
    private long movedMillis;
    private boolean isBusy;
    private boolean keepsForbiddenWrites;

    public GrantWatch(Environment env, Confirmations confirmations) {
        this.env = env;
        this.confirmations = confirmations;
        movedMillis = env.nowMillis();
        keepsForbiddenWrites = findsForbiddenWrites();
    }

    /** Until an operator deletes their files. */
    public boolean keepsForbiddenWrites() {
        return keepsForbiddenWrites;
    }

    /** @param mayRefill whether a depot is linked, and no refill is under way */
    public void tick(BooleanSupplier mayRefill) {
        if (keepsForbiddenWrites) {
            env.offloadRetryable(
                    Lane.UPKEEP,
                    "listing the outbox",
                    this::findsForbiddenWrites,
                    found -> keepsForbiddenWrites = found.orElse(true));
        }
        RangeSet grant = Scopes.grant(env.host());
        ClockMap confirmed = confirmations.confirmed();
        if (grant.isAll()
                || isBusy
                || confirmations.unsentWrites() == 0
                || !confirmed.equals(lastConfirmed)
                || confirmations.areInDoubt()
                || !mayRefill.getAsBoolean()) {
            lastConfirmed = confirmed;
            movedMillis = env.nowMillis();
        } else if (env.nowMillis() - movedMillis >= STUCK_MILLIS) {
            isBusy = true;
            long chance = env.host().random().nextLong() ^ env.loop().wallMillis();
            env.offloadRetryable(Lane.BULK, "reading the outbox", () -> find(confirmed, grant, chance), found -> {
                found.flatMap(withdrawal -> withdrawal).ifPresentOrElse(this::decide, () -> isBusy = false);
            });
        }
    }

    private boolean findsForbiddenWrites() {
        return !ForbiddenWrites.filesIn(env.outbox().folder()).isEmpty();
    }

    private void decide(Withdrawal withdrawal) {
        env.runRetryable(Lane.COMMIT, "saving the outbox's root", () -> withdrawal.saveIn(env.outbox()), isSaved -> {
            isBusy = isSaved;
            if (isSaved) {
                env.report(
                        new ReplicaEvent.StoreGivenUp(
                                "the store has unsent writes that this replica's grant no longer allows, which 'tideline salvage' will print"));
            }
        });
    }

    private Optional<Withdrawal> find(ClockMap confirmed, RangeSet grant, long chance) {
        CausalContext sent = env.causalContext(confirmed);
        List<Withdrawal> found = new ArrayList<>();
        env.outbox().forEach(entry -> {
            Parcel parcel = entry.parcel();
            if (found.isEmpty()
                    && ForbiddenWrites.among(parcel.blocks(), grant)
                            .anyMatch(write -> isOwnAndUnsent(write.tag(), sent))) {
                Tag first = parcel.blocks().stream()
                        .flatMap(block -> block.writes().stream())
                        .map(Write::tag)
                        .filter(tag -> isOwnAndUnsent(tag, sent))
                        .findFirst()
                        .orElseThrow();
                List<Tag> earlier = first.tick() == 1 ? List.of() : List.of(new Tag(first.clock(), first.tick() - 1));
                found.add(new Withdrawal(first, parcel.needs().union(ClockMap.of(earlier)), grant, chance));
            }
        });
        return found.stream().findFirst();
    }

    private boolean isOwnAndUnsent(Tag tag, CausalContext sent) {
        return !sent.covers(tag) && env.outbox().mayBeWrittenBy(env.name(), tag.clock());
    }
}
