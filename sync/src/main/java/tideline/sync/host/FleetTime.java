package tideline.sync.host;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tideline.clock.Stamps;
import tideline.clock.WallTime;

/**
 * The time that writes are stamped with. That is this replica's wall clock, unless it is shown to be far behind. Every
 * honest stamp would then seem to be from far ahead, and its writes would lose to older ones.
 *
 * <p>Two clocks that differ cannot tell which is wrong. But a depot hears many, and wrong ones seldom agree. So it goes by
 * the largest group that do, and tells its trains. Nobody is ever set back: a clock that is ahead then spoils only what
 * it writes itself, where a wrong vote would spoil everybody's writes. On the loop.
 */
public final class FleetTime {
    /** Clocks within this agree, since following the highest stamp makes up for the slower one. */
    public static final long AGREE_WITHIN_MILLIS = 30_000;

    /** A depot's word alone moves a train by no more, so that any harm is over by the next day. */
    private static final long MOST_ON_ONE_WORD_MILLIS = 86_400_000;

    /** 2025 began. This program needs a Java that is younger, so a clock that says less has lost its battery. */
    private static final long EARLIEST_MILLIS = 1_735_689_600_000L;

    /** Five years. A clock that has lost more has most likely lost all, and says less than that. */
    private static final long MOST_SLOW_MILLIS = 5 * 365 * 86_400_000L;

    /** A train's clock still counts while it is in a tunnel. */
    private static final long VOTE_LASTS_MILLIS = 3_600_000;

    private static final int MOST_VOTES = 10_000;

    /**
     * A wall time, less the steady clock here, so that it stays true if this wall clock is put right.
     *
     * @param isAgreed whether several clocks say so, and more than say anything else
     * @param wasAhead of this wall clock. One that agreed with it must not undo its being put right in a tunnel.
     */
    private record Reading(long offsetMillis, boolean isAgreed, boolean wasAhead) {}

    public record Word(long wallMillis, boolean isAgreed) {}

    private record Vote(long offsetMillis, long heardMillis) {}

    /**
     * What a boot of a depot has told a train.
     *
     * @param settingMillis that time less the depot's own steady clock, which changes only if its wall clock is set
     */
    private record Witness(long instance, long offsetMillis, long settingMillis) {
        boolean isSameClockAs(Witness other) {
            return instance == other.instance
                    && Math.abs(settingMillis - other.settingMillis) < AGREE_WITHIN_MILLIS / 2;
        }
    }

    private final Loop loop;
    private final Map<String, Vote> votes = new HashMap<>();

    /** Null if nothing speaks for any clock but this one. The last stands while there is no link. */
    private @Nullable Reading reading;

    /** The last two boots that agreed with this wall clock, so that one is left to speak against the other. */
    private final List<Witness> witnesses = new ArrayList<>();

    public FleetTime(Loop loop) {
        this.loop = loop;
    }

    /** On a depot, with the wall time in a peer's heartbeat. */
    public void noteVote(String peer, long wallMillis) {
        if (wallMillis < EARLIEST_MILLIS) {
            votes.remove(peer);
        } else if (votes.size() < MOST_VOTES || votes.containsKey(peer)) {
            votes.put(peer, new Vote(offsetOf(wallMillis), loop.nowMillis()));
        }
    }

    /** On a depot, now and then. */
    public void countVotes() {
        votes.values().removeIf(vote -> loop.nowMillis() - vote.heardMillis() > VOTE_LASTS_MILLIS);
        LongStream own = isOwnClockPossible() ? LongStream.of(offsetOf(loop.wallMillis())) : LongStream.empty();
        reading = largestGroupOf(LongStream.concat(own, votes.values().stream().mapToLong(Vote::offsetMillis))
                .sorted()
                .toArray());
    }

    /**
     * On a train, with the time that this boot of its depot goes by.
     *
     * @param steadyLeadMillis how far its steady clock is ahead of the one here
     */
    public void noteDepotsWord(long instance, long steadyLeadMillis, long wallMillis, boolean isAgreed) {
        Reading word = readingOf(offsetOf(wallMillis), isAgreed);
        var speaker = new Witness(instance, word.offsetMillis(), word.offsetMillis() - steadyLeadMillis);
        if (isOwnClockPossible() && agreesWithOwnClock(word.offsetMillis())) {
            witnesses.removeIf(witness -> witness.instance() == instance);
            witnesses.addFirst(speaker);
            witnesses.subList(Math.min(2, witnesses.size()), witnesses.size()).clear();
        } else if (!isAgreed && word.wasAhead() && isOutvoted(speaker)) {
            return;
        }
        boolean isBelieved = isAgreed || !isOwnClockPossible() || leadOf(word) <= MOST_ON_ONE_WORD_MILLIS;
        reading = isBelieved ? word : null;
    }

    /** What a depot has to tell a train whose clock is so far ahead of its own, beyond what a heartbeat says. Null if nothing. */
    public @Nullable Word wordFor(long skewMillis) {
        boolean isBehind = skewMillis <= -AGREE_WITHIN_MILLIS;
        if (isBehind && (reading == null || !reading.isAgreed())) {
            // That train's own vote may have come since the last count.
            countVotes();
        }
        if (reading == null) {
            return isBehind ? new Word(loop.wallMillis(), false) : null;
        }
        return isBehind || Math.abs(leadOf(reading)) >= AGREE_WITHIN_MILLIS
                ? new Word(loop.nowMillis() + reading.offsetMillis(), reading.isAgreed())
                : null;
    }

    /** @param highestStamp of the writes that have come. One clock's word moves nothing that no stamp bears out. */
    public WallTime stampTime(LongSupplier highestStamp) {
        if (reading == null || !reading.wasAhead() || leadOf(reading) < AGREE_WITHIN_MILLIS) {
            return judged(loop.wallMillis());
        }
        long millis = loop.nowMillis() + reading.offsetMillis();
        long borneOut = reading.isAgreed() ? millis : Math.min(millis, Stamps.millis(highestStamp.getAsLong()));
        return judged(Math.max(loop.wallMillis(), borneOut));
    }

    private WallTime judged(long millis) {
        if (millis < EARLIEST_MILLIS) {
            return new WallTime(millis);
        }
        boolean isWitnessed =
                reading != null && Math.abs(offsetOf(millis) - reading.offsetMillis()) < AGREE_WITHIN_MILLIS;
        return new WallTime(millis, isWitnessed ? 0 : MOST_SLOW_MILLIS);
    }

    /** With no one largest group, only a depot whose own clock is impossible takes another's, and then the earliest. */
    private @Nullable Reading largestGroupOf(long[] sorted) {
        int first = 0;
        int size = 0;
        boolean isTied = false;
        for (int from = 0, until = 0; from < sorted.length; from++) {
            while (until < sorted.length && sorted[until] - sorted[from] < AGREE_WITHIN_MILLIS) {
                until++;
            }
            if (until - from > size) {
                first = from;
                size = until - from;
                isTied = false;
            } else if (until - from == size && from >= first + size) {
                isTied = true;
            }
        }
        boolean isAgreed = size > 1 && !isTied;
        return isAgreed || (size > 0 && !isOwnClockPossible())
                ? readingOf(sorted[first + (size - 1) / 2], isAgreed)
                : null;
    }

    private Reading readingOf(long offsetMillis, boolean isAgreed) {
        return new Reading(offsetMillis, isAgreed, offsetMillis - offsetOf(loop.wallMillis()) >= AGREE_WITHIN_MILLIS);
    }

    /**
     * A boot does not count against itself, since its clock may have been put right. And if it has drawn ahead without being
     * set, it is this machine that has stood still, which makes every witness seem to agree.
     */
    private boolean isOutvoted(Witness speaker) {
        List<Witness> agreeing = witnesses.stream()
                .filter(witness -> agreesWithOwnClock(witness.offsetMillis()))
                .toList();
        return agreeing.stream().anyMatch(witness -> witness.instance() != speaker.instance())
                && agreeing.stream().noneMatch(speaker::isSameClockAs);
    }

    private boolean agreesWithOwnClock(long offsetMillis) {
        return Math.abs(offsetMillis - offsetOf(loop.wallMillis())) < AGREE_WITHIN_MILLIS;
    }

    private boolean isOwnClockPossible() {
        return loop.wallMillis() >= EARLIEST_MILLIS;
    }

    /** A peer may say any number. */
    private long offsetOf(long wallMillis) {
        return Math.clamp(wallMillis, 0, Stamps.millis(Long.MAX_VALUE)) - loop.nowMillis();
    }

    private long leadOf(Reading other) {
        return loop.nowMillis() + other.offsetMillis() - loop.wallMillis();
    }
}
