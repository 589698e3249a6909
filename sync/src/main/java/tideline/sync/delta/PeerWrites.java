package tideline.sync.delta;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;

/** What a peer has or has been sent. A read of the log borrows it for another thread, and news waits meanwhile. */
final class PeerWrites {
    private final CausalContext held;
    private final List<Consumer<CausalContext>> waitingNews = new ArrayList<>();
    private ClockMap sentUnread = ClockMap.EMPTY;
    private boolean lent;

    PeerWrites(CausalContext held) {
        this.held = held;
    }

    /** The peer turns out to hold more. */
    void notePeerHolds(Consumer<CausalContext> news) {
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

    CausalContext lend() {
        held.add(sentUnread);
        sentUnread = ClockMap.EMPTY;
        lent = true;
        return held;
    }

    void takeBack() {
        lent = false;
        waitingNews.forEach(this::notePeerHolds);
        waitingNews.clear();
    }
}
