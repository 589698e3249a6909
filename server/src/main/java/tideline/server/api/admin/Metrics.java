package tideline.server.api.admin;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.toMap;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import java.time.Instant;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.base.ReleaseVersion;
import tideline.files.FileStatus;
import tideline.server.api.call.Holdings;
import tideline.server.http.Response;
import tideline.sync.model.FleetView;
import tideline.sync.model.ReplicaHealth;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.ReplicaStatus;

/** What {@code /metrics} says. Nearly all of it is the replica's status, so the two cannot disagree. */
public final class Metrics {
    /** What only the process around the replica knows. */
    public record Vitals(
            int httpConnections,
            long refusedLinks,
            long refusedAsRevoked,
            @Nullable String networkWarning,
            boolean hasSalvage,
            @Nullable Long damageFoundSeconds,
            @Nullable Instant certificateExpiry,
            int revokedCertificates,
            @Nullable String securityWarning) {}

    private final Supplier<Vitals> vitals;
    private final Counter writes = Counter.builder()
            .name(Scrape.PREFIX + "local_writes")
            .help("Writes that clients saved here.")
            .withoutExemplars()
            .build();
    private final Histogram writeSeconds = Histogram.builder()
            .name(Scrape.PREFIX + "write_seconds")
            .help("Time from a request's edits being read to their being saved.")
            .classicOnly()
            .classicUpperBounds(0.001, 0.002, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 1, 5)
            .withoutExemplars()
            .build();
    private final Counter answers = Counter.builder()
            .name(Scrape.PREFIX + "http_responses")
            .help("Answers to clients, by status code.")
            .labelNames("code")
            .withoutExemplars()
            .build();

    public Metrics(Supplier<Vitals> vitals) {
        this.vitals = vitals;
    }

    Vitals vitals() {
        return vitals.get();
    }

    public void countSaved(int writeCount, long nanos) {
        writes.inc(writeCount);
        writeSeconds.observe(nanos / 1e9);
    }

    public void countAnswer(int status) {
        answers.labelValues(Integer.toString(status)).inc();
    }

    Response render(
            ReplicaStatus status,
            Holdings scope,
            FileStatus files,
            @Nullable FleetView fleet,
            Map<String, ReplicaHealth> fleetHealth,
            long usableBytes) {
        var out = new Scrape();
        health(status, out);
        out.gauge(
                "scoped",
                "1 if it holds only some ranges of records.",
                scope.held().isAll() ? 0 : 1);
        out.gauge("scope_changing", "1 until it holds all of the ranges that it wants.", scope.isChanging() ? 1 : 0);
        out.gauge("disk_usable_bytes", "Room left on the data folder's disk.", usableBytes);
        scrub(status.scrub(), out);
        files(files, out);
        traffic(status, out);
        if (status.uplink() instanceof ReplicaStatus.Uplink uplink) {
            uplink(uplink, out);
        }
        peers(status, out);
        versions(status, out);
        if (fleet != null) {
            FleetMetrics.write(fleet, out);
            FleetMetrics.writeHealth(fleet, fleetHealth, out);
        }

        process(out);
        return out.toResponse();
    }

    private static void files(FileStatus files, Scrape out) {
        out.gauge("unsent_files", "Files uploaded here that are not yet on two depots.", files.unsentFiles());
        out.gauge("unsent_file_bytes", "Size of the unsent files.", files.unsentFileBytes());
        out.gauge("kept_files", "Files that this depot keeps for the fleet.", files.keptFiles());
        out.gauge("kept_file_bytes", "Size of the kept files.", files.keptFileBytes());
        out.gauge("cached_file_bytes", "Size of the files that may be deleted here.", files.cachedFileBytes());
        out.gauge("damaged_files", "Files with a bad chunk that no peer has replaced.", files.damagedFiles());
        out.gauge("underreplicated_files", "Kept files that another keeper may lack.", files.underreplicatedFiles());
    }

    private static void health(ReplicaStatus status, Scrape out) {
        Map<ReplicaState, Integer> states = new EnumMap<>(ReplicaState.class);
        for (ReplicaState state : ReplicaState.values()) {
            states.put(state, status.state() == state ? 1 : 0);
        }
        out.gauges("state", "1 for the state that the replica is in.", "state", states, each -> each);
        if (status.currentAsOfMillis() != null) {
            out.gauge("current_as_of_seconds", "When it was last current.", status.currentAsOfMillis() / 1000);
        }
        out.gauge("depot_cut_off", "1 if this train's depot reaches no other.", status.depotCutOff() ? 1 : 0);
        out.gauges(
                "straggler",
                "1 for a slow depot whose writes this one does not wait for.",
                "replica",
                status.stragglers().stream().collect(toMap(identity(), _ -> 1)),
                each -> each);
        out.gauge("unsent_writes", "Writes made here that no peer has confirmed.", status.unsentWrites());
        ReplicaStatus.Outbox outbox = status.outbox();
        out.gauge("unsettled_writes", "Writes kept here until two depots have them.", outbox.unsettledWrites());
        out.gauge("parked_writes", "Writes saved here that wait for earlier ones.", outbox.parkedWrites());
        out.gauge("outbox_bytes", "Size of each of the outbox's two copies.", outbox.outboxBytes());
        out.gauge("clock_map_entries", "Entries in the newest map.", status.clockMapEntries());
        out.gauge("stamps_ahead_seconds", "How far stamps lead this wall clock.", status.stampsAheadMillis() / 1e3);
        out.gauge("disk_full", "1 while writes are refused for lack of room.", status.diskFull() ? 1 : 0);
        ReplicaStatus.LogSize log = status.log();
        out.gauge("log_writes", "Writes in the log.", log.writes());
        out.gauge("log_bytes", "Size of the log.", log.bytes());
        out.gauge("log_oldest_age_seconds", "How far back the log goes.", log.oldestAgeSeconds());
        out.gauge("log_leases", "Catch-ups that are holding the log.", log.leases());
        if (status.reclaiming().afterSeconds() instanceof Long afterSeconds) {
            out.gauge("reclaim_after_seconds", "How long tombstones are kept.", afterSeconds);
            out.gauge(
                    "reclaim_overdue_seconds",
                    "How much longer the oldest have been.",
                    status.reclaiming().overdueSeconds());
        }
    }

    private static void scrub(ReplicaStatus.Scrub scrub, Scrape out) {
        out.counter("scrub_bytes", "Bytes of log and store read in search of damage.", scrub.bytes());
        if (scrub.completedMillis() instanceof Long millis) {
            out.gauge("scrub_completed_seconds", "When the scrub last reached the end of the store.", millis / 1000);
        }
        out.counter("scrub_log_faults", "Files of the log that the scrub found damaged.", scrub.logFaults());
        out.gauge("store_damaged", "1 while a damaged store waits to be replaced.", scrub.storeDamaged() ? 1 : 0);
        out.counter("compared_records", "Records compared with a depot's.", scrub.comparedRecords());
        out.counter("divergences", "Ranges in which records differed from a peer's.", scrub.divergences());
    }

    private static void traffic(ReplicaStatus status, Scrape out) {
        ReplicaStatus.Received received = status.received();
        out.counter("received_deltas", "Deltas begun.", received.deltas());
        out.counter("received_snapshots", "Snapshots installed for a gap that no log covered.", received.snapshots());
        out.counter(
                "received_compacted",
                "Catch-ups that came compacted, though a log covered the gap.",
                received.compacted());
        out.counter("received_writes", "Writes newly logged from peers.", received.writes());
        out.counter("received_duplicates", "Writes that came though already held.", received.duplicates());
        out.counter("received_bytes", "Bytes read from links.", received.bytes());
        ReplicaStatus.Sent sent = status.sent();
        out.counter("sent_deltas", "Deltas begun for peers.", sent.deltas());
        out.counter("sent_snapshots", "Snapshots begun for peers.", sent.snapshots());
        out.counter("sent_writes", "Writes sent to peers.", sent.writes());
        out.counter(
                "sent_repacked_writes", "Writes decoded to be packed again for a single peer.", sent.repackedWrites());
        out.counter("sent_bytes", "Bytes sent to peers.", sent.bytes());
        out.counter("broken_leases", "Catch-ups cut short to make room.", sent.brokenLeases());
    }

    private static void uplink(ReplicaStatus.Uplink uplink, Scrape out) {
        if (uplink.statedBytesPerSecond() instanceof Long stated) {
            out.gauge("uplink_stated_bytes_per_second", "The rate that --uplink gave.", stated);
        }
        List<Long> waits = uplink.backlogs().stream()
                .map(ReplicaStatus.Backlog::startsInSeconds)
                .filter(Objects::nonNull)
                .toList();
        long bytesLeft = uplink.backlogs().stream()
                .mapToLong(ReplicaStatus.Backlog::bytesLeft)
                .sum();
        out.gauge(
                "uplink_bytes_per_second", "What this depot is sending, over all its links.", uplink.bytesPerSecond());
        out.gauge(
                "uplink_backlogs_running",
                "Backlogs that it is sending.",
                uplink.backlogs().size() - waits.size());
        out.gauge("uplink_backlogs_queued", "Backlogs that wait for room on its link.", waits.size());
        out.gauge("uplink_backlog_bytes", "What is left of both kinds.", bytesLeft);
        out.gauge(
                "uplink_wait_seconds",
                "Until the last in the queue starts.",
                waits.stream().reduce(0L, Math::max));
    }

    private static void peers(ReplicaStatus status, Scrape out) {
        // For a moment a peer can have two links, and a series must not come twice.
        Map<String, ReplicaStatus.Link> links = new TreeMap<>();
        status.links().stream()
                .sorted(Comparator.comparing(ReplicaStatus.Link::up))
                .forEach(link -> links.put(link.peer(), link));
        out.gauges("link_up", "1 if the link is up.", "peer", links, link -> link.up() ? 1 : 0);
        out.gauges(
                "link_missing_writes",
                "Writes that the peer has for us.",
                "peer",
                links,
                link -> link.incoming().missingWrites());
        out.gauges(
                "link_queue_place",
                "Our place in the peer's queue, or 0.",
                "peer",
                links,
                link -> Objects.requireNonNullElse(link.incoming().queuePlace(), 0));
        out.gauges(
                "link_peer_missing_writes",
                "Writes that it lacks.",
                "peer",
                links,
                link -> link.outgoing().missingWrites());
        out.gauges(
                "link_peer_follows_neighbour",
                "1 if the peer is a train that gets its writes from a neighbour.",
                "peer",
                links,
                link -> link.peerFollows() == null ? 0 : 1);
        if (status.source() instanceof String source) {
            out.gauges(
                    "source",
                    "1 for the depot or neighbour that this train gets its writes from.",
                    "peer",
                    Map.of(source, 1),
                    each -> each);
        }
    }

    private static void versions(ReplicaStatus status, Scrape out) {
        out.gauges(
                "release",
                "1 for the release that it runs.",
                "version",
                Map.of(ReleaseVersion.CURRENT, 1),
                each -> each);
        out.gauge("link_version", "The newest version of the protocol that it speaks.", status.linkVersion());
        out.gauge("min_peer_version", "The oldest that it serves.", status.minPeerVersion());
        out.gauge(
                "feature_level",
                "The level that the fleet has reached. Below 1, a stolen train can forge any write.",
                status.featureLevel());
        Map<String, Integer> versions = new TreeMap<>();
        status.absent().forEach(peer -> versions.put(peer.peer(), peer.version()));
        for (ReplicaStatus.Link link : status.links()) {
            if (link.version() instanceof Integer version) {
                versions.put(link.peer(), version);
            }
        }
        out.gauges(
                "peer_version", "The version of the present or last link with a peer.", "peer", versions, each -> each);
    }

    private void process(Scrape out) {
        Vitals now = vitals.get();
        List.of(writes, writeSeconds, answers).forEach(metric -> out.add(metric.collect()));
        out.gauge("http_connections", "Clients' open connections.", now.httpConnections());
        out.counter("refused_links", "Links that failed before their first frame.", now.refusedLinks());
        out.counter("refused_as_revoked", "Those of them that had a revoked certificate.", now.refusedAsRevoked());
        out.gauge("revoked_certificates", "Certificates that it knows to be revoked.", now.revokedCertificates());
        out.gauge(
                "security_files_unusable",
                "1 while new certificates or tokens are ignored.",
                now.securityWarning() == null ? 0 : 1);
        out.gauge("bbr_missing", "1 if this host keeps BBR from its links.", now.networkWarning() == null ? 0 : 1);
        if (now.damageFoundSeconds() instanceof Long seconds) {
            out.gauge("damage_found_seconds", "When a start last repaired damaged data or set it aside.", seconds);
        }
        out.gauge("salvage", "1 while a damaged log or store is set aside.", now.hasSalvage() ? 1 : 0);
        if (now.certificateExpiry() instanceof Instant expiry) {
            out.gauge(
                    "certificate_expiry_seconds", "When the first of its certificates ends.", expiry.getEpochSecond());
        }
        Runtime runtime = Runtime.getRuntime();
        out.gauge("heap_used_bytes", "Java heap in use.", runtime.totalMemory() - runtime.freeMemory());
        ProcessHandle.current()
                .info()
                .totalCpuDuration()
                .ifPresent(cpu -> out.counter("cpu_seconds", "Processor time used.", cpu.toMillis() / 1e3));
    }
}
