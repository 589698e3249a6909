package tideline.sync.send;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tideline.clock.ClockMap;
import tideline.clock.Coverage;

/** What a peer has or has been sent. A read of the log borrows it for another thread, and news waits meanwhile. */
final class PeerCoverage {
    private final Coverage held;
    private final List<Consumer<Coverage>> waitingNews = new ArrayList<>();
    private ClockMap sentUnread = ClockMap.EMPTY;
    private boolean lent;

    PeerCoverage(Coverage held) {
        this.held = held;
    }

    /** The peer turns out to hold more. */
    void credit(Consumer<Coverage> news) {
        if (lent) {
            waitingNews.add(news);
        } else {
            news.accept(held);
        }
    }

    /** The peer has been sent all of the log up to this map. Taking that in is put off until a read needs it. */
    void sentThrough(ClockMap newest) {
        sentUnread = newest;
    }

    Coverage lend() {
        held.add(sentUnread);
        sentUnread = ClockMap.EMPTY;
        lent = true;
        return held;
    }

    void takeBack() {
        lent = false;
        waitingNews.forEach(this::credit);
        waitingNews.clear();
    }
}
