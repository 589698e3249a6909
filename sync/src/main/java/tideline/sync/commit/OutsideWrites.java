package tideline.sync.commit;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Unheld;
import tideline.record.origin.StampChooser;
import tideline.sync.host.Environment;
import tideline.sync.model.KeyFilter;

/**
 * Stands in for the records outside a train's scope, which its writes cannot read. A write there must still outrank a stamp from far
 * ahead, and replace what this process wrote under an earlier clock, as it does by itself under the same one. Thread-safe.
 */
final class OutsideWrites {
    /** A process leaves its clock a few times a day at most, unless its wall clock keeps jumping. */
    private static final int MOST_CLOCKS = 64;

    private record LeftClock(Tag last, KeyFilter written) {}

    private final Environment env;
    private final FarStampSurvey survey;
    private final Deque<LeftClock> left = new ArrayDeque<>();

    /** Under the running clock. */
    private KeyFilter written = KeyFilter.NONE;

    OutsideWrites(Environment env, FarStampSurvey survey) {
        this.env = env;
        this.survey = survey;
    }

    /** The same edits, with what is known of each record that is not held. May block on the disk. */
    List<Edit> inform(List<Edit> edits) {
        if (!env.isScoped() || edits.stream().noneMatch(this::isOutside)) {
            return edits;
        }
        survey.catchUp();
        return edits.stream()
                .map(edit -> isOutside(edit)
                        ? edit.knowing(new Unheld(highestStampIn(edit.key()), ownWritesTo(edit.key())))
                        : edit)
                .toList();
    }

    /** On the commit lane, with the clock that is to write them running. */
    synchronized void note(List<ClientRequest> requests) {
        if (env.isScoped()
                && requests.stream()
                        .flatMap(request -> request.edits().stream())
                        .anyMatch(this::isOutside)) {
            written = written.with(requests.stream()
                    .flatMap(request -> request.edits().stream())
                    .filter(this::isOutside)
                    .mapToLong(edit -> StampChooser.hashOf(edit.key())));
        }
    }

    /** @param lastTick of the running clock. If the machine was reverted, its later ticks are writes that were never seen here */
    synchronized void leaveClock(long clock, long lastTick) {
        if (lastTick > 0 && !written.equals(KeyFilter.NONE)) {
            left.addLast(new LeftClock(new Tag(clock, lastTick), written));
            if (left.size() > MOST_CLOCKS) {
                left.removeFirst();
            }
        }
        written = KeyFilter.NONE;
    }

    /** For a clock that has forked, whose tags may also name writes that were never seen here. */
    synchronized void forget(long clock) {
        left.removeIf(each -> each.last().clock() == clock);
    }

    private long highestStampIn(Key key) {
        return env.recordsAhead().keys().mayHave(key) ? Long.MAX_VALUE : survey.highestIn(key);
    }

    private synchronized List<Tag> ownWritesTo(Key key) {
        return left.stream()
                .filter(each -> each.written().mayHave(key))
                .map(LeftClock::last)
                .toList();
    }

    private boolean isOutside(Edit edit) {
        return !env.store().scope().contains(edit.key());
    }
}
