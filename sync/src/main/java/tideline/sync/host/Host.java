package tideline.sync.host;

import java.util.random.RandomGenerator;

/**
 * All that a replica may use of the world, apart from its storage.
 *
 * @param random must differ at every start, even of a cloned machine: clock ids come from it
 */
public record Host(Loop loop, Network network, RandomGenerator random) {}
