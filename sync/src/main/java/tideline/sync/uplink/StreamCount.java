package tideline.sync.uplink;

/**
 * The streams that a depot is sending, those that keep up included.
 *
 * @param late the live ones whose peers can be heard, but whose bytes wait a long time on the way
 */
public record StreamCount(int all, int late) {}
