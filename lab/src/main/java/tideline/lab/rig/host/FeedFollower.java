package tideline.lab.rig.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tideline.lab.rig.history.Entry.Followed;

/**
 * Follows one replica's change feed, which names every write and not just the probes. That is too much to record, so it
 * records only how many ticks followed on from the last of their clock, and the first that did not.
 */
final class FeedFollower {
    private static final String TAG_FIELD = "\"tag\":\"";
    private static final int CHANGES_PER_ENTRY = 10_000;
    private static final long RETRY_MILLIS = 50;

    private final RunContext context;
    private final HostedReplica member;
    private final Map<String, Long> lastTickOf = new HashMap<>();

    /** Its feed leaves out the ticks of other ranges, so only their order can be checked. */
    private final boolean isScoped;

    private int changes;

    FeedFollower(RunContext context, HostedReplica member) {
        this.context = context;
        this.member = member;
        this.isScoped = context.scenario().scoped().contains(member.name());
    }

    /** Runs until interrupted. */
    void keepFollowing() throws InterruptedException {
        while (true) {
            if (member.isUp()) {
                follow();
            }
            Thread.sleep(RETRY_MILLIS);
        }
    }

    private void follow() throws InterruptedException {
        lastTickOf.clear();
        try (var feed = new BufferedReader(new InputStreamReader(
                member.api().stream("/v1/changes?from=oldest" + (isScoped ? "&within=scope" : "")), UTF_8))) {
            String event = "";
            String data = "";
            for (String line; (line = feed.readLine()) != null; ) {
                if (line.startsWith("event: ")) {
                    event = line;
                } else if (line.startsWith("data: ")) {
                    data = line;
                } else if (line.isEmpty()) {
                    take(event, data);
                    event = "";
                }
            }
        } catch (IOException _) {
            // The replica is gone, which its other clients record.
        }
        record(null);
    }

    private void take(String event, String data) {
        if (event.equals("event: reset")) {
            lastTickOf.clear(); // It has owned up to a gap, such as a snapshot leaves.
        } else if (event.equals("event: change")) {
            int start = data.indexOf(TAG_FIELD) + TAG_FIELD.length();
            String tag = data.substring(start, data.indexOf('"', start));
            long tick = TagText.tickOf(tag);
            Long last = lastTickOf.put(TagText.clockOf(tag), tick);
            changes++;
            if (last != null && (isScoped ? tick <= last : tick != last + 1)) {
                record(tag + " came after tick " + last);
            } else if (changes == CHANGES_PER_ENTRY) {
                record(null);
            }
        }
    }

    private void record(@Nullable String lapse) {
        if (changes > 0) {
            context.record().add(new Followed(member.name(), context.now(), changes, lapse));
            changes = 0;
        }
    }
}
