package tideline.sync.fork;

import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.Checksums;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;
import tideline.store.api.RangeView;
import tideline.store.api.View;
import tideline.sync.commit.Forks;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.model.KeyInterval;
import tideline.sync.wire.ForkMessage.ComparePart;
import tideline.sync.wire.ForkMessage.CompareRecords;
import tideline.sync.wire.ForkMessage.Records;
import tideline.sync.wire.ForkMessage.Row;
import tideline.sync.wire.Peer;

/** Answers a peer's {@link RepairClient}, one range at a time. It only reads. */
final class RepairServer {
    /** @param map the answer waits until these writes are shown */
    private record Question(ClockMap map, Function<View, Records> answer) {}

    private final Environment env;
    private final Forks forks;
    private final Peer peer;
    private final RepairTurn turn;
    private @Nullable Question asked;
    private boolean isReading;
    private boolean isInPass;
    private long endMillis = Long.MIN_VALUE;

    RepairServer(Environment env, Forks forks, Peer peer, RepairTurn turn) {
        this.env = env;
        this.forks = forks;
        this.peer = peer;
        this.turn = turn;
    }

    void on(CompareRecords question) {
        isInPass = true;
        take(new Question(question.map(), view -> answer(question, view)));
    }

    void on(ComparePart question) {
        take(new Question(ClockMap.EMPTY, view -> answer(question, view)));
    }

    private void take(Question question) {
        MalformedException.unless(asked == null, "two repairs at once");
        asked = question;
    }

    void pump() {
        if (asked instanceof Question question
                && !isReading
                && env.storeHealth().damage() == null
                && env.causalContext(env.store().applied()).covers(question.map())
                && turn.take(peer)) {
            isReading = true;
            env.offloadOptional(Lane.BULK, "comparing records", () -> answer(question), answer -> {
                isReading = false;
                asked = null;
                answer.ifPresentOrElse(peer::send, () -> peer.drop("the records that it asked for cannot be read"));
                if (answer.map(Records::through).isEmpty()) {
                    isInPass = false;
                    endMillis = env.nowMillis() + Peer.SAY_MILLIS;
                    // The peer's last copies are still to come, and the next repair must see them.
                    env.loop().schedule(Peer.SAY_MILLIS, () -> turn.release(peer));
                }
            });
        }
    }

    /** For a moment after the last range too, since the peer may go back to it. */
    boolean isInPass() {
        return isInPass || env.nowMillis() < endMillis;
    }

    void close() {
        turn.release(peer);
    }

    private Records answer(Question question) {
        try (View view = RangeView.unlessAll(env.store().view(), peer.scope())) {
            return question.answer().apply(view);
        }
    }

    private Records answer(ComparePart question, View view) {
        var row = new Row(question.key(), new RecordPart(question.part()).of(view.find(question.key())));
        var buckets = new BitSet();
        buckets.set(
                ComparedRange.bucketOf(row.key()),
                row.state() == null || ComparedRange.sumOf(row, Checksums.sha256()) != question.sum());
        return answer(new ComparedRange(new KeyInterval(null, row.key()), List.of(row)), buckets, view);
    }

    private Records answer(CompareRecords question, View view) {
        // Enough that the same range, which has grown a little here, still fits.
        ComparedRange range = ComparedRange.read(view, question.keys(), 2 * ComparedRange.stepBytes(env));
        List<Long> sums = range.sums();
        var buckets = new BitSet();
        IntStream.range(0, sums.size())
                .filter(bucket -> !sums.get(bucket).equals(question.sums().get(bucket)))
                .forEach(buckets::set);
        return answer(range, buckets, view);
    }

    private Records answer(ComparedRange range, BitSet buckets, View view) {
        return new Records(
                range.keys().through(),
                view.applied(),
                // After the view, so that it covers every tombstone that is missing there.
                buckets.isEmpty() ? ClockMap.EMPTY : env.store().reclaimed(),
                forks.known(),
                buckets,
                range.rows().stream()
                        .filter(row -> buckets.get(ComparedRange.bucketOf(row.key())))
                        .toList());
    }
}
