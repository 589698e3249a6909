package tideline.sync.forkcheck;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.clock.TickSet;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.sync.custody.Confirmations;
import tideline.sync.custody.Copies;
import tideline.sync.custody.UnsettledWrites;
import tideline.sync.custody.UnverifiedClaims;
import tideline.sync.fork.Forks;
import tideline.sync.fork.ParallelDeliveries;
import tideline.sync.fork.RecordProbe;
import tideline.sync.fork.TickSpan;
import tideline.sync.forkcheck.PageDigests.Page;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.link.LinkFeature;
import tideline.sync.link.MessageRoutes;
import tideline.sync.link.Session;
import tideline.sync.wire.Message;
import tideline.sync.wire.Message.CompareWrites;
import tideline.sync.wire.Message.ProbeWrites;
import tideline.sync.wire.Message.WritesCompared;
import tideline.sync.wire.Peer;

/**
 * A map names only tags. So before a peer's map confirms writes that this process has not sent it, this asks whether the
 * peer holds the same writes under those tags. Nearly always it does: a neighbour has carried them, or this replica has
 * restarted. If not, they are a {@linkplain Forks fork}. {@link ForkWitness} is the other end.
 *
 * <p>While all writes prove the same, each question covers twice as many as the last, by {@link PageDigests}. A page that is not
 * the same is asked about again, write by write.
 *
 * <p>A depot is also asked about the {@linkplain Forks#unverified forks that only a caller has shown}. Only hashes can answer that,
 * because the copies may already have removed the originals from the depot's records.
 *
 * <p>When it has nothing else to ask, a depot asks another about the {@link ParallelDeliveries}, likewise by hashes.
 *
 * <pre>
 * Ready   -> Working   some ticks are unchecked, and no fork is open
 * Working -> Asked     the log has given their hashes, or for a peer whose log has moved on, the writes with digests for values
 * Asked   -> Working   the answer has come, and is being verified; or the peer cannot tell by its log
 * Working -> Ready     some are the same, or a fork, or nobody can tell</pre>
 */
public final class ForkCheck implements LinkFeature {
    /** A thief need never answer. */
    private static final long PATIENCE_MILLIS = 60_000;

    /** Of the peer's writes in one answer, decoded. */
    private static final long MOST_COPIED_BYTES = 64 << 20;

    private sealed interface Phase {}

    private record Ready() implements Phase {}

    private record Working() implements Phase {}

    /**
     * @param writes how many, from the start of the span
     * @param isProbe whether the peer is to go by their records
     */
    private record Asked(TickSpan span, int writes, boolean isProbe) implements Phase {
        TickSpan ticks() {
            return new TickSpan(span.clock(), span.afterTick(), span.afterTick() + writes);
        }
    }

    private record Verifying(Asked asked) implements Phase {}

    private record AskedPages(PageDigests question) implements Phase {}

    private record AskedAboutOthers(int writes) implements Phase {}

    private record Closed() implements Phase {}

    private final Environment env;
    private final Session session;
    private final Peer peer;
    private final Confirmations confirmations;
    private final UnsettledWrites unsettled;
    private final UnverifiedClaims claims;
    private final Forks forks;
    private Phase phase = new Ready();

    /** On this link. */
    private ClockMap compared = ClockMap.EMPTY;

    /** The last of those, if the peer could not tell. They belong to the fork if the writes that follow them do. */
    private @Nullable TickSpan untold;

    /** Another writer's ticks, while this link has the turn to compare them. */
    private @Nullable TickSpan others;

    /** How many pages the next question may cover. */
    private int mostPages = 1;

    /** Whether the peer has confirmed no page of a question, as one of an earlier release never does. */
    private boolean isPagingFruitless;

    private long askedMillis;

    public ForkCheck(
            Environment env,
            Session session,
            Confirmations confirmations,
            UnsettledWrites unsettled,
            Forks forks,
            UnverifiedClaims claims) {
        this.env = env;
        this.session = session;
        peer = session.link();
        this.confirmations = confirmations;
        this.unsettled = unsettled;
        this.forks = forks;
        this.claims = claims;
    }

    @Override
    public void register(MessageRoutes routes) {
        routes.add(WritesCompared.class, this::on);
    }

    /** Its messages are not held back for room. */
    @Override
    public void onWritable() {}

    @Override
    public void start(Copies atPeer) {
        confirmations.checkFirst(atPeer);
        if (isBetweenDepots()) {
            forks.parallel()
                    .add(peer.name(), unsettled.overdue().within(env.logged()).within(atPeer.writes()));
        }
    }

    @Override
    public void pump() {
        if ((phase instanceof Asked || phase instanceof Verifying || phase instanceof AskedPages)
                && env.nowMillis() - askedMillis >= PATIENCE_MILLIS) {
            peer.drop("it does not say which writes it holds");
        } else if (phase instanceof Ready && claims.hasUnchecked(peer) && forks.open() == null) {
            confirmations.uncheckedAt(peer).stream()
                    .map(this::uncomparedPartOf)
                    .filter(span -> !span.isEmpty())
                    .findFirst()
                    .ifPresentOrElse(this::compareInTurn, this::noteChecked);
        } else if (phase instanceof Ready && forks.open() == null && forks.hasUnverified() && isPeerTrusted()) {
            forks.unverified().stream()
                    .filter(span -> session.heldByPeer().covers(span.clock(), span.lastTick()))
                    .findFirst()
                    .ifPresent(this::verify);
        } else if (phase instanceof Ready
                && forks.open() == null
                && forks.parallel().isDueWith(peer.name())
                && isBetweenDepots()) {
            compareOthers(forks.parallel().take(peer.name()));
        }
    }

    private void on(WritesCompared answer) {
        if (phase instanceof AskedPages(var question)
                && answer.same() <= question.pages().size()) {
            take(question, answer.same());
            return;
        }
        if (phase instanceof AskedAboutOthers(int writes) && answer.same() + answer.different() <= writes) {
            withCopies(answer, copies -> takeOthers(answer, copies));
            return;
        }
        boolean isVerifying = phase instanceof Verifying;
        if (!((phase instanceof Verifying(var question) ? question : phase) instanceof Asked asked)
                || answer.same() + answer.different() > asked.writes()) {
            throw new MalformedException("a comparison that nobody asked for");
        }
        withCopies(answer, copies -> {
            if (isVerifying) {
                takeVerdict(asked.span(), answer.same(), answer.different(), copies);
            } else if (answer.same() + answer.different() > 0) {
                take(asked, answer, copies);
            } else if (asked.isProbe()) {
                untold = withUntold(asked.ticks());
                judgeUnseen(asked.ticks());
            } else {
                probe(asked.span());
            }
        });
    }

    @Override
    public void close() {
        phase = new Closed();
        claims.forgetUnchecked(peer);
        forks.turns().end(peer);
        if (others != null) {
            endTurn(others.afterTick());
        }
    }

    private void withCopies(WritesCompared answer, Consumer<List<Block>> then) {
        long writesHere = env.countWrites(env.newest());
        work(() -> verified(answer, writesHere), copies -> {
            if (copies.size() < answer.copies().size()) {
                peer.drop("it broke the protocol: bad copies of its writes");
            } else {
                then.accept(copies);
            }
        });
    }

    private boolean isBetweenDepots() {
        return peer.kind().isBetweenDepots() && isPeerTrusted();
    }

    private void compareOthers(TickSpan span) {
        others = span;
        phase = new Working();
        env.offloadOptional(
                Lane.BULK, "comparing a peer's writes", () -> ForkWitness.hashesOfFirst(span, env), read -> {
                    List<Long> hashes = read.orElse(List.of());
                    if (phase instanceof Working && hashes.isEmpty()) {
                        endTurn(span.lastTick());
                        carryOn();
                    } else if (phase instanceof Working) {
                        ask(
                                new AskedAboutOthers(hashes.size()),
                                new CompareWrites(span.clock(), span.afterTick(), hashes));
                    }
                });
    }

    private void takeOthers(WritesCompared answer, List<Block> copies) {
        TickSpan span = Objects.requireNonNull(others);
        long agreedTick = span.afterTick() + answer.same();
        var differing = new TickSpan(span.clock(), agreedTick, agreedTick + answer.different());
        if (!differing.isEmpty() && forks.open() == null) {
            forks.found(new Forks.Fork(differing, copies, false, false));
            endTurn(differing.lastTick());
        } else {
            endTurn(answer.same() + answer.different() == 0 ? span.lastTick() : agreedTick);
        }
        carryOn();
    }

    private void endTurn(long doneTick) {
        forks.parallel().putBack(peer.name(), Objects.requireNonNull(others).after(doneTick));
        others = null;
    }

    private TickSpan uncomparedPartOf(TickSpan span) {
        long doneTick = Math.max(compared.headTick(span.clock()), forks.reissuedTick(span.clock()));
        return span.after(Math.max(span.afterTick(), doneTick));
    }

    private void noteChecked() {
        confirmations.noteChecked(peer);
        forks.turns().end(peer);
    }

    private void compareInTurn(TickSpan span) {
        if (!forks.turns().take(peer)) {
            return;
        }
        work(() -> ForkWitness.hashesOfFirst(span, env), hashes -> {
            if (hashes.isEmpty()) {
                judgeUnseen(span);
            } else if (mostPages > 1 && span.afterTick() + hashes.size() < span.lastTick()) {
                addPages(span, List.of(Page.of(hashes)));
            } else {
                ask(new Asked(span, hashes.size(), false), new CompareWrites(span.clock(), span.afterTick(), hashes));
            }
        });
    }

    private void verify(TickSpan span) {
        work(() -> ForkWitness.hashesOfFirst(span, env), hashes -> {
            if (hashes.isEmpty()) {
                takeVerdict(span, 0, 0, List.of());
            } else {
                ask(
                        new Verifying(new Asked(span, hashes.size(), false)),
                        new CompareWrites(span.clock(), span.afterTick(), hashes));
            }
        });
    }

    /** If either log has moved on, the caller cannot be proved wrong, and only a new store is sure to have the first set. */
    private void takeVerdict(TickSpan span, int same, int different, List<Block> theirs) {
        // Another depot may have answered first.
        if (forks.open() == null && forks.unverified().contains(span)) {
            long agreedTick = span.afterTick() + same;
            if (same > 0) {
                forks.noteVerified(new Tag(span.clock(), agreedTick));
            }
            if (different > 0) {
                forks.found(new Forks.Fork(
                        new TickSpan(span.clock(), agreedTick, agreedTick + different), theirs, false, true));
            } else if (same == 0) {
                forks.found(new Forks.Fork(span, List.of(), true, true));
            }
        }
        carryOn();
    }

    private void addPages(TickSpan span, List<Page> pages) {
        var question = new PageDigests(span.clock(), span.afterTick(), pages);
        TickSpan rest = span.after(question.lastTickOf(pages.size()));
        boolean isFull = rest.isEmpty() || pages.size() == mostPages;
        work(() -> isFull ? List.<Long>of() : ForkWitness.hashesOfFirst(rest, env), hashes -> {
            if (hashes.isEmpty()) {
                ask(new AskedPages(question), question.toMessage());
            } else {
                addPages(
                        span,
                        Stream.concat(pages.stream(), Stream.of(Page.of(hashes)))
                                .toList());
            }
        });
    }

    private void probe(TickSpan span) {
        work(
                () -> Optional.ofNullable(RecordProbe.questionAbout(span, env)),
                question -> question.ifPresentOrElse(
                        block -> ask(new Asked(span, block.writeCount(), true), new ProbeWrites(block.bytes())),
                        () -> judgeUnseen(span)));
    }

    private void ask(Phase asked, Message question) {
        phase = asked;
        askedMillis = env.nowMillis();
        peer.send(question);
    }

    private void take(PageDigests question, int samePages) {
        if (samePages > 0) {
            noteSame(new Tag(question.clock(), question.lastTickOf(samePages)));
        }
        if (samePages < question.pages().size()) {
            mostPages = 1;
            isPagingFruitless = samePages == 0;
        }
        carryOn();
    }

    private void noteSame(Tag last) {
        compared = compared.union(ClockMap.of(List.of(last)));
        confirmations.noteSame(peer, last);
        mostPages = isPagingFruitless ? 1 : Math.min(2 * mostPages, PageDigests.MOST_PAGES);
    }

    private void take(Asked asked, WritesCompared answer, List<Block> copies) {
        TickSpan span = asked.span();
        long agreedTick = span.afterTick() + answer.same();
        if (answer.same() > 0) {
            noteSame(new Tag(span.clock(), agreedTick));
        }
        var differing = new TickSpan(span.clock(), agreedTick, agreedTick + answer.different());
        if (differing.isEmpty()) {
            carryOn();
        } else if (asked.isProbe()) {
            TickSpan forked = withUntold(differing);
            report(forked, copies, true, isNewStoreEnough(forked));
        } else {
            report(withUntold(differing), copies, !withUntold(differing).equals(differing), false);
        }
    }

    private TickSpan withUntold(TickSpan span) {
        return untold != null && untold.clock() == span.clock() && untold.lastTick() == span.afterTick()
                ? span.after(Math.max(untold.afterTick(), Math.min(span.afterTick(), forks.reissuedTick(span.clock()))))
                : span;
    }

    /**
     * A copy undoes an absent train's delete of its original. So the first set is copied from a peer's records only if other
     * replicas may hold the second, or if no depot can give this one a new store.
     */
    private boolean isNewStoreEnough(TickSpan forked) {
        if (!isPeerTrusted()) {
            return env.isDepot()
                    ? !unsettled.isOnlyDepot()
                    : !env.settings().peers().isEmpty();
        }
        // After a restart every tick counts as sent. A neighbour that differs is less harm than a delete undone
        // everywhere.
        boolean mayHaveSpread = (env.isDepot() || env.settings().hasNeighbours())
                && env.runningClock().isOfThisBoot(forked.clock())
                && confirmations.lastSentTick(forked.clock()) > forked.afterTick();
        return !mayHaveSpread;
    }

    /** A caller may be a thief, unless its certificate proves it a depot. Without TLS, anybody is believed to be what it says. */
    private boolean isPeerTrusted() {
        return !peer.isCaller() || peer.kind().isBetweenDepots();
    }

    /**
     * The peer has no trace of any write under these tags. If this process made ticks that it never sent, they are a fork, though
     * a copy may bring back a deleted value. Any others look just like those of a disk that was rolled back.
     */
    private void judgeUnseen(TickSpan span) {
        env.reviewRunningClock();
        TickSpan unsent = span.after(Math.max(span.afterTick(), confirmations.lastSentTick(span.clock())));
        if (env.runningClock().isOfThisBoot(span.clock()) && !unsent.isEmpty()) {
            report(unsent, List.of(), true, false);
        } else {
            compared = compared.union(ClockMap.of(List.of(new Tag(span.clock(), span.lastTick()))));
            carryOn();
        }
    }

    private void report(TickSpan differing, List<Block> theirs, boolean lacksTheirs, boolean awaitsNewStore) {
        // If another link has come first, these ticks are looked at again once its fork is reissued.
        if (forks.open() == null && differing.afterTick() >= forks.reissuedTick(differing.clock())) {
            // Changes to users are not copied on a caller's word, so a depot must be asked for them.
            boolean leavesOutUsers = !isPeerTrusted()
                    && theirs.stream()
                            .anyMatch(block -> !block.lastUserChanges().isEmpty());
            forks.found(new Forks.Fork(
                    differing, theirs, lacksTheirs || leavesOutUsers, isPeerTrusted(), new TickSet(), awaitsNewStore));
        }
        carryOn();
    }

    private void carryOn() {
        phase = new Ready();
        env.changed();
    }

    private <T> void work(Supplier<T> work, Consumer<T> then) {
        phase = new Working();
        env.loop().offload(Lane.LIVE, work, result -> {
            if (!(phase instanceof Closed)) {
                then.accept(result);
            }
        });
    }

    /** None, if any is bad. */
    private static List<Block> verified(WritesCompared answer, long writesHere) {
        try {
            List<Block> blocks =
                    answer.copies().stream().map(Block::parseFromPeer).toList();
            MalformedException.unless(
                    Blocks.writeCount(blocks) <= answer.different()
                            && blocks.stream().mapToLong(Block::rawBytes).sum() <= MOST_COPIED_BYTES,
                    "too many copies");
            for (Block block : blocks) {
                block.verify();
                block.requireReachableStamps(() -> writesHere);
            }
            return blocks;
        } catch (MalformedException _) {
            return List.of();
        }
    }
}
