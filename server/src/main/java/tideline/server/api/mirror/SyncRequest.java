package tideline.server.api.mirror;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Limit;
import tideline.base.bytes.MalformedException;
import tideline.query.InputNode;
import tideline.record.range.RangeSet;
import tideline.server.api.json.InputChecks;

/**
 * The body of a sync.
 *
 * @param checkpoint null if the client has nothing yet
 * @param abbreviates whether the client can complete a checkpoint from the one before it
 */
record SyncRequest(
        RangeSet scope, @Nullable SyncCheckpoint checkpoint, boolean isLive, boolean abbreviates, boolean listsTags) {
    /** @throws tideline.query.BadQueryException if any part is not understood */
    static SyncRequest parse(byte[] json) {
        InputNode body = InputNode.parse(json, "the sync");
        Map<String, InputNode> given = body.givenMembers(List.of("scope", "checkpoint", "live", "abbreviate", "tags"));
        RangeSet scope = RangeSet.parse(InputChecks.ranges(given.get("scope"), Limit.SYNC_RANGES));
        body.require(!scope.isEmpty(), "give a scope, such as [\"defects/D020..D039\"], or [\"*\"] for everything.");
        return new SyncRequest(
                scope,
                given.get("checkpoint") instanceof InputNode text ? checkpointIn(text) : null,
                given.get("live") instanceof InputNode live && live.truth(),
                given.get("abbreviate") instanceof InputNode abbreviate && abbreviate.truth(),
                given.get("tags") instanceof InputNode tags && tags.truth());
    }

    static SyncCheckpoint checkpointIn(InputNode member) {
        String text = member.string();
        try {
            return SyncCheckpoint.parse(text);
        } catch (MalformedException | IllegalArgumentException _) {
            throw member.wrong(
                    "this is not the whole text of a checkpoint. Send it unchanged, or null to start again.");
        }
    }
}
