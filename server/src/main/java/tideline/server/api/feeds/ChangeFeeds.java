package tideline.server.api.feeds;

import java.util.HexFormat;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Limit;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.log.LogExtent;
import tideline.record.range.RangeSet;
import tideline.server.api.call.BlockingReplica;
import tideline.server.api.call.Call;
import tideline.server.api.call.Subscribers;
import tideline.server.http.Problem;
import tideline.server.http.Quota;
import tideline.server.http.Response;
import tideline.server.http.SpoolSpace;
import tideline.server.http.SpooledOutput;

/** The change feed's call, and what its subscribers share. Each has a {@link FeedSubscription}. */
public final class ChangeFeeds {
    /** Half of the carrier threads, so that writes always find one. */
    private static final int MAX_DECODING = 2;

    /**
     * A place in the feed, given out as each event's id.
     *
     * @param run see {@link FeedEpochs}. Its upper bits are mixed with the {@link LogPrefix}'s fingerprint, so that an id
     *     has the form that earlier releases take
     * @param position how many writes of this log came before it
     * @param installed how many writes had by then come in snapshots, which the log does not show
     */
    record Cursor(long run, long position, long installed) {
        private static final Pattern FORM = Pattern.compile("([0-9a-f]{16})-([0-9]{1,18})-(-?[0-9]{1,18})");

        static Cursor parse(String text) {
            Matcher parts = FORM.matcher(text);
            if (!parts.matches()) {
                throw Problem.badRequest("Cannot resume: Last-Event-ID is not the id of an event. Leave it out.");
            }
            return new Cursor(
                    HexFormat.fromHexDigitsToLong(parts.group(1)),
                    Long.parseLong(parts.group(2)),
                    Long.parseLong(parts.group(3)));
        }

        Cursor at(long newPosition) {
            return new Cursor(run, newPosition, installed);
        }

        static Cursor after(LogPrefix prefix, long run, long installed) {
            return new Cursor(run ^ (prefix.fingerprint() << FeedEpochs.PLAIN_BITS), prefix.position(), installed);
        }

        long fingerprint(long plainRun) {
            return (run ^ plainRun) >>> FeedEpochs.PLAIN_BITS;
        }

        @Override
        public String toString() {
            return HexFormat.of().toHexDigits(run) + "-" + position + "-" + installed;
        }
    }

    private final BlockingReplica replica;
    private final String writer;
    private final Supplier<ClockMap> confirmed;
    private final FeedEpochs feedEpochs;
    private final SpoolSpace spools;
    private final Subscribers subscribers;
    private final Quota feeds;
    private final Semaphore decoders = new Semaphore(MAX_DECODING, true);
    private final LatestContext readable;
    private final LatestContext logged;
    private ClockMap countedAtOldest = ClockMap.EMPTY;
    private long installed;

    public ChangeFeeds(
            BlockingReplica replica,
            String writer,
            Supplier<ClockMap> confirmed,
            FeedEpochs feedEpochs,
            Subscribers subscribers,
            SpoolSpace spools) {
        this.subscribers = subscribers;
        this.feeds = new Quota(Limit.FEEDS, subscribers.places());
        this.readable = new LatestContext(replica.storage().lineage());
        this.logged = new LatestContext(replica.storage().lineage());
        this.writer = writer;
        this.confirmed = confirmed;
        this.spools = spools;
        this.replica = replica;
        this.feedEpochs = feedEpochs;
    }

    public Response follow(Call call) {
        RangeSet ranges = call.readableIn(call.collectionFilter());
        Cursor start = start(call);
        call.request().join(feeds);
        return Response.ofEvents(out -> {
            try (var events = SpooledOutput.streaming(spools, call.request(), out)) {
                new FeedSubscription(replica, this, call, ranges, events).follow(start);
            }
        });
    }

    /** This replica's name. */
    String writer() {
        return writer;
    }

    /** Its own writes that a peer has. */
    ClockMap confirmed() {
        return confirmed.get();
    }

    FeedEpochs feedEpochs() {
        return feedEpochs;
    }

    Subscribers subscribers() {
        return subscribers;
    }

    boolean isReadable(Predicate<CausalContext> isEnough) {
        return readable.test(replica.storage().store().applied(), isEnough);
    }

    /** Readers see a snapshot before the log tells of it. What they write meanwhile must not come before its reset. */
    boolean isInstalling(ClockMap shown, LogExtent extent) {
        return !shown.equals(extent.newest()) && !logged.test(extent.newest(), held -> held.covers(shown));
    }

    /** A feed needs one of these to have blocks in memory. */
    Semaphore decoders() {
        return decoders;
    }

    /** The cursor at the end of this extent. */
    synchronized Cursor endOf(LogExtent extent) {
        // The count can only change when the oldest map does.
        if (!extent.oldest().equals(countedAtOldest)) {
            long held = new CausalContext(replica.storage().lineage(), ClockMap.EMPTY).countMissing(extent.newest());
            installed = held - extent.end();
            countedAtOldest = extent.oldest();
        }
        return new Cursor(feedEpochs.current(), extent.end(), installed);
    }

    /** Null to start from now. */
    private @Nullable Cursor start(Call call) {
        String lastEventId = call.request().header("Last-Event-ID");
        if (lastEventId != null && !lastEventId.isEmpty()) {
            return Cursor.parse(lastEventId);
        }
        LogExtent extent = replica.storage().log().extent();
        return switch (call.text("from")) {
            case "", "now" -> null;
            case "oldest" -> endOf(extent).at(Math.max(extent.start(), extent.raisedAt()));
            // A new EventSource cannot be given a Last-Event-ID.
            case String id when Cursor.FORM.matcher(id).matches() -> Cursor.parse(id);
            default -> throw Problem.badRequest("A feed starts from=now, from=oldest or from the id of an event.");
        };
    }
}
