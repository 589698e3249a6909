package tideline.sync.state;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.sync.commit.TrackedMap;
import tideline.sync.wire.UpstreamLag;

/** What a linked depot says that it lacks of a third depot's backlog, and whether this replica lacks that too. */
final class SharedLag {
    private static final Comparator<UpstreamLag> NEAREST = Comparator.comparingInt(UpstreamLag::hops);

    private final TrackedMap readable;
    private List<UpstreamLag> lags = List.of();

    /** The depots that those lags are for, if none of them is linked. */
    private List<String> absent = List.of();

    private List<String> absentAtNextHeartbeat = List.of();
    private ClockMap overdue = ClockMap.EMPTY;
    /** Whether the last heartbeat has been judged as a stream's. Its sender may have been put on standby only for its silence since. */
    private boolean wereLagsStreamed;

    private int firstUnreadable;
    private @Nullable UpstreamLag shared;

    SharedLag(TrackedMap readable) {
        this.readable = readable;
    }

    void onHeartbeat(List<UpstreamLag> latest) {
        lags = latest;
        wereLagsStreamed = false;
        absent = lags.isEmpty() ? List.of() : absentAtNextHeartbeat;
        if (!isPeerBehindLinkedDepot()) {
            onOverdue(ClockMap.EMPTY);
        }
    }

    void onAbsent(List<String> depots) {
        absentAtNextHeartbeat = depots;
    }

    void onOverdue(ClockMap map) {
        overdue = map;
        firstUnreadable = 0;
    }

    /**
     * A stream brings the peer's backlog here, so a lag that is shared over one lasts until that stream has caught up.
     *
     * @param isLate whether the stream has yet to bring what the peer has caught up on
     */
    void updateStreaming(boolean isLate) {
        wereLagsStreamed = true;
        if (!lags.isEmpty()) {
            UpstreamLag lacked = lacked(true);
            // Until a map has said what the peer is late for, holding its witness proves nothing.
            shared = lacked != null || shared == null || !overdue.isEmpty() ? lacked : nearest();
        } else if (!isLate) {
            shared = null;
        }
    }

    /** Without a stream only what this replica really lacks counts, or one late depot would mark a whole mesh. */
    void updateOnStandby(ClockMap heldByPeer) {
        if (!lags.isEmpty()) {
            shared = lacked(wereLagsStreamed);
        } else if (shared != null) {
            Tag witness = shared.witness();
            boolean isOnItsWay = heldByPeer.headTick(witness.clock()) >= witness.tick() && !readable.covers(witness);
            shared = isOnItsWay ? shared : null;
        }
    }

    boolean isAnyTold() {
        return !lags.isEmpty();
    }

    boolean isPeerBehindLinkedDepot() {
        return !lags.isEmpty() && absent.isEmpty();
    }

    List<String> absent() {
        return absent;
    }

    @Nullable
    UpstreamLag shared() {
        return shared;
    }

    /** A lag that names no write, if the peer has told one over a stream. */
    @Nullable
    UpstreamLag unnamed() {
        return lags.stream()
                .filter(lag -> wereLagsStreamed && lag.witness().equals(UpstreamLag.UNNAMED))
                .min(NEAREST)
                .orElse(null);
    }

    ClockMap overdue() {
        return shared == null ? ClockMap.EMPTY : overdue;
    }

    /** The writes of the lags that can be named, which need not include the nearest. */
    ClockMap named() {
        Stream<Tag> witness = Stream.concat(Stream.ofNullable(shared), lags.stream())
                .map(UpstreamLag::witness)
                .filter(tag -> !tag.equals(UpstreamLag.UNNAMED));
        return ClockMap.of(Stream.concat(witness, overdue().heads().stream()).toList());
    }

    /** Holding the peer's witness is not holding its backlog, so the map of that gets the last word. */
    private @Nullable UpstreamLag lacked(boolean countsUnnamed) {
        firstUnreadable = readable.firstMissing(overdue, firstUnreadable);
        return lags.stream()
                .filter(lag -> countsUnnamed || !lag.witness().equals(UpstreamLag.UNNAMED))
                .filter(lag -> !readable.covers(lag.witness()))
                .min(NEAREST)
                .orElseGet(() -> firstUnreadable == overdue.size()
                        ? null
                        : new UpstreamLag(
                                new Tag(overdue.clock(firstUnreadable), overdue.tick(firstUnreadable)),
                                nearest().hops()));
    }

    private UpstreamLag nearest() {
        return lags.stream().min(NEAREST).orElseThrow();
    }
}
