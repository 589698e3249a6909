package tideline.sync.trust;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.TickSet;
import tideline.log.outbox.Parcel;
import tideline.record.block.Block;
import tideline.sync.host.Environment;
import tideline.sync.host.FeatureLevel;
import tideline.sync.host.Signatures;
import tideline.sync.link.LinkFeature;
import tideline.sync.link.MessageRoutes;
import tideline.sync.link.Session;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.Wait;
import tideline.sync.wire.TrustMessage;
import tideline.sync.wire.TrustMessage.LevelReached;
import tideline.sync.wire.TrustMessage.SignatureWanted;
import tideline.sync.wire.TrustMessage.Signed;

/** One link's part in {@link Trust}: it passes the feature level and signed maps on, and checks what a train sends. */
public final class SignatureExchange implements LinkFeature, WaitSource {
    private static final long ASK_INTERVAL_MILLIS = 500;
    private static final long REVIEW_INTERVAL_MILLIS = 10_000;

    /** A peer offers a parcel or a snapshot again within this time, if it still has it. */
    private static final long DECLINED_MILLIS = 5_000;

    private final Environment env;
    private final Trust trust;
    private final Session session;
    private final SignedMapSender sender;
    private final SignedMapCoder coder;
    private final ShownMaps shown;
    private final WriteCheck check;
    private final StreamGuard stream;
    private final SignatureWait waitHere;
    private final SignatureWait waitAtPeer;
    private int toldLevel = -1;
    private long nextAskMillis = Long.MIN_VALUE;
    private boolean hasReportedWait;

    // The unsigned writes of the last parcel or snapshot that was declined, and until when they count as waiting.
    private ClockMap declined = ClockMap.EMPTY;
    private long declinedUntilMillis = Long.MIN_VALUE;

    public SignatureExchange(Trust trust, Session session) {
        env = trust.env();
        this.trust = trust;
        this.session = session;
        sender = new SignedMapSender(env, trust, session, session.link()::send);
        coder = new SignedMapCoder(session.heard().announcement().newest());
        shown = new ShownMaps(
                trust, session, trust.absentTrainsMaps().take(session.link().name()));
        check = new WriteCheck(env, session.link().name(), shown, trust.concurrentClocks());
        stream = new StreamGuard(env, check, shown.believed(), directAuthor());
        waitHere = new SignatureWait(writes -> () -> env.logged().covers(writes));
        waitAtPeer = new SignatureWait(this::watchAtPeer);
        trust.add(session, this);
        session.inbound().confineSnapshotsIf(this::hasOnlyTrainsWord);
    }

    @Override
    public void register(MessageRoutes routes) {
        routes.add(TrustMessage.class, this::on);
    }

    private void on(TrustMessage known) {
        Signatures signatures = env.signatures();
        switch (known) {
            case LevelReached(int level) -> onLevel(level);
            case Signed(var coded) when signatures != null -> onSigned(coded, signatures);
            case SignatureWanted(var writes) when signatures != null -> onWanted(writes, signatures);
            case Signed _, SignatureWanted _ -> {}
        }
    }

    @Override
    public void pump() {
        if (toldLevel < trust.level() && FeatureLevel.isKnown(env)) {
            toldLevel = trust.level();
            session.link().send(new LevelReached(toldLevel));
        }
        if (env.signatures() == null) {
            return;
        }
        if (session.isDepot()) {
            pumpForDepot();
            return;
        }
        if (session.link().isNeighbour()) {
            sender.relay();
        }
        shown.review();
        ask(unsigned());
        if (!hasReportedWait && waitHere.isLasting(env.nowMillis())) {
            hasReportedWait = true;
            env.report(new ReplicaEvent.WritesUnsigned(session.link().name()));
        }
    }

    @Override
    public void willSendWrites(long logPosition) {
        if (env.signatures() instanceof Signatures signatures) {
            sender.beforeWrites(logPosition, signatures);
        }
    }

    @Override
    public boolean mayLog(List<Block> blocks, Consumer<List<Block>> logPart) {
        return !isChecked() || stream.allows(blocks, logPart);
    }

    @Override
    public boolean mayClaim(ClockMap claimed) {
        return !isChecked() || passes(check.unsignedInSnapshot(claimed, directAuthor()));
    }

    /** @param signer whose good signature the parcel has, if anybody's */
    public boolean allows(Parcel parcel, @Nullable String signer) {
        String author = signer != null ? signer : directAuthor();
        // A train that has lost its signed maps can prove nothing to a depot that is behind, and still needs a second
        // copy.
        boolean parksUnproven = trust.isLaggingDepot() && !env.logged().covers(parcel.needs());
        ClockMap removed = parksUnproven ? ClockMap.EMPTY : RemovalCheck.removedBy(parcel);
        return !isChecked()
                || parcel.blocks().stream().allMatch(block -> passes(check.unsignedAmong(block, author, removed)));
    }

    /**
     * Whether the peer's word will do for freeing a parcel from some of its needs. A thief could otherwise have a neighbour's
     * write shown ahead of those that it followed.
     *
     * @param signer as for {@link #allows}
     */
    public boolean mayFree(@Nullable String signer) {
        return !env.isDepot() || !isChecked() || signer == null || signer.equals(session.name());
    }

    /** Whether the peer's unsettled writes must come as parcels, because its stream cannot prove them. */
    public boolean needsParcels(TickSet offered) {
        return isChecked() && (!env.isDepot() || !stream.unsigned().isEmpty() || hasCarriedUnsigned(offered));
    }

    /** A train drops the signed parcels of writes that it hears are settled, so it is first sent a proof to replace them. */
    public void willCallSettled(ClockMap writes) {
        if (env.signatures() instanceof Signatures signatures) {
            sender.beforeSettling(writes, signatures);
        }
    }

    @Override
    public void close() {
        trust.remove(session, this);
        if (session.isDepot() && nextAskMillis != Long.MIN_VALUE) {
            trust.carried().noteUnreviewedFor(REVIEW_INTERVAL_MILLIS - (nextAskMillis - env.nowMillis()));
        }
        trust.absentTrainsMaps().keep(session.link().name(), shown.unfinished(), env.logged());
    }

    @Override
    public void listWaits(Consumer<Wait> waits) {
        if (!trust.depotsOutOfReach().isEmpty() && !unsigned().isEmpty() && shown.awaitDepots(unsigned())) {
            trust.depotsOutOfReach().forEach(depot -> waits.accept(Wait.forDepotWithCarriedWrites(depot)));
        }
        if (waitHere.isLasting(env.nowMillis())) {
            waits.accept(Wait.forSignaturesFrom(session.name()));
        }
        if (waitAtPeer.isLasting(env.nowMillis())) {
            waits.accept(Wait.forTrustAt(session.name(), env.name()));
        }
    }

    /** A thief must not talk a new disk out of linking with release 0.4.0, so a train cannot say that the level is too low. */
    private void onLevel(int level) {
        if (level >= FeatureLevel.BASELINE || session.isDepot()) {
            FeatureLevel.raise(env, Math.min(level, FeatureLevel.supported(env)));
        }
    }

    private void onWanted(ClockMap writes, Signatures signatures) {
        sender.onWanted(writes, signatures);
        // A depot is asked only to renew a train's signed maps.
        if (!env.isDepot()) {
            waitAtPeer.noteAsked(writes, env.nowMillis());
        }
    }

    /** While a stream runs the peer sends no map, and only its confirmations show how far it has come. */
    private BooleanSupplier watchAtPeer(ClockMap writes) {
        boolean areLogged = env.logged().covers(writes);
        long logEnd = env.log().extent().end();
        return () -> session.heldByPeer().covers(writes)
                || (areLogged && session.outbound().isConfirmedThrough(logEnd));
    }

    private boolean hasOnlyTrainsWord(ClockMap snapshot) {
        return env.isDepot() && isChecked() && check.bringsOnlyOwnWrites(snapshot);
    }

    private boolean hasCarriedUnsigned(TickSet offered) {
        return offered
                .minus(env.logged())
                .lastTags()
                .notPlainlyIn(shown.believed().byAnybody())
                .heads()
                .stream()
                .anyMatch(last -> !Clock.isBound(last.clock(), session.link().name()));
    }

    private boolean passes(ClockMap unsigned) {
        if (!unsigned.isEmpty()) {
            declined = unsigned;
            declinedUntilMillis = env.nowMillis() + DECLINED_MILLIS;
        }
        return unsigned.isEmpty();
    }

    /** Some of the writes that are waiting for a signature, if any are. */
    private ClockMap unsigned() {
        return env.nowMillis() < declinedUntilMillis && !env.logged().covers(declined)
                ? stream.unsigned().union(declined)
                : stream.unsigned();
    }

    private boolean isChecked() {
        return !session.isDepot() && !trust.waivers().covers(session.link()) && env.signatures() != null;
    }

    /** A neighbour's word will not do even for its own writes, since this train could not then prove them to a depot. */
    private @Nullable String directAuthor() {
        return env.isDepot() ? session.link().name() : null;
    }

    private void pumpForDepot() {
        if (!env.isDepot() && env.nowMillis() >= nextAskMillis) {
            boolean isFirst = nextAskMillis == Long.MIN_VALUE;
            long spentMillis = isFirst ? trust.carried().unreviewedMillis() : 0;
            nextAskMillis = env.nowMillis() + REVIEW_INTERVAL_MILLIS - spentMillis;
            // The first maps come unasked.
            ClockMap wanted = isFirst ? ClockMap.EMPTY : trust.carried().review();
            if (!wanted.isEmpty()) {
                session.link().send(new SignatureWanted(wanted));
            }
        }
    }

    private void ask(ClockMap unsigned) {
        if (!unsigned.isEmpty() && env.nowMillis() >= nextAskMillis) {
            nextAskMillis = env.nowMillis() + ASK_INTERVAL_MILLIS;
            // Writes that a pending map covers have their signatures, and wait only for the usual sources.
            if (!shown.arePending(unsigned) && !shown.awaitDepots(unsigned)) {
                session.link().send(new SignatureWanted(unsigned));
                waitHere.noteAsked(unsigned, env.nowMillis());
            }
            trust.waivers()
                    .noteWaiting(
                            session.link(),
                            unsigned,
                            session.heard().announcement().newest());
        }
    }

    /** One that does not verify is ignored, since an honest train may keep one from an authority that has been replaced. */
    private void onSigned(byte[] coded, Signatures signatures) {
        SignedMapCoder.Unverified read = coder.read(coded);
        SignedMap map = session.isDepot()
                ? new SignedMap(read.writes(), read.signature(), true)
                : SignedMap.verify(read.writes(), read.signature(), signatures);
        if (map != null && !env.isDepot()) {
            trust.carried().keep(map, session.isDepot());
        }
        if (map != null && !session.isDepot()) {
            shown.add(map);
        }
    }
}
