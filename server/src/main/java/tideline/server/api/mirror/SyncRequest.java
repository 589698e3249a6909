package tideline.server.api.mirror;

import com.fasterxml.jackson.core.JsonToken;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Limit;
import tideline.base.bytes.MalformedException;
import tideline.query.InputNode;
import tideline.record.range.RangeSet;
import tideline.server.api.auth.Rights;

/**
 * The body of a sync.
 *
 * @param checkpoint null if the client has nothing yet
 * @param abbreviates whether the client can complete a checkpoint from the one before it
 */
record SyncRequest(RangeSet scope, @Nullable SyncCheckpoint checkpoint, boolean isLive, boolean abbreviates) {
    /** @throws tideline.query.BadQueryException if any part is not understood */
    static SyncRequest parse(byte[] json) {
        InputNode body = InputNode.parse(json, "the sync");
        RangeSet scope = RangeSet.NONE;
        SyncCheckpoint checkpoint = null;
        boolean isLive = false;
        boolean abbreviates = false;
        for (InputNode member : body.members()) {
            boolean isGiven = member.token() != JsonToken.VALUE_NULL;
            switch (member.name()) {
                case "scope" -> scope = Rights.rangesIn(member, Limit.SYNC_RANGES);
                case "checkpoint" -> checkpoint = isGiven ? checkpointIn(member) : null;
                case "live" -> isLive = isGiven && member.truth();
                case "abbreviate" -> abbreviates = isGiven && member.truth();
                default -> throw member.wrong("leave this out. A sync has scope, checkpoint, live and abbreviate.");
            }
        }
        body.require(!scope.isEmpty(), "give a scope, such as [\"defects/D020..D039\"], or [\"*\"] for everything.");
        return new SyncRequest(scope, checkpoint, isLive, abbreviates);
    }

    private static SyncCheckpoint checkpointIn(InputNode member) {
        String text = member.string();
        try {
            return SyncCheckpoint.parse(text);
        } catch (MalformedException | IllegalArgumentException _) {
            throw member.wrong(
                    "this is not the whole text of a checkpoint. Send it unchanged, or null to start again.");
        }
    }
}
