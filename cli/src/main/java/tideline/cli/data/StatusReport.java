package tideline.cli.data;

import static java.util.Comparator.comparingLong;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** A status as a screenful of text. It remembers how large each backlog was, so that a watcher gets a bar. */
final class StatusReport {
    private static final int MOST_PEERS = 10;
    private static final long CLOCK_TOLERANCE_MILLIS = 60_000;

    private final Map<String, Long> peaks = new HashMap<>();

    String describe(JsonNode status) {
        List<JsonNode> links = status.path("links").valueStream().toList();
        var lines = new ArrayList<String>();
        lines.add("%s (%s) is %s%s"
                .formatted(text(status, "name"), text(status, "role"), text(status, "state"), asOf(status)));
        lines.addAll(warnings(status));
        lines.addAll(scope(status.path("scope")));
        status.path("waiting_for").forEach(wait -> lines.add(line("held up", text(wait, "message"))));
        if (status.hasNonNull("source")) {
            lines.add(line("writes from", text(status, "source")));
        }
        lines.add(backlog("to receive", largest(links, "missing_writes"), largest(links, "eta_seconds")));
        links.stream()
                .filter(link -> number(link, "missing_writes") > 0 && link.hasNonNull("method"))
                .max(comparingLong(link -> number(link, "missing_writes")))
                .ifPresent(link ->
                        lines.add(line("coming as", text(link, "method") + ": " + text(link, "method_reason"))));
        links.stream()
                .filter(link -> link.hasNonNull("queue_place"))
                .forEach(link -> lines.add(line(
                        "waiting",
                        "number %d in the queue at %s, starts in about %s"
                                .formatted(
                                        number(link, "queue_place"),
                                        text(link, "peer"),
                                        HumanText.duration(number(link, "starts_in_seconds"))))));
        long toSend = Math.max(number(status, "unsent_writes"), largest(links, "peer_missing_writes"));
        lines.add(backlog("to send", toSend, largest(links, "peer_eta_seconds")));
        lines.add(line("not yet safe", writes(number(status, "unsent_writes")) + " of its own that no peer has"));
        if (number(status, "unsettled_writes") > 0) {
            lines.add(
                    line("unsettled", writes(number(status, "unsettled_writes")) + " kept until two depots have them"));
        }
        if (number(status, "parked_writes") > 0) {
            lines.add(
                    line("parked", writes(number(status, "parked_writes")) + " saved, and waiting for earlier writes"));
        }
        for (String kind : List.of("unsent", "kept", "cached")) {
            if (number(status, kind + "_files") > 0) {
                lines.add(line(
                        kind + " files",
                        HumanText.count(number(status, kind + "_files")) + ", "
                                + HumanText.bytes(number(status, kind + "_file_bytes"))));
            }
        }
        if (number(status, "damaged_files") > 0) {
            lines.add(line(
                    "damaged",
                    HumanText.count(number(status, "damaged_files")) + " of its files, until a peer supplies them"));
        }
        lines.add(line(
                "received",
                traffic(status.path("received")) + ", compacted " + number(status.path("received"), "compacted")));
        lines.add(line("sent", traffic(status.path("sent"))));
        if (status.hasNonNull("version")) {
            lines.add(line("release", text(status, "version")));
        }
        lines.add(line("log", log(status.path("log"))));
        if (number(status, "revoked_certificates") > 0) {
            lines.add(line("certificates", HumanText.count(number(status, "revoked_certificates")) + " revoked"));
        }
        lines.addAll(peers(
                links.stream().sorted(comparingLong(link -> -number(link, "peer_missing_writes"))),
                StatusReport::link));
        lines.addAll(peers(
                status.path("absent").valueStream().sorted(comparingLong(peer -> -number(peer, "silent_seconds"))),
                StatusReport::absence));
        return String.join("\n", lines);
    }

    /** An earlier release's status has no scope. */
    private static List<String> scope(JsonNode scope) {
        String held = ranges(scope.path("held"));
        String wanted = ranges(scope.path("wanted"));
        var lines = new ArrayList<String>();
        if (scope.has("held") && !held.equals("*")) {
            lines.add(line("holds only", held.isEmpty() ? "users and indexes" : held));
        }
        if (!wanted.equals(held)) {
            lines.add(line("is to hold", wanted.equals("*") ? "every record" : wanted));
        }
        return lines;
    }

    private static String ranges(JsonNode list) {
        return String.join(", ", list.valueStream().map(JsonNode::asText).toList());
    }

    private static String asOf(JsonNode status) {
        JsonNode millis = status.path("current_as_of_millis");
        return millis.isNumber()
                ? ", complete as of " + Instant.ofEpochMilli(millis.asLong()).truncatedTo(ChronoUnit.SECONDS)
                : "";
    }

    static String stragglers(List<String> depots) {
        return "this depot does not wait for the writes of these stragglers, which answer late: "
                + String.join(", ", depots);
    }

    private static List<String> warnings(JsonNode status) {
        var warnings = new ArrayList<String>();
        if (status.path("disk_full").asBoolean()) {
            warnings.add(line("WARNING", "the disk is full, so writes are refused"));
        }
        if (status.path("salvage_waiting").asBoolean()) {
            warnings.add(line("WARNING", "intact writes wait in salvage/ for earlier ones; keep this disk"));
        }
        if (status.path("depot_cut_off").asBoolean()) {
            warnings.add(line("WARNING", "the depot is itself cut off from the other depots"));
        }
        List<String> stragglers =
                status.path("stragglers").valueStream().map(JsonNode::asText).toList();
        if (!stragglers.isEmpty()) {
            warnings.add(line("WARNING", stragglers(stragglers)));
        }
        Stream.of("security_warning", "network_warning")
                .filter(field -> status.path(field).isTextual())
                .forEach(field -> warnings.add(line("WARNING", text(status, field))));
        if (status.at("/scrub/store_damaged").asBoolean()) {
            warnings.add(line("WARNING", "the store is damaged, and waits for a peer that can refill it"));
        }
        if (status.at("/scrub/last_divergence/peer").textValue() instanceof String peer) {
            warnings.add(line("WARNING", "some records were found to differ between here and " + peer));
        }
        long aheadMillis = number(status, "stamps_ahead_millis");
        if (aheadMillis > CLOCK_TOLERANCE_MILLIS) {
            warnings.add(
                    line("WARNING", "some replica's clock is " + HumanText.duration(aheadMillis / 1000) + " ahead"));
        }
        return warnings;
    }

    private String backlog(String direction, long writes, long etaSeconds) {
        long peak = writes == 0 ? 0 : Math.max(writes, peaks.getOrDefault(direction, 0L));
        peaks.put(direction, peak);
        String bar = peak > writes ? "  " + HumanText.bar(1 - (double) writes / peak) : "";
        String timeLeft = etaSeconds > 0 ? ", about " + HumanText.duration(etaSeconds) + " left" : "";
        return line(direction, writes == 0 ? "none" : writes(writes) + timeLeft + bar);
    }

    private static String traffic(JsonNode totals) {
        return "%s in %s; deltas %d, snapshots %d"
                .formatted(
                        writes(number(totals, "writes")),
                        HumanText.bytes(number(totals, "bytes")),
                        number(totals, "deltas"),
                        number(totals, "snapshots"));
    }

    private static String log(JsonNode log) {
        return writes(number(log, "writes")) + " in " + HumanText.bytes(number(log, "bytes")) + ", reaching back "
                + HumanText.duration(number(log, "oldest_age_seconds"));
    }

    private static List<String> peers(Stream<JsonNode> peers, Function<JsonNode, String> describe) {
        List<String> lines = peers.map(peer -> line(text(peer, "peer"), describe.apply(peer)))
                .toList();
        if (lines.size() <= MOST_PEERS) {
            return lines;
        }
        String rest = line("", "and " + HumanText.count(lines.size() - MOST_PEERS) + " more; --json lists them all");
        return Stream.concat(lines.stream().limit(MOST_PEERS), Stream.of(rest)).toList();
    }

    private static String link(JsonNode link) {
        if (!link.path("up").asBoolean()) {
            return "no link: " + link.path("down_reason").asText("none tried yet");
        }
        if (link.hasNonNull("peer_follows")) {
            return "linked at version %d, %s; it gets its writes from %s"
                    .formatted(number(link, "version"), text(link, "peer_state"), text(link, "peer_follows"));
        }
        return "linked at version %d, %s; it lacks %s"
                .formatted(
                        number(link, "version"), text(link, "peer_state"), writes(number(link, "peer_missing_writes")));
    }

    private static String absence(JsonNode peer) {
        long secondsLeft = number(peer, "seconds_until_snapshot");
        return "silent for " + HumanText.duration(number(peer, "silent_seconds"))
                + (secondsLeft > 0
                        ? "; falls off the log in " + HumanText.duration(secondsLeft)
                        : "; needs a snapshot");
    }

    private static String line(String label, String value) {
        return "  %-15s %s".formatted(label, value);
    }

    private static String writes(long count) {
        return HumanText.count(count) + (count == 1 ? " write" : " writes");
    }

    private static long largest(List<JsonNode> links, String field) {
        return links.stream().mapToLong(link -> number(link, field)).max().orElse(0);
    }

    private static long number(JsonNode node, String field) {
        return node.path(field).asLong();
    }

    private static String text(JsonNode node, String field) {
        return node.path(field).asText("connecting");
    }
}
