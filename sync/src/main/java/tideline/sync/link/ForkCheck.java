package tideline.sync.link;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.clock.TickSet;
import tideline.record.block.Block;
import tideline.sync.commit.Confirmations;
import tideline.sync.commit.Disputes;
import tideline.sync.commit.DoubtfulWrites;
import tideline.sync.commit.ForkCopies;
import tideline.sync.commit.ForkEvidence;
import tideline.sync.commit.Forks;
import tideline.sync.commit.RecordProbe;
import tideline.sync.commit.SetEnds;
import tideline.sync.commit.SharedHashes;
import tideline.sync.commit.TickSpan;
import tideline.sync.host.Environment;
import tideline.sync.host.FeatureLevel;
import tideline.sync.host.Lane;
import tideline.sync.model.Role;
import tideline.sync.wire.ForkMessage;
import tideline.sync.wire.ForkMessage.Finding;
import tideline.sync.wire.ForkMessage.Findings;
import tideline.sync.wire.Message;
import tideline.sync.wire.Message.CompareWrites;
import tideline.sync.wire.Message.ProbeWrites;
import tideline.sync.wire.Message.WritesCompared;
import tideline.sync.wire.Peer;
import tideline.sync.wire.WriteFingerprint;

/**
 * A map names only tags. So before a peer's map confirms writes that this process has not sent it, this asks whether the
 * peer holds the same writes under those tags. Nearly always it does: a neighbour has carried them, or this replica has
 * restarted. If not, they are a {@linkplain Forks fork}. It does the same for any writer's clock that is in
 * {@linkplain Disputes dispute}. {@link ForkWitness} is the other end.
 *
 * <pre>
 * Ready   -> Working   some ticks are unchecked, and no fork is open
 * Working -> Asked     the log has given their hashes, or for a peer whose log has moved on, the writes without their values
 * Asked   -> Working   the answer has come, and is being verified; or the peer cannot tell by its log
 * Working -> Answered  it is sound
 * Answered -> Ready    the peer's fingerprints have been compared too. Some are the same, or a fork, or nobody can tell.</pre>
 */
final class ForkCheck {
    /** A thief need never answer. */
    private static final long PATIENCE_MILLIS = 60_000;

    /** A disputed clock is compared from this far before the disputed tick, unless it differs there already. */
    private static final long FIRST_LOOK_TICKS = 64;

    private sealed interface Phase {}

    private record Ready() implements Phase {}

    private record Working() implements Phase {}

    /** @param writes how many, from the start of the span */
    private record Asked(TickSpan span, int writes, boolean isProbe, long atMillis) implements Phase {}

    private record Answered(Asked asked, WritesCompared answer, List<Block> copies) implements Phase {}

    private record Closed() implements Phase {}

    private final Environment env;
    private final Peer peer;
    private final Confirmations confirmations;
    private final Forks forks;
    private Phase phase = new Ready();

    /** On this link. */
    private ClockMap compared = ClockMap.EMPTY;

    /** For the question that is being answered. A peer of the previous release gives none. */
    private List<Finding> findings = List.of();

    private @Nullable ProbedWrites probed;

    /** Null while this replica's own unconfirmed writes are being compared, or nothing is. */
    private @Nullable TickSpan suspect;

    ForkCheck(Environment env, Peer peer, Confirmations confirmations) {
        this.env = env;
        this.peer = peer;
        this.confirmations = confirmations;
        forks = confirmations.forks();
    }

    void pump() {
        if (phase instanceof Asked asked && env.nowMillis() - asked.atMillis() >= PATIENCE_MILLIS) {
            peer.drop("it does not say which writes it holds");
        } else if (forks.open() == null && forks.disputes().contestWith(peer) == null) {
            if (phase instanceof Answered answered
                    && !forks.disputes().examining().contains(peer)) {
                take(answered.asked(), answered.answer(), answered.copies());
            } else if (phase instanceof Ready) {
                compareNext();
            }
        }
    }

    private void compareNext() {
        if (suspect instanceof TickSpan span) {
            if (uncomparedPartOf(span).isEmpty() || !forks.disputes().isSuspected(peer, span.clock())) {
                forks.disputes().dismiss(peer, span.clock());
                suspect = null;
                forgetCompared(span.clock());
            } else {
                compare(uncomparedPartOf(span));
            }
        } else if (confirmations.hasUnchecked(peer)) {
            confirmations.uncheckedAt(peer).stream()
                    .map(this::uncomparedPartOf)
                    .filter(span -> !span.isEmpty())
                    .findFirst()
                    .ifPresentOrElse(this::compare, this::noteChecked);
        } else {
            forks.disputes().nextWith(peer).map(Disputes.Suspicion::tag).ifPresent(tag -> {
                suspect = new TickSpan(
                        tag.clock(),
                        Math.max(0, tag.tick() - FIRST_LOOK_TICKS),
                        env.logged().tickOf(tag.clock()));
                forgetCompared(tag.clock());
                compareNext();
            });
        }
    }

    private void forgetCompared(long clock) {
        compared = compared.where(last -> last.clock() != clock);
        probed = null;
    }

    void on(WritesCompared answer) {
        if (!(phase instanceof Asked asked) || answer.same() + answer.different() > asked.writes()) {
            throw new MalformedException("a comparison that nobody asked for");
        }
        long writesHere = env.countWrites(env.newest());
        work(() -> ForkCopies.fromPeer(answer.copies(), answer.different(), writesHere), copies -> {
            if (copies.size() < answer.copies().size()) {
                peer.drop("it broke the protocol: bad copies of its writes");
            } else {
                phase = new Answered(asked, answer, copies);
                pump();
            }
        });
    }

    void on(Findings message) {
        MalformedException.unless(
                phase instanceof Asked asked && message.findings().size() <= asked.writes(),
                "findings that nobody asked for");
        findings = message.findings();
    }

    void close() {
        phase = new Closed();
        confirmations.forgetUnchecked(peer);
    }

    private TickSpan uncomparedPartOf(TickSpan span) {
        long doneTick = Math.max(compared.headTick(span.clock()), forks.reissuedTick(span.clock()));
        return span.after(Math.max(span.afterTick(), doneTick));
    }

    private void noteChecked() {
        confirmations.noteChecked(peer);
        if (env.isDepot() && !confirmations.areInDoubt()) {
            forks.disputes().ownHashes().clear();
        }
    }

    private void compare(TickSpan span) {
        boolean isShared = suspect == null && env.isDepot() && peer.role() == Role.DEPOT;
        SharedHashes shared = forks.disputes().ownHashes();
        Function<TickSpan, List<Long>> read = first -> ForkWitness.hashesOfFirst(first, env);
        work(() -> isShared ? shared.ofFirst(span, read) : read.apply(span), hashes -> {
            if (hashes.isEmpty() && suspect != null) {
                work(() -> span.fromNextReadable(env), rest -> {
                    noteCompared(rest.clock(), rest.afterTick());
                    carryOn();
                });
            } else if (hashes.isEmpty()) {
                judgeUnseen(span);
            } else {
                ask(span, hashes.size(), new CompareWrites(span.clock(), span.afterTick(), hashes));
            }
        });
    }

    private void probe(TickSpan span) {
        work(
                () -> Optional.ofNullable(RecordProbe.questionAbout(span, env)),
                question -> question.ifPresentOrElse(
                        block -> ask(span, block.writeCount(), new ProbeWrites(block.bytes())),
                        () -> judgeUnseen(span)));
    }

    private void ask(TickSpan span, int writes, Message question) {
        phase = new Asked(span, writes, question instanceof ProbeWrites, env.nowMillis());
        findings = List.of();
        peer.send(question);
    }

    private void take(Asked asked, WritesCompared answer, List<Block> copies) {
        TickSpan span = asked.span();
        if (suspect != null && !forks.disputes().isSuspected(peer, span.clock())) {
            carryOn();
            return;
        }
        if (span.equals(suspect)
                && span.afterTick() > 0
                && (asked.isProbe() ? mayDifferEarlier() : answer.same() == 0 && answer.different() > 0)) {
            suspect = span.after(0);
            carryOn();
            return;
        }
        if (asked.isProbe() && !findings.isEmpty()) {
            takeFindings(span, asked.writes());
            return;
        }
        long agreedTick = span.afterTick() + answer.same();
        noteSame(span, agreedTick);
        TickSpan rest = span.after(agreedTick);
        TickSpan differing = rest.through(agreedTick + answer.different());
        if (!findings.isEmpty() && !differing.isEmpty()) {
            // The logs agree again, so one has changed sets. Each end takes it to be its own, since a wrong guess loses
            // nothing.
            new SetEnds(env).lowerTo(new Tag(span.clock(), differing.lastTick()));
        }
        if (answer.different() == 0 && answer.same() > 0) {
            carryOn();
        } else if (asked.isProbe() && answer.different() == 0) {
            judgeUnseen(span);
        } else if (asked.isProbe()) {
            reportUnseen(rest, new TickSet(), true);
        } else if (answer.different() == 0
                || forks.evidence().about(span.clock()).isRepaired()) {
            // Logs differ for good, so only the records can say what is left to do after a repair.
            probe(suspect == null ? rest : rest.through(new SetEnds(env).endTick(rest.through(agreedTick + 1))));
        } else if (mayDictate()) {
            forks.found(forks.forkAt(differing, new TickSet(), null, !peer.isCaller())
                    .withTheirs(copies));
            moveOn(differing);
        } else {
            reportUnseen(differing, new TickSet(), false);
        }
    }

    /** Not if the peer has one of the writes before any that it lacks, or has replaced them all. */
    private boolean mayDifferEarlier() {
        return findings.stream().takeWhile(each -> each != Finding.LACKED).noneMatch(Finding.PRESENT::equals)
                && !findings.stream().allMatch(Finding.SUPERSEDED::equals);
    }

    /** The copies would go out under this replica's name, and where writes are signed no train may choose those. */
    private boolean mayDictate() {
        return peer.role() == Role.DEPOT || env.signatures() == null || FeatureLevel.reached(env) < FeatureLevel.SIGNED;
    }

    private void takeFindings(TickSpan span, int asked) {
        ForkEvidence.Case evidence = forks.evidence().about(span.clock());
        ProbedWrites writes = probedBefore(span);
        writes.add(findings, evidence);
        probed = writes;
        boolean isOver = writes.lastTick() == span.lastTick() || findings.size() < asked;
        noteSame(span, writes.presentTick());
        if (writes.hasCopied() && suspect == null && !forks.hasCopied(span.clock())) {
            // Whoever copied them may not have got as far as the other set.
            forks.suspect(new Tag(span.clock(), writes.lastTick()), false);
        }
        if (writes.isForked()) {
            reportUnseen(
                    span.after(writes.presentTick()),
                    evidence.isRepaired() ? writes.superseded() : new TickSet(),
                    true);
        } else if (isOver && writes.hasUnknown()) {
            judgeUnseen(span.after(writes.lastTick()).through(writes.lastTick()));
        } else {
            noteCompared(span.clock(), writes.lastTick());
            carryOn();
        }
    }

    private ProbedWrites probedBefore(TickSpan span) {
        return probed != null && probed.isContinuedBy(span) ? probed : new ProbedWrites(span);
    }

    private void noteSame(TickSpan span, long tick) {
        if (tick > span.afterTick()) {
            noteCompared(span.clock(), tick);
            if (suspect == null) {
                confirmations.noteSame(peer, new Tag(span.clock(), tick));
            }
        }
    }

    private void noteCompared(long clock, long tick) {
        compared = compared.union(ClockMap.of(List.of(new Tag(clock, tick))));
    }

    /**
     * The peer has reclaimed all trace of its writes. Unless some evidence says otherwise, only an acknowledgement was lost.
     * If some does, the writes are copied, though on a disk that was merely rolled back a copy may bring back a deleted value.
     */
    private void judgeUnseen(TickSpan rest) {
        if (suspect != null && !probedBefore(rest).hasUnknown()) {
            // The peer holds no more of this clock.
            moveOn(rest);
            return;
        }

        ForkEvidence.Case evidence = forks.evidence().about(rest.clock());
        ProbedWrites writes = probedBefore(rest);
        TickSpan span = rest.after(writes.presentTick());
        env.reviewRunningClock();
        if (evidence.isProven() && span.contains(evidence.differsFromTick())) {
            reportUnseen(span, new TickSet(), true);
        } else if ((suspect == null || forks.known().headTick(span.clock()) > 0) && writes.areDoubted(span, evidence)) {
            // No rollback of a disk leaves its process running.
            boolean isProven = env.runningClock().isOfThisRun(span.clock());
            reportUnseen(
                    span.after(Math.max(span.afterTick(), evidence.doubtedAfterTick())), writes.superseded(), isProven);
        } else if (writes.hasUnknown() && evidence.sameThroughTick() < span.lastTick()) {
            if (writes.isBeyondReclaiming()) {
                forks.noteTraceless(span.through(writes.lastTick()), peer);
            }
            keepAsDoubtful(span.after(Math.max(span.afterTick(), evidence.sameThroughTick())), writes.superseded());
        } else {
            moveOn(span);
        }
    }

    private void keepAsDoubtful(TickSpan span, TickSet superseded) {
        phase = new Working();
        env.runRetryable(Lane.LIVE, "keeping doubtful writes", () -> DoubtfulWrites.keep(span, superseded, env), _ -> {
            if (!(phase instanceof Closed)) {
                moveOn(span);
            }
        });
    }

    private void reportUnseen(TickSpan differing, TickSet spared, boolean isProven) {
        if (peer.role() == Role.TRAIN) {
            // It may have the only copy of the other set, and must save that itself.
            var first = WriteFingerprint.blank(new Tag(differing.clock(), differing.afterTick() + 1));
            forks.tell(peer, new ForkMessage.Fingerprints(ForkMessage.Word.DISPUTED, List.of(first), false));
        }
        forks.contest(forks.forkAt(differing, spared, peer.name(), isProven && !peer.isCaller()), peer);
        moveOn(differing);
    }

    private void moveOn(TickSpan done) {
        probed = null;
        noteCompared(done.clock(), done.lastTick());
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
}
