package tideline.server.api.records;

import java.util.Map;
import tideline.sync.commit.IdempotencyRecord;

/**
 * What a replica that starts again inside its process passes to its next run. Requests are held meanwhile, and their clients
 * could not tell that their keys are new if the keys reached back only to that start.
 *
 * @param keptSinceNanos that disk has the idempotency record of every request that was first sent since then, and saved
 */
public record KeyAges(String diskId, long keptSinceNanos, Map<IdempotencyRecord, Long> savedNanos) {}
