package tideline.sync.link;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.MalformedException;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.sync.commit.Confirmations;
import tideline.sync.commit.TagDisputes;
import tideline.sync.commit.TickSpan;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.wire.Message.CompareWrites;
import tideline.sync.wire.Message.ProbeWrites;
import tideline.sync.wire.Message.WritesCompared;
import tideline.sync.wire.Peer;

/**
 * A map names only tags. So before a peer's map confirms writes that it has never acknowledged, this asks whether it holds
 * the same writes under those tags. Nearly always it does: an acknowledgement was lost, or this disk is old.
 * {@link TagWitness} is the other end.
 */
final class TagCheck {
    /** A thief need never answer. */
    private static final long PATIENCE_MILLIS = 60_000;

    /** Of the peer's writes, decoded. The rest can be had only with a new store. */
    private static final long MOST_COPIED_BYTES = 32 << 20;

    private sealed interface Phase {}

    private record Ready() implements Phase {}

    /** A lane is reading the log, or verifying an answer. */
    private record Working() implements Phase {}

    private record Asked(int writes, boolean isProbe, long atMillis) implements Phase {}

    /** The peer's writes cannot be seen, and what that means may depend on who is revoked. */
    private record Unseen(long atMillis) implements Phase {}

    private record Closed() implements Phase {}

    /** What has been gathered since the first write that differed. */
    private record Difference(long agreedTick, List<Block> theirs) {}

    private final Environment env;
    private final Peer peer;
    private final Confirmations confirmations;
    private final TagDisputes disputes;
    private final Supplier<ClockMap> peersMap;
    private final Supplier<CausalContext> held;
    private final BooleanSupplier knowsRevocations;
    private final Queue<TickSpan> spans = new ArrayDeque<>();
    private Phase phase = new Ready();
    private ClockMap checking = ClockMap.EMPTY;

    /** Those of the spans that need no dispute from here if the peer cannot show its writes. */
    private List<TickSpan> overtaken = List.of();

    /** Likewise those that damage has taken from the log, which are disputed only if they are shown to differ. */
    private List<TickSpan> stranded = List.of();

    /** Whether this replica's writes in the span have their copies, and only the peer's are sought. */
    private boolean isSearch;

    private @Nullable TickSpan left;
    private @Nullable Difference difference;

    TagCheck(
            Environment env,
            Peer peer,
            Confirmations confirmations,
            Supplier<ClockMap> peersMap,
            Supplier<CausalContext> held,
            BooleanSupplier knowsRevocations) {
        this.env = env;
        this.peer = peer;
        this.confirmations = confirmations;
        this.disputes = confirmations.disputes();
        this.peersMap = peersMap;
        this.held = held;
        this.knowsRevocations = knowsRevocations;
    }

    void pump() {
        switch (phase) {
            case Ready _ -> takeNext();
            case Asked(int _, boolean _, long atMillis)
            when env.nowMillis() - atMillis >= PATIENCE_MILLIS -> {
                giveUp();
                peer.drop("it does not say which writes it holds");
            }
            case Unseen(long atMillis)
            when knowsRevocations.getAsBoolean() || env.nowMillis() - atMillis >= PATIENCE_MILLIS -> giveUp();
            case Asked _, Unseen _, Working _, Closed _ -> {}
        }
    }

    void on(WritesCompared answer) {
        if (!(phase instanceof Asked asked) || answer.same() + answer.different() > asked.writes()) {
            throw new MalformedException("a comparison that nobody asked for");
        }
        phase = new Working();
        long writesHere = env.countWrites(env.newest());
        env.loop().offload(Lane.LIVE, () -> verified(answer, writesHere), copies -> {
            if (phase instanceof Closed) {
                return;
            }
            if (copies.size() < answer.copies().size()) {
                peer.drop("it broke the protocol: bad copies of its writes");
            } else {
                take(answer, copies, asked.isProbe());
            }
        });
    }

    /** What has been proved stands, and the rest is asked again on the next link. */
    void close() {
        if (left != null && difference != null) {
            TickSpan compared = compared(difference);
            if (!peer.isCaller()) {
                disputes.onDifferent(compared, difference.theirs(), isSearch);
            } else if (!isSearch) {
                // A caller's link may have ended because it was revoked. If not, its writes are sought on the next.
                long lastTick = isOvertaken(span()) ? compared.afterTick() : compared.lastTick();
                disputes.onDifferent(new TickSpan(compared.clock(), compared.afterTick(), lastTick), List.of(), false);
            }
        }
        phase = new Closed();
        confirmations.forgetUnchecked(peer);
    }

    private void takeNext() {
        if (checking.isEmpty()) {
            checking = confirmations.unchecked(peer);
            List<TickSpan> all = checking.isEmpty() ? List.of() : confirmations.unconfirmedAmong(checking);
            overtaken = confirmations.takeOvertakenAt(peer);
            spans.addAll(overtaken);
            stranded = (checking.isEmpty() ? List.<TickSpan>of() : confirmations.strandedAmong(checking))
                    .stream()
                            .map(disputes::unsettledPartOf)
                            .filter(span -> !span.isEmpty())
                            .toList();
            spans.addAll(stranded);
            // If all were handed out, it is the oldest clock that others knew before, and can have gone on with.
            boolean isRoutine = !all.isEmpty() && confirmations.handedOut().covers(checking);
            all.stream()
                    .map(disputes::unsettledPartOf)
                    .filter(span -> !span.isEmpty())
                    .limit(isRoutine ? 1 : all.size())
                    .forEach(spans::add);
        }
        left = spans.poll();
        isSearch = left == null && checking.isEmpty();
        if (isSearch && disputes.soughtAt(peer, held) instanceof TickSpan sought) {
            left = sought;
            overtaken = List.of(sought);
        }
        if (left != null) {
            ask(left);
        } else if (!checking.isEmpty()) {
            confirmations.noteChecked(peer, checking);
            checking = ClockMap.EMPTY;
        }
    }

    private void ask(TickSpan span) {
        phase = new Working();
        boolean isStranded = isAmong(stranded, span);
        Lane lane = isStranded ? Lane.UPKEEP : Lane.LIVE;
        env.loop().offload(lane, () -> TagWitness.hashesOfFirst(span, isStranded, env), hashes -> {
            if (phase instanceof Closed) {
                return;
            }
            if (hashes.isEmpty()) {
                onUnseen(span);
            } else {
                phase = new Asked(hashes.size(), false, env.nowMillis());
                peer.send(new CompareWrites(span.clock(), span.afterTick(), hashes));
            }
        });
    }

    private void probe(TickSpan span) {
        phase = new Working();
        env.loop().offload(Lane.LIVE, () -> Optional.ofNullable(RecordProbe.questionAbout(span, env)), question -> {
            if (phase instanceof Closed) {
                return;
            }
            if (question.orElse(null) instanceof Block block) {
                phase = new Asked(block.writeCount(), true, env.nowMillis());
                peer.send(new ProbeWrites(block.bytes()));
            } else {
                onUnseen(span);
            }
        });
    }

    private void take(WritesCompared answer, List<Block> copies, boolean isProbe) {
        TickSpan span = span();
        boolean isRoutine = confirmations.handedOut().covers(checking);
        if (answer.same() + answer.different() == 0) {
            if (isProbe || isRoutine || difference != null || isOvertaken(span) || isAmong(stranded, span)) {
                onUnseen(span);
            } else {
                probe(span);
            }
            return;
        }
        if (difference == null && answer.same() > 0) {
            confirmations.noteSame(peer, new Tag(span.clock(), span.afterTick() + answer.same()));
        }
        if (difference == null && answer.different() > 0) {
            difference = new Difference(span.afterTick() + answer.same(), new ArrayList<>());
        }
        left = span.after(span.afterTick() + answer.same() + answer.different());
        if (difference == null && isOvertaken(span)) {
            disputes.noteStillSought(peer, span());
        }
        if (difference == null) {
            // Writes that were handed out can differ only from about the last that was confirmed.
            goOnUnless(isRoutine && !isOvertaken(span));
        } else {
            difference.theirs().addAll(copies);
            boolean isIncomplete = isProbe || (!left.isEmpty() && rawBytesOf(difference.theirs()) >= MOST_COPIED_BYTES);
            if (isIncomplete) {
                noteTheirsMissing();
            }
            goOnUnless(isIncomplete);
        }
    }

    private void goOnUnless(boolean isEnough) {
        if (isEnough || span().isEmpty()) {
            endSpan();
        } else {
            ask(span());
        }
    }

    private boolean isOvertaken(TickSpan span) {
        return isAmong(overtaken, span);
    }

    private static boolean isAmong(List<TickSpan> spans, TickSpan end) {
        return spans.stream().anyMatch(each -> each.after(end.afterTick()).equals(end));
    }

    private void onUnseen(TickSpan span) {
        if (difference == null && (isOvertaken(span) || isAmong(stranded, span))) {
            endSpan();
            return;
        }
        phase = new Unseen(env.nowMillis());
        if (difference != null || !disputes.dependsOnRevocations(span.clock(), held.get())) {
            giveUp();
        } else {
            pump();
        }
    }

    private void giveUp() {
        // After a revocation the likely cause is a forged snapshot, behind whose tags there are no writes.
        if (difference != null
                || (!isSearch
                        && disputes.onUnseen(span(), peersMap.get(), held.get())
                        && !confirmations.handedOut().isAnyRevokedSinceContact())) {
            noteTheirsMissing();
        }
        endSpan();
    }

    /** A thief's word must not cost a store. */
    private void noteTheirsMissing() {
        if (!peer.isCaller()) {
            disputes.noteTheirsMissing();
        }
    }

    private void endSpan() {
        boolean isAnswered =
                difference == null || disputes.onDifferent(compared(difference), difference.theirs(), isSearch);
        if (isAnswered && isOvertaken(span())) {
            disputes.noteStillSought(peer, span().after(span().lastTick()));
        }
        difference = null;
        phase = new Ready();
        env.changed();
    }

    private TickSpan compared(Difference found) {
        return new TickSpan(span().clock(), found.agreedTick(), span().afterTick());
    }

    private TickSpan span() {
        return Objects.requireNonNull(left);
    }

    private static long rawBytesOf(List<Block> blocks) {
        return blocks.stream().mapToLong(Block::rawBytes).sum();
    }

    /** None, if any is bad. */
    private static List<Block> verified(WritesCompared answer, long writesHere) {
        try {
            List<Block> blocks =
                    answer.copies().stream().map(Block::parseFromPeer).toList();
            MalformedException.unless(
                    Blocks.writeCount(blocks) <= answer.different() && rawBytesOf(blocks) <= 2 * MOST_COPIED_BYTES,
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
