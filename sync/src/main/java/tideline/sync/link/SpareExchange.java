package tideline.sync.link;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;
import tideline.sync.host.Environment;
import tideline.sync.model.TransferPlan;
import tideline.sync.snapshot.SnapshotReceiver;
import tideline.sync.snapshot.SpareFilling;
import tideline.sync.snapshot.TailReceiver;
import tideline.sync.snapshot.staging.StagedTransfer;
import tideline.sync.stream.StreamReceiver;
import tideline.sync.wire.Message;
import tideline.sync.wire.Message.AncestryWanted;
import tideline.sync.wire.Message.Chunk;
import tideline.sync.wire.Message.End;
import tideline.sync.wire.Message.Estimate;
import tideline.sync.wire.Message.KeyReached;
import tideline.sync.wire.Message.Offer;
import tideline.sync.wire.Message.PlanChosen;
import tideline.sync.wire.Message.Queued;
import tideline.sync.wire.Message.Request;
import tideline.sync.wire.Message.Resume;
import tideline.sync.wire.Message.SalvageOffer;
import tideline.sync.wire.Message.SnapshotSent;
import tideline.sync.wire.Message.ToRequester;
import tideline.sync.wire.Message.VerdictReply;
import tideline.sync.wire.Message.Writes;
import tideline.sync.wire.Peer;
import tideline.sync.wire.SpareMessage.ForSpareStore;
import tideline.sync.wire.TransferProgress;

/**
 * One link's part in {@link SpareFilling}. The transfer is resumed and finished like any other, and takes the place of the
 * link's usual stream meanwhile.
 *
 * <pre>
 * Resting   -> Asked       the transfer needs more
 * Asked     -> Receiving   the source has chosen a snapshot or a tail
 * Receiving -> Resting     that has all come, or the source has ended it</pre>
 */
public final class SpareExchange implements LinkFeature, SpareFilling.Source {
    /** The replica falls behind for as long as it waits. */
    private static final long SILENCE_MILLIS = 60_000;

    /** After so many snapshots in a row that ended with no new key, another source has its turn. */
    private static final int MOST_FRUITLESS_ENDS = 2;

    private sealed interface Phase {}

    private record Resting() implements Phase {}

    private record Asked(long generation, TransferPlan plan) implements Phase {}

    private record Receiving(StreamReceiver receiver) implements Phase {}

    private final Environment env;
    private final Session session;
    private final SpareFilling filling;
    private @Nullable StagedTransfer staged;
    private Phase phase = new Resting();
    private long heardMillis;
    private byte[] askedFromKey = {};
    private int fruitlessEnds;

    public SpareExchange(Environment env, Session session, SpareFilling filling) {
        this.env = env;
        this.session = session;
        this.filling = filling;
        filling.add(this);
    }

    @Override
    public boolean on(Message.Tagged message) {
        if (message instanceof ForSpareStore(long stream)) {
            session.outbound().serveSpareStoreIn(stream);
        }
        return message instanceof ForSpareStore;
    }

    @Override
    public void pump() {
        if (staged == null) {
            return;
        }
        if (phase instanceof Receiving(var receiver) && receiver.isOver()) {
            receiver.close();
            phase = new Resting();
            if (staged.failure() != null) {
                stop();
                return;
            }
        }
        heardMillis = staged.isIdle() ? heardMillis : env.nowMillis();
        if (env.nowMillis() - heardMillis >= SILENCE_MILLIS && !session.isInLongFrame()) {
            stop();
        } else if (phase instanceof Resting && staged.isSettled() && !staged.hasReachedCeiling()) {
            ask(staged);
        }
    }

    @Override
    public void close() {
        endFetch();
        filling.remove(this);
    }

    @Override
    public Peer peer() {
        return session.link();
    }

    @Override
    public boolean isAcceptable(long sinceMillis) {
        return session.isDepot()
                || (env.isDepot()
                        ? session.settlesForSnapshot(sinceMillis)
                        : env.settings().peers().isEmpty() && session.isWanted());
    }

    @Override
    public void fetch(StagedTransfer wanted) {
        staged = wanted;
        fruitlessEnds = 0;
        heardMillis = env.nowMillis();
        pump();
    }

    @Override
    public boolean isFetching() {
        return staged != null;
    }

    @Override
    public void stop() {
        if (staged != null) {
            endFetch();
            session.inbound().takeBack(session.isStreaming());
        }
    }

    private void endFetch() {
        rest();
        staged = null;
    }

    private void rest() {
        if (phase instanceof Receiving(var receiver)) {
            receiver.close();
        }
        phase = new Resting();
    }

    private void ask(StagedTransfer transfer) {
        long stream = session.inbound().lendTo(message -> on(message, transfer));
        phase = new Asked(transfer.generation(), TransferPlan.DELTA);
        TransferProgress progress = transfer.progress();
        askedFromKey = progress.nextKey();
        ClockMap floor = progress.floor().union(transfer.target().held());
        ClockMap newest = env.newest();
        ClockMap theirs = newest.writtenBy(session.name(), env.lineage());
        peer().send(new ForSpareStore(stream));
        peer().send(new Resume(
                stream,
                new TransferProgress(floor, progress.ceiling(), progress.nextKey(), progress.needsTail()),
                false));
        peer().send(new Request(stream, newest, theirs, transfer.snapshotId(), transfer.snapshotChunks()));
    }

    private void on(ToRequester message, StagedTransfer transfer) {
        if (phase instanceof Resting) {
            peer().forgetPayload();
            return;
        }
        heardMillis = env.nowMillis();
        switch (message) {
            case AncestryWanted wanted -> session.inbound().tellAncestry(wanted);
            case PlanChosen chosen -> phase = new Asked(asked().generation, chosen.plan());
            case VerdictReply reply -> phase = follow(asked(), reply, transfer);
            case Offer offer
            when mayClaim(offer.firstChunk() == 0 ? offer.map() : transfer.map()) ->
                receiver(SnapshotReceiver.class).on(offer);
            case Chunk chunk -> receiver(SnapshotReceiver.class).on(chunk);
            case KeyReached reached -> receiver(SnapshotReceiver.class).on(reached);
            case SnapshotSent _ -> receiver(SnapshotReceiver.class).onLastChunk();
            case Writes tail
            when mayClaim(session.inbound().claimedWith(tail, transfer)) ->
                receiver(TailReceiver.class).on(tail);
            case Queued _ -> {}
            case End _ -> onEnd(transfer);
            case Offer _, Writes _ -> stop();
            case Estimate _, SalvageOffer _ -> throw new MalformedException("a message that nobody asked for");
        }
    }

    /** A sound source ends a prepared snapshot whose files have gone, and the next goes on from the last whole key. */
    private void onEnd(StagedTransfer transfer) {
        fruitlessEnds = Arrays.equals(transfer.progress().nextKey(), askedFromKey) ? fruitlessEnds + 1 : 0;
        if (fruitlessEnds == MOST_FRUITLESS_ENDS || session.hasUnsoundStore()) {
            stop();
        } else {
            rest();
            env.changed();
        }
    }

    private boolean mayClaim(ClockMap claimed) {
        return session.feature(TrustFeature.class).mayClaimForSpareStore(claimed);
    }

    private Phase follow(Asked asked, VerdictReply reply, StagedTransfer transfer) {
        env.changed();
        if (asked.generation != transfer.generation()) {
            return new Resting();
        }
        return switch (asked.plan) {
            case SNAPSHOT -> new Receiving(new SnapshotReceiver(env, () -> transfer, peer(), reply, true));
            case TAIL -> new Receiving(new TailReceiver(transfer, peer(), reply));
            case DIVERGED -> {
                transfer.dropLastSnapshot();
                yield new Resting();
            }
            case DELTA -> throw new MalformedException("a delta for a spare store");
        };
    }

    private Asked asked() {
        if (phase instanceof Asked asked) {
            return asked;
        }
        throw new MalformedException("a second verdict");
    }

    private <T extends StreamReceiver> T receiver(Class<T> kind) {
        if (phase instanceof Receiving(var receiver) && kind.isInstance(receiver)) {
            return kind.cast(receiver);
        }
        throw new MalformedException("a message that does not fit the verdict");
    }
}
