package tideline.sync.model;

import java.util.List;

/**
 * What a replica was waiting for when an operator accepted a loss.
 *
 * @param described in words, for the operator
 * @param end gives up those waits. On the loop
 */
public record EndableWaits(List<String> described, Runnable end) {}
