package tideline.sync.receipts;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * How long keyed writes wait for receipts to come back. Peers get a moment to link after the start, and one moment in each run
 * to answer, which lasts while a depot's answer keeps coming. Writes must go on if they do not. It is told on the loop, and
 * asked on any thread.
 */
final class ReceiptWait {
    private static final long LINK_MILLIS = 2_000;
    private static final long ANSWER_MILLIS = 3_000;

    private final LongSupplier nowMillis;
    private int openQuestions;
    private volatile boolean isAsking;
    private volatile long linksDueMillis = Long.MAX_VALUE;
    private volatile @Nullable Long answerDueMillis;

    ReceiptWait(LongSupplier nowMillis) {
        this.nowMillis = nowMillis;
    }

    /** One peer's answer does not end the wait for links, since the keeper may be the next to link. */
    boolean goesOn(boolean mayLackAny) {
        long now = nowMillis.getAsLong();
        return (isAsking && answerDueMillis instanceof Long due && now < due) || (mayLackAny && now < linksDueMillis);
    }

    /** The first call begins the wait for links. A slow start must not use that up while no peer can link. */
    void noteRunning() {
        linksDueMillis = Math.min(linksDueMillis, nowMillis.getAsLong() + LINK_MILLIS);
    }

    void noteAsked() {
        if (answerDueMillis == null) {
            allowMoreTime();
        }
        countQuestions(1);
    }

    void allowMoreTime() {
        answerDueMillis = nowMillis.getAsLong() + ANSWER_MILLIS;
    }

    void noteQuestionEnded() {
        countQuestions(-1);
    }

    private void countQuestions(int more) {
        openQuestions += more;
        isAsking = openQuestions > 0;
    }
}
