package tideline.sync.fork;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.clock.TickSet;
import tideline.sync.fork.FingerprintTable.Entry;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.link.Session;
import tideline.sync.wire.ForkMessage;
import tideline.sync.wire.ForkMessage.Word;
import tideline.sync.wire.Peer;
import tideline.sync.wire.WriteFingerprint;

/**
 * Passes fingerprints over one link, and holds the peer's against this replica's writes, each once this replica has its tag.
 * Depots pass all of them round. A train hands in those that it took, and hears only of the clocks that it has brought.
 */
final class FingerprintExchange {
    private static final int MOST_FROM_A_TRAIN = 256;
    private static final int MOST_FROM_A_DEPOT = 1 << 17;

    private final ForkWatch watch;
    private final Environment env;
    private final Session session;
    private final Peer peer;
    private final boolean isBetweenDepots;
    private final Consumer<WriteFingerprint> onDifferent;
    /** With whether each is said to be repaired. */
    final Map<WriteFingerprint, Boolean> waiting = new LinkedHashMap<>();
    /** Those of them whose tags name writes in the outbox, which must not be released before they are compared. */
    private final Set<WriteFingerprint> urgent = new LinkedHashSet<>();
    /** Those of them that end a clock at the peer, which must not be sent the rest of that clock before they are compared. */
    private final Set<WriteFingerprint> peersLasts = new LinkedHashSet<>();
    /** On a link to a train: the clocks that it has brought or asked about. */
    private ClockMap carried = ClockMap.EMPTY;

    private long toldRevision;
    private long toldInstalls = -1;
    private boolean isReading;

    FingerprintExchange(ForkWatch watch, Session session, Consumer<WriteFingerprint> onDifferent) {
        this.watch = watch;
        this.session = session;
        this.onDifferent = onDifferent;
        env = watch.env;
        peer = session.link();
        isBetweenDepots = env.isDepot() && session.isDepot();
        toldRevision = session.isDepot() || peer.isNeighbour() ? 0 : watch.table.revision();
    }

    void noteCarried(ClockMap writes) {
        carried = carried.union(writes);
    }

    void tellOf(ClockMap writes) {
        noteCarried(writes);
        send(writes.heads().stream()
                .flatMap(last -> watch.table.of(env.lineage().writerOf(last.clock())).stream()
                        .filter(entry -> entry.fingerprint().tag().clock() == last.clock())));
    }

    void tellNews() {
        if (peer.isNeighbour()) {
            send(watch.table.of(peer.name()).stream().filter(entry -> entry.revision() > toldRevision));
            toldRevision = watch.table.revision();
        } else if ((!isBetweenDepots || session.isStreaming()) && peer.isWritable()) {
            List<Entry> news = watch.table.after(env.isDepot() ? toldRevision : watch.toldRevision);
            if (!news.isEmpty()) {
                toldRevision = news.getLast().revision();
                watch.toldRevision = toldRevision;
                send(news.stream()
                        .filter(entry -> session.isDepot()
                                ? env.isDepot() || !entry.writer().equals(env.name())
                                : carried.headTick(entry.fingerprint().tag().clock()) > 0));
            }
        }
    }

    /** Ahead of a depot's first request on this link, and of the first after each snapshot. It costs no round trip. */
    void tellLastsIfDue() {
        long installs = env.counters().snapshotsInstalled + env.counters().compactedInstalled;
        if (isBetweenDepots && session.isStreaming() && toldInstalls != installs) {
            toldInstalls = installs;
            ClockMap theirs = session.loggedByPeer();
            ClockMap lasts =
                    watch.withParents(env.newest().where(head -> theirs.headTick(head.clock()) != head.tick()));
            Stream<WriteFingerprint> known = Stream.concat(
                    lasts.heads().stream()
                            .flatMap(last -> watch.table.of(env.lineage().writerOf(last.clock())).stream())
                            .filter(entry -> !entry.isRepaired())
                            .map(Entry::fingerprint),
                    watch.depots.values().stream().flatMap(link -> link.uncompared().stream()));
            Word.LAST.say(
                    known.filter(each -> lasts.headTick(each.tag().clock())
                                    == each.tag().tick())
                            .distinct()
                            .toList(),
                    peer);
        }
    }

    /** @param askedAbout these count as unsettled, though the peer may have confirmed their tags since */
    void take(Word word, List<WriteFingerprint> fingerprints, TickSet askedAbout) {
        TickSet unsettled = watch.confirmations.unsettled().all();
        unsettled.add(askedAbout);
        for (WriteFingerprint fingerprint : fingerprints) {
            Tag tag = fingerprint.tag();
            boolean isOwn = env.name().equals(env.lineage().writerOf(tag.clock()));
            boolean isUrgent = isEvidence() && (unsettled.contains(tag) || (isOwn && watch.forks.needsOwnParcels()));
            boolean wasRepaired = watch.table.isRepaired(fingerprint);
            boolean isNews = word == Word.REPAIRED ? !wasRepaired : watch.table.find(fingerprint) == null;
            // A depot's write that a train holds is in that train's parcels, or else at another depot.
            boolean isNeedless = isOwn && env.isDepot() && !isEvidence();
            if ((isUrgent || (isNews && !isNeedless))
                    && waiting.size() < (session.isDepot() ? MOST_FROM_A_DEPOT : MOST_FROM_A_TRAIN)) {
                waiting.merge(fingerprint, word == Word.REPAIRED || wasRepaired, Boolean::logicalOr);
                if (isUrgent) {
                    urgent.add(fingerprint);
                }
                if (word == Word.LAST && env.logged().covers(tag)) {
                    peersLasts.add(fingerprint);
                }
            }
        }
        advance();
    }

    boolean isUrgent() {
        return !urgent.isEmpty();
    }

    boolean holdsLink() {
        return !peersLasts.isEmpty();
    }

    void advance() {
        if (isReading || waiting.isEmpty()) {
            return;
        }
        boolean areKept = isUrgent();
        // After a refill the log may have the peer's writes, and only the outbox this replica's.
        boolean isOutboxFirst = areKept && watch.forks.needsOwnParcels();
        List<WriteFingerprint> next = (areKept ? urgent : holdsLink() ? peersLasts : waiting.keySet())
                .stream()
                        .filter(each -> areKept || env.logged().covers(each.tag()))
                        .limit(ForkMessage.MOST_FINGERPRINTS)
                        .toList();
        if (next.isEmpty()) {
            return;
        }
        isReading = true;
        var reader = new FingerprintReader(
                env, next.stream().map(WriteFingerprint::tag).toList());
        Supplier<Map<Tag, WriteFingerprint>> read =
                () -> (isOutboxFirst ? reader.searchOutbox() : reader).search(areKept);
        env.offloadOptional(areKept ? Lane.LIVE : Lane.BULK, "comparing fingerprints", read, own -> {
            isReading = false;
            next.forEach(theirs -> conclude(theirs, own.orElse(Map.of())));
            advance();
            env.changed();
        });
    }

    void close() {
        waiting.clear();
    }

    private void conclude(WriteFingerprint theirs, Map<Tag, WriteFingerprint> own) {
        peersLasts.remove(theirs);
        if (!(waiting.remove(theirs) instanceof Boolean isRepaired)) {
            return;
        }
        Tag tag = theirs.tag();
        boolean isKnown = own.containsKey(tag);
        boolean differs = isKnown && !theirs.equals(own.get(tag));
        if (urgent.remove(theirs) ? isKnown : differs && isEvidence()) {
            watch.forks.evidence().noteCompared(tag, !differs, isRepaired);
        }
        if (differs && !isRepaired) {
            onDifferent.accept(theirs);
        } else if (session.isDepot()
                && watch.table.add(theirs, isRepaired)
                && isBetweenDepots
                && !isKnown
                && !isRepaired) {
            // Depots that are in touch hear of a fingerprint long before its write leaves their logs.
            if (env.causalContext(session.firstMapSent()).covers(tag)) {
                watch.forks.oweComparison(peer);
            }
        }
    }

    /** A train could be a thief, so its word counts only where there is no depot to ask. */
    private boolean isEvidence() {
        return session.isDepot() || watch.forks.hasNoDepot();
    }

    private void send(Stream<Entry> entries) {
        List<Entry> all = entries.toList();
        Word.REPAIRED.say(
                all.stream().filter(Entry::isRepaired).map(Entry::fingerprint).toList(), peer);
        Word.HELD.say(
                all.stream()
                        .filter(entry -> !entry.isRepaired())
                        .map(Entry::fingerprint)
                        .toList(),
                peer);
    }
}
