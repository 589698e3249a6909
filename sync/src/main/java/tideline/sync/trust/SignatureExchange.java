package tideline.sync.trust;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.clock.TickSet;
import tideline.log.outbox.Parcel;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.sync.delta.BlockChecks.CheckedBlock;
import tideline.sync.delta.Claim;
import tideline.sync.host.Environment;
import tideline.sync.host.FeatureLevel;
import tideline.sync.host.Signatures;
import tideline.sync.host.Signatures.Holder;
import tideline.sync.host.Signatures.Signer;
import tideline.sync.link.Session;
import tideline.sync.link.TrustFeature;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.Role;
import tideline.sync.wire.Message;
import tideline.sync.wire.ParcelMessage.Unsettled;
import tideline.sync.wire.Sealer;
import tideline.sync.wire.TrustMessage;
import tideline.sync.wire.TrustMessage.Base;
import tideline.sync.wire.TrustMessage.Certificate;
import tideline.sync.wire.TrustMessage.LevelReached;
import tideline.sync.wire.TrustMessage.SignatureWanted;
import tideline.sync.wire.TrustMessage.Signed;

/**
 * One link's part in {@link Trust}: it passes the feature level, certificates and signed maps on, and checks what a train
 * sends. An honest train may send writes that it cannot prove, so those only wait, until they come in some other way.
 */
public final class SignatureExchange implements TrustFeature, Trust.Exchange {
    private static final long ASK_INTERVAL_MILLIS = 500;
    private static final long REVIEW_INTERVAL_MILLIS = 10_000;
    private static final long REPORT_AFTER_MILLIS = 15_000;

    /** A peer offers a parcel or a snapshot again within this time, if it still has it. */
    private static final long DECLINED_MILLIS = 5_000;

    /** An honest train may keep some from an authority that has been replaced, and each takes the loop a millisecond. */
    private static final int MOST_BAD_CERTIFICATES = 256;

    private final Environment env;
    private final Trust trust;
    private final Session session;
    private final Consumer<Message> send;
    private final SignedMapSender sender;
    private final SignedMapCoder coder;
    private final ShownMaps shown;
    private final PeersBaseMaps bases;
    private final WriteCheck check;
    private final Sealer sealer;
    private int toldLevel = -1;
    private int badCertificates;
    private boolean isStreamHeld;
    private long nextAskMillis = Long.MIN_VALUE;

    // The first unsigned writes that have yet to arrive, and since when. A stream may begin again many times meanwhile.
    private ClockMap watched = ClockMap.EMPTY;
    private long waitingSinceMillis;

    private boolean hasReportedWait;

    // The unsigned writes of the last block, parcel or snapshot that was declined, and until when they count as
    // waiting.
    private ClockMap declined = ClockMap.EMPTY;
    private long declinedUntilMillis = Long.MIN_VALUE;

    /** Whether an operator has said to take this link's writes without signatures. */
    private boolean isWaived;

    private ClockMap outsideGrant = ClockMap.EMPTY;

    /** @param send takes every message for the peer */
    public SignatureExchange(Trust trust, Session session, Consumer<Message> send, Sealer sealer) {
        env = trust.env();
        this.trust = trust;
        this.session = session;
        this.send = send;
        this.sealer = sealer;
        sender = new SignedMapSender(env, trust, session, send);
        coder = new SignedMapCoder(session.heard().announcement().newest());
        shown = new ShownMaps(env, session, trust.sources());
        var peer = new Holder(new Signer(session.name(), Role.TRAIN), session.certificate());
        ClockMap firstBase = session.isDepot()
                ? session.firstMapSent()
                : session.heard().announcement().newest();
        bases = new PeersBaseMaps(env, firstBase, !session.isDepot());
        check = new WriteCheck(trust, peer, bases);
        trust.add(this);
    }

    @Override
    public boolean on(Message.Tagged message) {
        if (!(message instanceof TrustMessage known)) {
            return false;
        }
        Signatures signatures = env.signatures();
        switch (known) {
            case LevelReached(int level) -> onLevel(level);
            case Certificate(var encoded) -> learn(encoded);
            case Signed(var coded) when signatures != null -> onSigned(coded, signatures);
            case SignatureWanted(var writes) when signatures != null -> sender.onWanted(writes, signatures);
            case Base(var changes) when signatures != null -> bases.add(changes);
            case Signed _, SignatureWanted _, Base _ -> {}
        }
        return true;
    }

    @Override
    public void pump() {
        if (trust.isLevelKnown() && toldLevel < trust.level()) {
            toldLevel = trust.level();
            send.accept(new LevelReached(toldLevel));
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
        ClockMap unsigned = unsigned();
        ask(unsigned);
        if (watched.isEmpty() || env.logged().covers(watched)) {
            watched = unsigned;
            waitingSinceMillis = env.nowMillis();
        }
        if (!hasReportedWait && !unsigned.isEmpty() && env.nowMillis() - waitingSinceMillis >= REPORT_AFTER_MILLIS) {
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
    public Sealer sealer() {
        return sealer;
    }

    @Override
    public boolean mayLog(CheckedBlock block, CausalContext earlier) {
        isStreamHeld = check.oversteps(block)
                || (isChecked() && !check.allowsInStream(block, earlier) && !isLastResort(List.of(block)));
        return !isStreamHeld || passes(unproven(List.of(block)));
    }

    /** A neighbour may know from a receipt that a write is settled, and have no signed map of it yet. */
    @Override
    public Unsettled toKeep(List<Block> blocks, Unsettled marked) {
        if (marked.isAll() || !session.link().isNeighbour() || !trust.mustProveToDepots()) {
            return marked;
        }
        var brought = new TickSet();
        blocks.forEach(block -> brought.add(block.ranges()));
        TickSet kept = brought.minus(env.causalContext(trust.carried().maps().covered()));
        kept.add(marked.writes());
        return new Unsettled(false, kept);
    }

    @Override
    public boolean mayClaim(ClockMap claimed) {
        return !isChecked() || passes(check.unsignedInSnapshot(claimed, shown.counted()));
    }

    /** A train's snapshot cannot be checked, so it is taken only if no linked depot could give one. */
    @Override
    public boolean mayClaimForSpareStore(ClockMap claimed) {
        ClockMap cutoff = env.log().servable().oldest();
        return !isChecked()
                || (trust.sources().stream()
                                .filter(source -> source.isDepot() && !source.hasUnsoundStore())
                                .noneMatch(depot -> depot.heldByPeer().covers(cutoff))
                        && passes(check.unsignedBeyondLog(claimed, shown.counted())));
    }

    /** See {@link WriteCheck#toPark}. */
    public Optional<Parcel> toPark(
            Parcel parcel, List<CheckedBlock> blocks, @Nullable Holder signer, CausalContext known) {
        if (!env.logged().covers(outsideGrant)) {
            // Its writer will reissue it, so it would stay parked here for ever.
            return Optional.empty();
        }
        Optional<Parcel> checked = (isChecked() ? check.toPark(parcel, blocks, signer, known) : Optional.of(parcel))
                .or(() -> Optional.of(parcel).filter(_ -> isLastResort(blocks)))
                .filter(_ -> blocks.stream().noneMatch(check::oversteps));
        if (!session.link().grant().isAll() && blocks.stream().anyMatch(check::oversteps)) {
            outsideGrant = parcel.lastTags().where(last -> Clock.isBound(last.clock(), session.name()));
        }
        passes(checked.isEmpty() ? parcel.lastTags() : ClockMap.EMPTY);
        return checked;
    }

    /** Whether the peer's unsettled writes must come as parcels, because its stream is waiting. */
    public boolean needsParcels() {
        return isStreamHeld && !unsigned().isEmpty();
    }

    @Override
    public void close() {
        trust.remove(this);
    }

    /** A thief must not talk a new disk into trusting it, so a train can only say that the level has risen. */
    public void onLevel(int level) {
        if (level > FeatureLevel.MIXED
                || session.isDepot()
                || (!env.isDepot() && env.settings().peers().isEmpty())) {
            trust.raise(level);
        }
    }

    @Override
    public Session session() {
        return session;
    }

    @Override
    public boolean waiveIfWaiting() {
        boolean wasWaiting = isChecked() && !unsigned().isEmpty();
        isWaived |= wasWaiting;
        return wasWaiting;
    }

    /**
     * Whether these are writes that a depot once had, and for which this replica would take the train's snapshot. That proves no
     * more than they do. An honest train has such blocks from before an upgrade, or a change of authority.
     */
    private boolean isLastResort(List<CheckedBlock> blocks) {
        ClockMap lasts = unproven(blocks);
        return !lasts.isEmpty()
                && check.unsignedInSnapshot(lasts, shown.counted()).isEmpty()
                && !fillHoleBeforeParcel(blocks)
                && session.settlesForSnapshot(env.nowMillis() - ShownMaps.SOURCES_LEAD_MILLIS);
    }

    /** A snapshot's map is judged by its heads, but a parked parcel proves nothing of the writes before it. */
    private boolean fillHoleBeforeParcel(List<CheckedBlock> blocks) {
        var brought = new TickSet();
        blocks.forEach(block -> brought.add(block.block().ranges()));
        return brought
                .within(CausalContext.ofTicks(env.outbox().lastTags()))
                .minus(env.logged())
                .minus(CausalContext.ofTicks(shown.counted().covered()))
                .minus(trust.unsettledWrites())
                .lastTags()
                .heads()
                .stream()
                .anyMatch(last -> !Clock.isBound(last.clock(), session.name()));
    }

    /** Of blocks that are held back. Those that have a depot's seal throughout are waiting for their needs. */
    private static ClockMap unproven(List<CheckedBlock> blocks) {
        List<Tag> claimed = blocks.stream()
                .flatMap(block -> block.claims().stream())
                .map(Claim::last)
                .toList();
        return claimed.isEmpty()
                ? Blocks.lastTags(blocks.stream().map(CheckedBlock::block).toList())
                : ClockMap.of(claimed);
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
        return env.nowMillis() < declinedUntilMillis ? declined : ClockMap.EMPTY;
    }

    private boolean isChecked() {
        return !session.isDepot() && !isWaived && trust.requiresSignatures();
    }

    private void learn(byte[] certificate) {
        if (badCertificates < MOST_BAD_CERTIFICATES && !env.keyring().learn(certificate)) {
            badCertificates++;
        }
    }

    private void pumpForDepot() {
        if (!session.link().hasProvenRole() && trust.level() >= FeatureLevel.SIGNED) {
            session.link().drop("its certificate states no role");
        } else if (!env.isDepot() && !session.link().isScoped() && env.nowMillis() >= nextAskMillis) {
            boolean isFirst = nextAskMillis == Long.MIN_VALUE;
            nextAskMillis = env.nowMillis() + REVIEW_INTERVAL_MILLIS;
            if (isFirst) {
                trust.offerUnprovenAgain(session.heldByPeer());
            }
            // The first maps come unasked. An old map may be the only proof that the depot has lost something.
            ClockMap wanted = isFirst || session.outbound().offersSnapshot()
                    ? ClockMap.EMPTY
                    : trust.carried().review();
            if (!wanted.isEmpty()) {
                send.accept(new SignatureWanted(wanted));
            }
        }
    }

    private void ask(ClockMap unsigned) {
        if (!unsigned.isEmpty() && env.nowMillis() >= nextAskMillis) {
            nextAskMillis = env.nowMillis() + ASK_INTERVAL_MILLIS;
            send.accept(new SignatureWanted(unsigned));
        }
    }

    /** One that does not verify is ignored, since an honest train may keep one from an authority that has been replaced. */
    private void onSigned(byte[] coded, Signatures signatures) {
        SignedMapCoder.Unverified read = coder.read(coded);
        SignedMap map = session.isDepot()
                ? new SignedMap(read.writes(), read.settled(), read.signature())
                : SignedMap.verify(read.writes(), read.settled(), read.signature(), signatures);
        if (map != null && !env.isDepot()) {
            trust.carried().keep(map, session.isDepot());
        }
        if (map != null && !session.isDepot()) {
            shown.add(map);
        }
    }
}
